# The messages of an operation, and changes without a probe

## Problem

`atlas` ran at 1.46 times the throughput of ba600c4, against a target of 2.5. The profiles were flat and seemed proportional to the messages, so the plan was to remove those that no guarantee needs.
One round trip could go, which was that to the client. The messages between proxies and servers all stayed.

## What an operation costs

Each kind of operation ran alone for 4 s with 512 clients, on 6 cores of a busy Intel Xeon. `atlas` had 100,000 keys and `tiles` 10,000. The counts are from the servers' metrics and their sockets, and the CPU times are only relative.

| Per operation: `atlas`, `tiles` | GET | PUT | Tag update |
|---|---|---|---|
| Requests | 5.1, 4.5 | 42.9, 42.4 | 41.0, 39.8 |
| Of those, confirms, which get no reply | | 14.5, 14.1 | 15.2, 14.5 |
| Bytes to the servers | 360, 340 | 14,000, 59,800 | 4,800, 4,700 |
| Bytes from the servers | 1,500, 2,800 | 2,600, 2,600 | 3,500, 3,600 |
| Log records | | 42.9, 42.4 | 29.5, 28.4 |
| Log bytes | | 13,400, 59,300 | 3,100, 2,900 |
| Rounds, and those that wait for an fsync | 1, 0 | 2, 2 | 2, 1 |
| CPU-µs of the cluster | 79, 81 | 587, 754 | 397, 394 |

No state was read from a file at these sizes. A change still decodes the state on each of its 14 servers, and evicts another, which took 6% of the cluster in the mixed load. The packages `protocol` and `wire` took 13% themselves,
in both processes together. The probes took 2.1% for their segments, and most of the 2% of the timers.

## Changes without a probe

A probe proves that the client waited after the reservation. The previous response on its connection proves that it waited earlier, which is as good if no other change of the key has reached the servers in between.
[The design page](../docs/design/client-liveness.md#changes-without-a-probe) has the rule, and commit 95dc94d5 the code.

| Option | Verdict |
|---|---|
| No probe for a client on loopback | Not built. It would gain only in benchmarks and behind a local load balancer. |
| Compare the timestamp of the stored state with the time of the response | It needs wall clocks, and misses a later change that has yet to commit. |
| Servers report how long ago the key's previous request arrived, and the proxy compares that with the age of the response | A proxy that is suspended after the response underestimates that age. `TestDelayedRequestReplacesNoLaterChange` has the schedule. |
| **Servers report the uptime of that request, and the proxy needs an earlier reply with a later uptime** | Chosen. It keeps 17 readings of each server, at exponentially growing ages. |
| Keep the arrival in the engine's entry of the key | Not built. It would have no collisions and save a cache miss, but an evicted entry needs a bound of its own. |

The servers' table has no keys. With a random hash on each server, any of ten collisions would cause a probe, so all servers use the same hash. The table first cost 1.3% of the cluster in cache misses, and 0.5 to 0.9% with a prefetch.

The commit ran alternately with its parent on 32 vCPUs (AMD EPYC), with 20,000 keys. The host disturbed the parent's first run.

| Load, operations/s | With probes | Without |
|---|---|---|
| `tiles`, 1,024 clients | 70,100, 90,100, 91,300 | 93,500, 95,400, 95,100 |
| `tiles`, one client | 889, 841, 870 | 962, 905, 973 |
| `contended`, 1,024 clients | 77,600, 95,100, 95,400 | 95,600, 94,800, 95,900 |

`contended` gains nothing. Its hot keys always have a recent arrival, and the table probably costs what the other keys save. A distant client should save a whole round trip for each change, which was not measured.
The first change on a connection still probes. So does a PUT of several pieces or with handoff fragments, because its own requests count as arrivals.

Each of the six rules has a script that fails without it. In the seeds, half of the clients that lose their FIN now leave before their request arrives. The check of failed changes had compared a change only with earlier commits, and now
covers both orders. It finds the mutant that ignores the previous arrival within 400 seeds. The 20,000 seeds from each of 771200000000, 771500000000 and 771600000000 passed.

## What a message is worth

Commit 23900d91 switches between these variants every 0.4 s under one load, so that a disturbance of the host affects all alike. The load was `atlas` with 150,000 keys and 1,024 clients, at 75,000 to 112,000 operations/s on 32 vCPUs.
Each figure is the throughput relative to the unchanged variant in one run of 27 s. The host disturbed the first three runs.

| Variant | Six runs | Median |
|---|---|---|
| Every change probes | 1.006, 0.926, 0.949, 0.959, 0.949, 0.955 | 0.95 |
| A cached GET asks 5 voters instead of 6 | 1.006, 0.986, 0.964, 0.989, 0.953, 0.986 | 0.99 |
| It asks 9 | 1.066, 1.000, 0.993, 1.001, 0.986, 1.004 | 1.00 |
| A tag update proposes to 10 slots instead of 11 | 1.007, 0.977, 1.000, 1.001, 0.975, 1.002 | 1.00 |
| It proposes to 14 | 1.008, 1.011, 0.981, 1.001, 0.953, 0.980 | 0.99 |
| Every confirm is sent twice | 0.990, 0.989, 0.957, 0.980, 0.933, 0.974 | 0.98 |

**Wrong guess: that the throughput follows the number of messages.** A quarter more of them, as repeated confirms, costs 2%. A vote is so cheap that the shorter wait for a quorum pays for it. What a change costs is the work on the
state of its key, on each of 14 servers.

## The table of tag reservations

A reservation is now released without a lookup in the reply to its commit, because a complete confirm shows that the server has the marker. Its entry is reused too. The lookup and the allocation had been 0.3% and 0.5% of the
cluster in a profile. That is below the noise, so the change was not timed.

## Not built

| Design | Why |
|---|---|
| Confirms in one list for each server | The repeated confirms bound the gain at 2%, and the list still needs the lookup and the log record of each. |
| Confirms to fewer servers | A server without the complete confirm keeps the key in its backlog, and repair then sends the same message. |
| Compact votes, or many in one request | Three more votes cost nothing measurable. A vote that only says "changed" would also use up requests of the 28. |
| A commit reply without the state's ID | Encoding and decoding a commit, its reply and its confirm take 0.45 µs together. |
| Tags on only 11 slots | It would save about 4%, by the profile. But catch-up relies on every voter having each complete state, and reads would have to avoid three slots. |
| The last four slots get the commit and a complete confirm in one message | It saves 4 of 39 messages of a tag update, and delays the confirms of the other ten by a round. |
| A land that is acknowledged before its fsync | After a power failure, five to nine markers could lack their fragments, and the key would have no readable version. |
| A tag update in one round, if the key is uncontended | A failed attempt would have to lose against a later update with a lower timestamp, and a retry could [take effect twice](tag-update-rounds.md). That needs consensus on the tags. The profile bounds the gain at about 6%. |
| Releasing a tag reservation with any confirm | Four servers without the marker, four without the reservation and two old disks could then grant a guard. |
| A faster simulator | A seed takes 23 to 34 ms. Allocation is 28% of that, spread over many callers, and the largest check takes 8%. |
