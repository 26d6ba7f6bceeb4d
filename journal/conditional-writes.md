# Conditional writes without a lock

## Problem

Two renderers could not protect each other's tiles, and expiry could not delete safely. MinIO takes a distributed lock, which every write
then pays for. The starting point here was a model-checked design for one key: Paxos among conditional writes only, a position directly after the
base, and three floors for absent keys. It had no epochs, handoffs, tag conditions or multipart uploads.

## Decisions

Rejected options were reasoned about, not built, unless they have a number.

| Question | Rejected | Chosen |
|---|---|---|
| A position between two versions | A root ID and a counter: 24 more bytes in every state ID. The counter in the low bits of the timestamp: it overflows, and a PUT with the base's timestamp sorts in between. The position in the version ID: fragments land under it before the base is known. | A rank, which is the ID's first 64 bits unless it is stored. The released order is unchanged, and an unconditional version encodes as before. |
| Where the acceptor lives | A third register of the base's state, as the multipart Paxos had used the other two. Catch-up would be free, but reads would write proposals back, and an absent key has no state. | A pointer in the key's record, nil for most keys |
| When a promise goes | Bound to its base, and dropped with it. Then an unconditional PUT between prepare and accept leaves the writer without an answer. | It stays, 17 bytes. Its round is a timestamp, so the reclaimed timestamp replaces it for a deleted key, and no second minimum per partition is needed. |
| Several steps | One operation for each, as the multipart Paxos had. A pause between two is unbounded, while catch-up and collection outlast only one deadline. | One operation that runs the steps, and maps their tags |
| Step 3 | Always a second read: 5 round trips | The promises are that read if all come from voters with nothing newer: 4 |
| An abandoned proposal | Always cancel it, as modelled. A disk that is restored from before the cancellation brings back a tombstone's marker, which needs no fragments and can outrank the next successor. | Repair finishes it with the same proposer, and cancels only what cannot be rebuilt |
| Creates without floors | The lowest reclaimed timestamp of 5 voters, relying on the rule that nothing is reclaimed beside an unconfirmed first write. Catch-up raises that timestamp regardless. Never reclaiming: 14 records per deleted key for ever. | Floors, raised by one slot from 40 minutes on |
| Losers' fragments | Leaving them to collection. At 8 writers a record would list thousands within one deadline, and a reply lists 256. | A one-way discard |
| The date | The base's second, amended by two more rounds. A create would be dated 1970 whenever the amendment gives up. | The ballot's time, which later lands exceed |

## Tags

Expiry depends on tags, and tag updates take no ballot. It is mutual exclusion, so somebody has to give way.

| Option | Verdict |
|---|---|
| Rewrite the tags with a high timestamp first | That is a blind write, and loses a concurrent acknowledged update |
| Servers refuse tag commits under a proposal | Strict, but a read's write-back is refused too. With servers down a read would wait for a ballot. |
| Wait one deadline between prepare and check | 5 s for every expiry, and a failed update can still surface |
| **The update sees a guard and resolves it** | Chosen. Reads are untouched. The price is that a losing update, which gets 503, can be read for a moment. The checker allows exactly that. |

## What went wrong

| Mistake | Found by | Change |
|---|---|---|
| Each attempt of a conditional completion was taken for an independent conditional PUT. After a DELETE the condition held again, and the upload was published twice. | The audit, within minutes | The claim names its base |
| 12 of 22,000 conditional writes got 503 without a fault: outbid after the accept, and then overwritten by a PUT | The audit | Another prepare shows whether a later ballot was accepted |
| That recovery first committed without another accept. Two proposers recovered side by side, and both succeeded. | 2 of 6,000 seeds | It accepts again |
| A loser's bare promise kept its key in the backlog for 6 s, so a busy cluster never looked settled | The audit | The loser accepts the empty proposal without waiting. The promise cannot simply leave the backlog: a disk restored with a later cursor would lose it. |
| A promise from the future on one slow server was never outbid, since 10 others answered first | 1 of 160,000 seeds | A resolution starts above its server's own promise |
| A read within the change showed that a server had restarted, and the landing went on counting it | 1 of 60,000 seeds | It lands there again |
| A conditional completion proposed after 12 links, which are unverified, and not after all 14 | Reading the code, and 8 of 320,000 seeds lost redundancy at such a commit | It uses the landing rule of its write |
| A rule added beside this work, to spare a link that is committed while its collection is delayed, also kept the fragment of a restored disk that had only a confirm. So did the rule for proposals. That fragment stopped the floors for ever. | 10 seeds in a million, and then 1 | Neither applies to a confirm that was already there, or is below the reclaimed timestamp |
| The date was taken after a second read, and could be in a later second than the header timestamp: a wrong 304 | The audit. The simulator does not check dates. | It is at most the ballot's round |
| A loser discarded its fragments while a third writer surveyed them, and the winner's confirm had not arrived: 503 without a fault | One failure of the counter test on a busy machine. A script reproduces this cause; that it was the test's is an inference. | A failed survey is final only in the next ballot |
| Four older mutations survived, because the floors now stop their scripts first | The mutation test | Three run at cluster version 1, and one raises the floors |

