# Repair

## Problem

Repair has to find the few keys among 47 million that lack a marker or a fragment, without comparing the rest,
while up to 14 servers see each of them and most are about to be overwritten.

## The work list

Writers know when all 14 slots have a state and their fragments, and say so in the confirm that they send
anyway. Everything else is the backlog, which the store indexes. There is no periodic comparison.

Only that confirm drops handoff fragments. The earlier rule dropped one as soon as the version survived two
losses without it, and lost objects in the model when two slots had just restarted without their fragments.
With all 14 at home, four such unnoticed losses are harmless.

The cost: a complete object is in no backlog when its server dies, so it waits for the replacement.

## Pull, not push

One server could decode a stripe once and push all missing fragments: 10 reads and 3 writes for 4 missing
fragments, against 40 reads when each server fetches its own. Pull was chosen without building push. The common
case is one missing fragment, where pull moves 10 fragments and push 11; the replacements of a dead server
share the work without coordination; and each paces its own disk. Handoff fragments during a long outage are
pulled too, by pairing missing indexes with free slots in a fixed order.

Where a copy exists, it is used. Filling a new slot with 1,000 objects of 20,000 bytes:

| | Bytes fetched | Bytes stored |
|---|---|---|
| Decoding, after a loss | 20,040,000 | 2,004,000 |
| Copying from the holder, in a planned move | 2,004,000 | 2,004,000 |

## Who surveys

A survey asks all 14 slots about a key. Surveys per key over the whole cluster, for 2,000 keys that one of 14
servers missed (in one process, deadline 2 s; one run each, two for the last row):

| Design | Server was cut off from the proxy | Server was down for 15 s |
|---|---|---|
| Every server examines its backlog | 34.2 | 14.0 |
| Wait by rank; only two ranks while a peer is down or rebuilding | 10.6 | 3.0 |
| And the server announces a rebuild as soon as a write-back needs one | 3.0 and 3.7 | 3.0 |

The least possible is 2 for the first column (one server writes back, the other rebuilds) and 1 for the second.

The wrong guess was that a stagger of one second would do. The lagging server lets a key age for a deadline
before it rebuilds, and in that time every other rank surveyed it, found the fragment missing, and could do
nothing. A `Rebuilding` flag in scan replies stops that, but when it was set only by the server's next pass it
came up to 5 s late. The last row also stopped restarting the pass when a peer was *lost*, which makes no new
work possible; the two changes were not measured apart.

Restarting the pass whenever a peer came back was a feedback loop: on an overloaded machine, with one server
down, probes timed out at random and 50 keys were surveyed 2,058 times in 77 s. A restart is now immediate only
when all 14 servers are ready, and otherwise waits for the next retry, which backs off.

The rank depends on the partition and not on the key, so that surveys batch.

The first version walked the backlog in key order and slowed down in proportion to its size while a server was
down. In change order (8e9328a) a pass starts behind what it has examined, and waiting costs one probe of each
peer every 2 s.

## Hot keys

A key is left alone until it has not changed for a deadline. Three things cannot wait for that:

- A fragment that is missing under constant tag updates, which change the record but land nothing. Repair
  remembers since when it lacks that version.
- Abandoned fragments. The original rule needs all 14 slots to report the same version, which a hot key never
  does. It now suffices that no slot reports the fragment's version and that the newest reported version is
  confirmed or unanimous: a slot that had the marker during the survey has moved on to a newer version, so the
  newest one supersedes it.
- Abstentions, which are retried by time.

## Only voters propose

The slot list counts fragments on servers that still run in the same boot, even after a delete has removed
them. A restored marker can therefore pass the write-back rule, so repair takes its target from voters only.

## A full disk

Commits still fit in the reserve when fragments do not, so every key joins the server's backlog, and each retry
would fetch 10 fragments per key only to fail. After a failed write, one rebuild per second probes the disk and
the others fail without fetching.

## Pacing

A token bucket in bytes, with 2 KiB added per request because a tile's fragment is smaller than the cost of
asking for it. Client load scales the rate down to at most an eighth. Waiters reserve one burst at a time, since
reservations made at a low rate would otherwise outlive a change of the setting.

