# Repair beside a slow host

## Problem

In a run of 600 servers on 60 machines, the hypervisor took 60% of one host's processor time. A preload left 460,000 keys of its placement group incomplete. Through 100 s of load, the 15 hosts of that group then
examined 60,000 to 70,000 keys a second, and the backlog did not shrink. That was 8.5 million examinations, and it doubled those hosts' user time and TCP segments. Only 24,000 fragments were ever rebuilt.

The model here is `ecstore dev --nodes 30 --disks-per-host 2 --partitions 256 --proxies 1` on 5 cores. One host has a core of its own, and SIGSTOP and SIGCONT let it run for 40 ms of every 600. The load is `atlas` with 100,000 keys
of 1 KiB, at 4,000 operations/s for 60 s. The host then runs freely until the backlog is empty. Other programs kept the load average above 100, so the counts are dependable and the seconds are not.

## Causes

**A late landing leaves a key incomplete,** because a land has no deadline and a commit has one. In the first run the slow host stored 52,000 lands, and refused 56,000 commits and 88,000 confirms as expired. It was more than 5 s behind,
so it had fragments without markers. The deadline is what makes catch-up and collection safe, so this stays. A reply within the deadline does complete the key, by a second confirm.

**The examinations repeated without progress.** The host answered probes from memory, and so counted as ready. A query waits for its disk, and missed the timeout of 2 s, after which the sender marked it as down. A ping brought it back,
and the return of the last missing server starts the whole backlog over. The slow host still executed the queries that nobody waited for.

**All 13 other servers examined each key.** They took turns by the age of a key, within 5 s. Once the first server is further behind than that, every key is due for all.

**Pacing did not see it.** Both of its signals take the median of the replies, on purpose, so that a lagging minority does not slow down a rebuild.

The least work is no examination while the host cannot answer, and then one for each key. A server that lacks the fragment needs a second one, because it learns of the key only from the write-back.

## Options

| Option | Verdict |
|---|---|
| Pace all repair by the slowest reply | Not built. One slow host would delay every rebuild in its group. |
| Count a late peer as not ready | Not built. Two servers would examine each key as during an outage, and again after each return. |
| Back off in each partition, with small trial pages | Not built. The group has 14,000 pairs of a server and a partition, and each would learn by a timeout of its own. It has 1,400 pairs of a server and a slow disk. |
| The slow server announces its overload | Not built. It needs a new wire element, and misses a slow link. |
| **Each server remembers its late peers, and defers confirmed keys** | Chosen. [The rules](../docs/design/background-work.md#late-peers) |
| A waiting server asks the first one about each page | Not built. Thirteen such queries cost as much as an examination, in every retry. |
| **A server waits while the first record of its backlog keeps leaving** | Chosen. It needs no message, and a key that only this server has soon becomes that record. |

## Results

The old and the new build ran alternately, three times each. No run had a wrong answer. The backlog at the end of the load was 88,000 to 91,000 keys before, and 84,000 after.

| On the 14 healthy hosts | Before (a27bae03) | After (3f1b3da3) |
|---|---|---|
| Examinations until the end of the load, in thousands | 1,206; 1,294; 1,325 | 33; 22; 39 |
| TCP segments between hosts until then, in thousands | 392; 407; 404 | 163; 129; 127 |
| CPU-seconds until then, the clients' requests included | 251; 278; 288 | 215; 208; 206 |
| Samples with a function of repair or of health reports, in 20 s of the load | Not taken; 49%; 52% | 18%; 19%; 23% |
| Examinations per settled key, over the whole run | 28; 27; 27 | 3.1; 2.1; 3.3 |
| The same with those of the slow host | 30; 28; 28 | 4.5; 3.9; 5.0 |
| After the load: TCP segments per settled key | 4.0; 3.6; 3.5 | 1.9; 2.0; 2.1 |
| After the load: CPU-µs per settled key | 1,680; 1,370; 1,410 | 620; 580; 640 |
| After the load: seconds until the backlog is empty | 46; 44; 41 | 27; 23; 27 |

The slow host had missed 55 to 75% of those keys entirely, so the least is about 1.7 examinations per key. The new build is within three times that.

| Change | Its own gain |
|---|---|
| Deferral for a late peer | In virtual time, 600 keys behind a peer that answers after 3 s took 108,850 examinations in 2 minutes without it, and none with it. |
| The wait while the first record keeps leaving | In virtual time, 2,000 keys behind a peer that answers after 450 ms took 4,504 examinations without it, and 2,768 with it. |
| A pass reads a record with a handoff fragment only once | The listings of passes fell from 8.3% of the samples to 3.5%. |
| A health report reads one record of a lasting backlog, and not 65 | Reports fell from 22% of the samples to 4%. |

Other recovery is no slower. These are seconds of virtual time with 14 servers and 8 partitions, and they were the same before and after, to within 0.1 s.

| Event | All peers prompt | One replies after 700 ms |
|---|---|---|
| A wiped server has its 1,000 fragments again | 5.1 | 7.5 |
| Four restarted servers vote, and have their fragments | 5.1, 5.1 | 6.5, 7.5 |
| A voter gets 1,000 writes that it has missed | 13 | 15 |
| Handoffs protect 200 keys after the fourth server stops | 66.8 | 69.8 |

The third row has a price if the peer was already late: the voter then waits for up to 5 minutes. Handoff fragments protect those keys meanwhile.

## What failed

- At first only the two servers that go first ended their deferral. A tester (a model) found 53 keys unsettled after the 5 minutes, beside a server that replied after 900 ms. A key that those two had missed was
  never examined, which `TestFirstServersGetWhatTheyMissedWhileAnotherStaysLate` reproduces. The others now follow, at 5 minutes times their rank, which about doubles the examinations behind a peer that stays late for hours.
- The wait for another server first counted only a first record that was aged in both passes. A waiting server lists its backlog every 4 s, so it missed the beginning, and servers further down the order joined in.
- That wait also applied to keys whose tags keep changing. Their record always leaves the front, so no server but the first ever examined them. `TestRetaggedVersionReachesTheSlotsThatItsProxyCannot` caught it.
- `TestLongOutageRestoresSafetyWithHandoffs` needed no repair: the handoffs of its own write already survived two losses. It now requires that they do not.

The final code passed 50,000 seeds from 731954500000 on. Of 25,000 seeds before the last two changes, one failed by the arithmetic of the refusal check, which has been corrected.

## What remains

- The backlog grows for as long as the host is slow, and each of its keys keeps five handoff fragments. The slow host settles the keys that it knows, at its own pace.
- A lasting backlog still costs a pass for each partition every 1 to 4 s, which was 7 to 8% of the samples at this low load, and the health reports 4 to 5%.
- The second server in turn waits only 1 s, and joins in if a page takes about that long. While a server rebuilds, two others still examine each key.

## The tail of a replacement

`node replace` of a host with 750,000 fragments took 222 s and 150 map versions on those 60 machines. The backlog was nearly empty after 120 s, and the machines were then mostly idle while slots kept moving.
The planner, run alone on 600 nodes without one host, shows why: 32 partitions then move one slot at a time, in 13 rounds. Each round waits for the reports and for the 5 s before catch-up. That is nothing beside the copy of a slot of production size, so it was left alone.