Ten more failures in those 160,000 seeds were the checker's: it had not seen the reads of a claim, and so dropped the DELETE that they had observed.

## Measurements

14 servers and 2 proxies on 16 cores of a busy machine, with one disk. The command is in `docs/design/conditional-writes.md`.

| Run | PUT p50, p99 (ms) | Conditional PUT p50, p99 (ms) |
|---|---|---|
| 1 | 4.19, 9.79 | 6.21, 14.21 |
| 2 | 4.45, 10.88 | 6.75, 16.00 |
| 3 | 7.33, 22.78 | 11.07, 32.51 |

With 8 clients on one key, 504 of 3,961 swaps succeeded in 6 s, the others got 412, and none got 503. Their p99 was 31 ms.

Other operations get no new message or field. Their state IDs grow by 8 bytes in memory. The mix `get=80,put=12,tag=20` at 3,000 operations/s, on 14 servers
in memory and 8 cores, took 1,349 CPU-µs per operation before and 1,364 after, as the means of 10 alternating runs. That is 1.1% more, but the runs range from
1,223 to 1,448, so the 95% interval is about ±5% and does not prove the target of 2%. The fastest of 8 runs of `BenchmarkHealthyRead` took 3,478 ns before and 3,207 after.

## Simpler rules that fail

Each row is a script in `internal/tools/sim/conditional_test.go`, which fails without its rule.

| Variant | Counterexample |
|---|---|
| An ordinary timestamp | A PUT is acknowledged between check and commit, sorts lower, and is overwritten |
| The marker as the accept; or a lock that expires | A's marker reaches one slot and B misses it. Both succeed on one base. |
| No step 3 | A commits between B's check and prepare, and its proposal is dropped. Both succeed. |
| 412 whenever a retry finds another version | B has finished A's proposal, and A is told that it failed |
| Five promises; or ignoring a proposal that few of them show | A has 9 accepts. The other five promise B. One of them loses its disk and accepts A. |
| Dropping a proposal under any newer marker | An unfinished PUT on 6 slots erases chosen A there. B's read misses that PUT, and B is chosen too. |
| Promises that catch-up does not restore | A lower ballot is chosen later, and an abandoned higher one then replaces it |
| A tombstone and no record as different bases | Two creates succeed while the tombstone is being reclaimed |
| Floors that rise without the survey | A failed PUT below the floor is written back and read, and a create then overwrites it |

## Cost

| | Requests | Round trips | Synced rounds |
|---|---|---|---|
| PUT | 42, and 14 confirms | 3 | 3 |
| Conditional PUT | 61, and 14 confirms | 4 | 3 |
| 412 at step 1 | 5 | 1 | 0 |

Beside PUTs without reservations at the same rate, a conditional PUT took 1.5 times as long at the median and 1.4 to 1.5 times at p99, in three runs of
`ecstore bench --keys 5000 --mix put=1,put-if=1 --write-skew 0 --rate 1000 --duration 8s` on `ecstore dev --nodes 14 --proxies 2`, with 16 cores and one disk. [Timings](runs-of-each-call.md#conditional-put) has other sizes and contention.

## Detailed rules

### The length of the decisions

The list keeps up to 1,024 entries from the last 5 s, and at least eight. A proposer whose entry has been evicted answers 503. The entry of a multipart completion stays until the record of
its upload shows the publication, because a retry can come days later.