Bytes do not bound the CPU time of probes and surveys, so repair also [yields to queueing requests](fault-runs.md#the-overload-of-seed-9).

Four of 14 servers wiped under `tiles` at 5,000 operations/s (20,000 keys), alternating runs of
`ecstore bench --rate 5000 --duration 20s --fault at=1s,for=1s,kind=wipe,servers=4`. Other work kept the load
average of the 32 cores between 139 and 440, so the latencies do not separate the two settings.

| Rate | Time to full redundancy, s | GET p99, ms |
|---|---|---|
| 64 MiB/s | 24.2, 24.2, 28.1 | 17, 15, 198 |
| Unpaced | 24.4, 18.6, 21.9 | 142, 60, 110 |

## Probes that time out

On 4 cores with a load average above 100, `TestBacklogWaitsForADownServerWithoutWork` counted 800 examined keys for a backlog
of 50. In 14 of the 15 logged surveys the server's probe had reached at most 3 slots, so it ranked itself first or second.
Overload thus added surveys that could decide nothing. A server now takes that turn only if it reaches 5 slots.

## Planned moves that lost a fragment

`TestDrainCopiesFragmentsUnderWrites` failed in 2 of 17 runs at that load, because the new holder decoded. A trace showed
30 fetches that failed, the first ones within 1 ms with "down or silent". The move skipped them, as the copy was meant
to be only a head start. That assumed 10 other fragments. With 4 other disks wiped, the join counted the object as lost,
and the old holder dropped the tenth fragment. An object written after the last scan was lost in the same way, without
any failed fetch. Both were reproduced, and are now in `move_test.go`.

| Option | Outcome |
|---|---|
| Retry every failed fetch | Not built: a corrupt fragment would block the drain of a failing disk |
| Retry timeouts and refusals | 72ee039. It does not cover later writes. |
| Scan again before the epoch changes | Not built: it only shortens the interval |
| Before reporting the join, copy what is still missing from the old holder | d2c4328. It skipped keys with an abstention and waited for ever for a wiped old holder, until 161576d. An unfinished write's marker hid the current version from it, until 7b6b0a3. |

The simulator has neither the retry nor the handover, because both are in `internal/repair`.

## Other failures under overload

Traced on 4 cores at load averages of 170 to 210.

| Test | Evidence | Change |
|---|---|---|
| `TestBudgetOfDownloadThatLosesServers` | The one failure took 31.1 s and 152 windows. A client that pauses for 31 s gets the same error after 144 windows, and after 29 s the whole object in 852. In 22 loaded runs the restarts took up to 27.4 s, and the rest at most 4.2 s. | The client reads every 20 s, within the proxy's 30 s stall timeout |
| `TestHandoffFragmentsAreCopiedHome` | In all 6 decodes no fetch had failed: the survey lacked the handoff's holder. Decoding is then right. | The test refuses the fetches of a decode, and a unit test checks the choice of the source |
| `TestInterruptedCommitOfCorruptVersionIsNotFinished` | In 11 of 12 failures the write passed its deadline before any commit. In the other, repair did finish the version. Both traced repetitions of that, in 401 runs, had 10 intact indexes: the test had missed a fragment. | The test repeats the write, and stops late lands. It then passed 146 of 146 runs. |
| `TestFiftyServersRestartUnderReadsWithABacklog` | In 4 traced failures the read had asked all 14 slots and had at most 1 reply. A 5 ms sleep in the process, which runs all 182 servers, took 3.5 to 4.7 s meanwhile. | None: excusing a stalled process would also excuse repair that takes all processors |
| `TestPromisesHoldUnderFaults/LagThenLoseDisks` | Operations passed their deadline while the processes [waited for a CPU](audit.md#refusals-on-a-starved-machine). | None |

### Open: a corruption that compaction undoes

At 324634d and load averages of up to 450, `TestInterruptedCommitOfCorruptVersionIsNotFinished` failed 6 more times in about 330 runs, all with the
large object. In 4 the version was spread, and in 2 the final read returned "other bytes". Those runs had no trace, and 735 traced runs then passed.

The probable cause is in the test. Retried writes leave garbage, so an idle store compacts, and 74 of the traced runs had two copies of a fragment on one disk.
Compaction that reads a record before `flipBit` and writes it afterwards leaves a tenth intact fragment, and finishing the version is then right.

| With the garbage of 8 overwrites | Result |
|---|---|
| Corruption after the copy | 6 of 6 pass |
| Corruption between compaction's read and its write | 6 of 6 spread the version |
| The same without that assertion | 2 of 2 read "other bytes", which have the checksum of the unfinished write |

The test is unchanged. It needs a store that does not compact.

## Detailed rules

### When a key is examined

| Key | Examined |
|---|---|
| One that catch-up has adopted | At once |
| One that has lacked a fragment of one version for a deadline, while its tags keep changing | At once |
| One with an unconfirmed marker or an open ballot, while all slots vote | After 11 to 24 s, by slot, however often the rest of its record changes |
| One whose confirmed version is incomplete, and whose record keeps changing | When two consecutive listings contain that version. A server lists its recently changed records every 11 s. |
| Any other key in the backlog | Once it has not changed for a deadline |
| One that stays in the backlog | Again after 2 s, and then at doubling intervals of up to a minute |

### Listings and queries of the backlog

If a second server restarts during an outage, the others examine again only the keys that they examined in its absence.

A server learns which row applies by probing the slots. A reply lists all partitions in which its sender is not ready. It stands for further probes for 3 s, or for 1 s in those partitions.

A server lists the backlog of a partition every second. It does so only every 4 s if it has nothing to rebuild, and either two servers go before it or one is not ready.
While changes arrive, it begins only once the backlog has lasted for 3 s or a fragment is missing, because a younger backlog is mostly changes in flight.
A query asks for up to 256 keys, and names the state that its sender has. A server that has the same state confirmed answers from memory.

A server hides at most 4,096 fragments of failed writes in each partition before their [collection](../docs/design/recovery.md#collection).

### The end of lateness

The server meanwhile asks the late peer for one key at a time, with pauses of 0.5 to 5.5 s that grow with the latency. The peer stops being late after two prompt replies in a row, or after 20 s without a late one.
