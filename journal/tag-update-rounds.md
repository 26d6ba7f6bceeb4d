# One round or two for a tag update

## Problem

A tag update first finds the current version (5 reads), and then commits (14 requests and 14 one-way
confirms). Updates are 20,000 of the 112,000 operations/s. A proxy that has the key's committed state
cached could commit at once, and use the replies as its votes. When the guess is right that saves 5 of 19
requests and one round trip.

## Options

All three ran on seeds 1 to 3,000 of the simulator. The two one-round designs are in commit `ca0ff38`:
`go test ./internal/sim -run 'UpdateDesigns|OneRound' -v`.

| Design | Seeds that are not linearizable | Acknowledged updates | In one round | Requests per update, without confirms |
|---|---|---|---|---|
| Two rounds | 0 | 8,813 | 0 | 26.3 |
| One round. If fewer than 5 voters had the attempt as their newest value, run the two rounds. | 4 | 8,687 | 2,092 | 26.1 |
| One round. Acknowledge as soon as 10 slots hold the attempt or something newer. | 426 | 8,955 | 3,906 | 21.4 |

The request counts include hedges and resends under the simulator's faults, so they are above the 19 and
14 of a healthy cluster. About 43% of the updates had a cached state. On these contended keys the guess held
for 56% of those, and a miss costs 14 extra requests, which cancels the saving.

## Why it fails

Without the retry, an update from a stale cache or a slow clock sorts below a change that was acknowledged
before it began. It is acknowledged and never visible.

With the retry, the first attempt cannot be taken back. `TestOneRoundUpdateTakesEffectTwice` in that commit:

1. Update A reaches 7 slots. Only 4 of their replies arrive.
2. A read finds A current, writes it back, and returns it.
3. Update B is acknowledged, and a read returns B.
4. A's other commits arrive and report B. A cannot tell whether B began before or after it, so it retries
   with a higher timestamp.
5. A read returns A again.

Refusing in step 4 instead of retrying would be linearizable, since a failed change may take effect. But
every stale guess would then be a 503, on exactly the keys that change most, and the client's retry has the
same effect as ours.

## Choice

Two rounds. The first round is 5 small reads without an fsync.
