# Failed changes and dead requests

## Problem

The manual said that a failed change may still take effect, without a bound. Two cases undid acknowledged PUTs, each on 20 of 20 keys.

- A DELETE through a proxy whose clock was 60 s ahead reached 2 servers and got 503. A PUT that missed those two got a lower
  timestamp, and repair later spread the tombstone. The same clock left listings ahead of HEAD, and at 8 days it expired every upload.
- A paused proxy found requests in its socket buffers whose clients had left 10 s earlier, and executed them with new timestamps.

A quorum of 10 can miss a marker on 4 servers, so nothing but time can order that marker before a later change. The options were
reasoned about; only the chosen ones were built.

## Whose clock

| Option | Verdict |
|---|---|
| Servers refuse timestamps ahead of their own clock | A proxy with a fast clock is then down, and a later PUT through a slow proxy still loses |
| Clamp the proxy's clock to the range of the servers' | Fails if the proxy shares a host, and so a clock, with one of them |
| The median of the replies at hand | An update has 5 replies, and one host can hold 4 slots |
| Offsets from pings, kept by the proxy | Unknown for the first change, and outside the simulator |
| **The median of 5 replies that agree within 250 ms, or else of 9** | Chosen. Five that agree include a right one, and so does the middle of nine |

A right clock is within 250 ms of the time, so a timestamp is within 500 ms, and two changes 1 s apart are in order. Only
the first requests of changes ask for the clock: 1 byte, and 9 in the reply. No message is added while the clocks agree.
Waiting for 9 replies refuses nothing, since the commit needs 10.

A key that already has a timestamp in the future keeps counting from there, and two changes that do not see each other tie. An increment
that grows with the time would break one tie, but not a chain of failed changes, so this stayed a stated limit until [reservations](bugs/failed-change-with-wrong-clocks.md). The date no longer follows such
a timestamp. It is the servers' time, with every second up to the timestamp ambiguous, and the stored count of 255 now means "all".

## When to look at the client

| Option | Verdict |
|---|---|
| The age of the signature | 15 minutes of tolerance, and 7 days for a presigned URL |
| A goroutine that reads ahead, as in `net/http` | After a pause it races with the handler |
| One check before the operation | A pause can follow the check |
| **`POLLRDHUP` after the timestamp is chosen, before the commit** | Chosen. The timestamp then precedes the disconnection, so the same 1 s holds |

A write also checks before it lands, to leave no garbage. That makes two system calls for a PUT and one for other changes.
A client that half-closes its connection looks the same as one that has left.

Shared rounds needed a rule too: the last member runs for all, so its disconnection would have failed the others. They take another round.

## Checkers

The first idea was to end a failed operation's interval at the end of the first later change. That accepts the very history to
be found, since the failed change fits directly after the later one. Ending it at that change's start rejects correct histories, because
a hidden marker may surface at any time. The rule is an order and not a deadline, and both checkers state it so.
