# Writes are always limited

## Problem

[The limit on floods](flood-control.md) applied only to a flow that had been classified as a flood, after the cluster had saturated. Three faults followed:

- A new load that brought the cluster to 90% of its capacity was half refused. It got a trial only if it asked for less than 1.75 times its limit.
- Thousands of writes had started before the classification. With the cluster and the generator on 4 cores, the pause then took their backlog for a lag, lifted the limit, and viewers had a p99 of 0.8 s.
- On a host that withheld a third of the processor time, viewers were refused and timed out for 3 s.

## Options

| Option | Verdict |
|---|---|
| One fair window for all operations, without any classification | Reads would take its mutex, and wait for it during a lag. Not built |
| Admit a write that has waited long enough, whatever the reads' latency | A flood then saturates the cluster, as before any limit. Not built |
| The scheduling delay or the utilization as the only signal | It needs no base, but sees neither disks nor links, and the utilization is about 75% both at saturation and at two thirds of it. Not built |
| One target, at which 90% fits | Viewers would have a median of 10 ms or more throughout a flood. Not built |
| A target that rises with the length of the queue | A load that fits keeps a queue for good, and so would the viewers of a new proxy. Not built |
| No trial: the high target whenever the demand may fit | Built. A proxy with a larger share concludes that its demand fits, takes the high target and starves the others. In the model, viewers then had 0.7 s |
| **Writes always share the limit; a trial for any demand that may fit** (chosen) | Below |

The goal was one mechanism with few constants, and **that is missed.** The classification of writes, their release and the slow start are gone, but the pause, the trial and the surges of reads remain, and the package is 130 lines longer.
Each answers a question that one proxy cannot read from a latency: whether the load causes it, whether the load would fit, and which reads are the usual ones.

## The changes

| Change | Why, and its effect by itself |
|---|---|
| Writes always take the semaphore, whose capacity stays within four times its recent use | In the model, the worst read in the first second of a flood fell from between 47 and 127 ms to between 20 and 65 |
| The demand may fit if it is below the served rate divided by 1 - base/latency, which is the utilization of an M/M/1 queue | It replaces the factor 1.75. The model at 90% has no refusal, instead of half. On real processes, an earlier run had 21,800 writes/s at the low target, for which this predicts 31,000, and saturation gave 34,000 |
| A pause is no evidence of a lag while the controller's own timer is late | A trace on 4 cores showed it up to 97 ms late, and a base of 85 ms instead of 0.3 |
| Without a finished read, the latency follows from the pending reads by Little's law | The same trace had a latency of 0.2 ms for 0.7 s in which no read ended, and the capacity grew from 383 to 15,792 |
| After a lag, the capacity is what the demand needs instead of the maximum, and the base is the lowest latency of the pause | One proxy's burst after its pause was a lag to the next, and the bases rose to 578 ms within a second |
| Refusals use the lock-free pacer, and beside viewers follow the rate of the writes | The trace had 8,600 refusals a second at a limit of about 4,000. The suspected cause is that `rate.Limiter` counts time twice when callers arrive with an older `now` |
| Bulk work with a queue of 4 s gets the target of saturation, instead of the rate that serves that queue | That rate had no bound, so an open loop of downloads saturated the cluster after 4 s |

## What failed

| Fault | Change |
|---|---|
| A pause stopped a closed loop of the usual mix for a second, because all its clients ended up waiting and no read could be measured | The usual mix is not paused, and a pause ends when the reads do |
| The usual mix was first "fewer writes than reads". 35,000 PUTs beside 50,000 GETs then had the high target for good, and a GET median of 36 ms | The ratio is one half |
| **Wrong guess: a cluster that is full of writes delays its reads.** With all 4,096 connections in flight, reads took 8 to 10 ms, below the high target, so a trial never ended | A trial counts the writes in the cluster as its backlog too |
| A trial ended when its queue had not shrunk for eight quarter seconds. Each periodic pause reset that count | The backlog has to fall by 15% each second, which cannot go on for ever |
| On real processes, a stall of 30 ms at the end of a second ended the trial of a load that fitted | A new backlog gets one second to shrink |
| **The right base made a burst worse.** With the usual mix tripled on 8 busy cores, the limit stayed at its floor, and refusals took the processors: 246,000 to 339,000 were unanswered, against 82,000 to 97,000 before. The old code had lifted its limit by mistake | Without viewers, the target is 100 ms higher. Three runs then left 700 to 22,000 unanswered |
| A starved proxy joined the trial of another at once. Their trials then ended in turn, and restarted each other | It joins after 2 s, which no failing trial outlasts |
| A high target of six times the base turned one wrong base into a far higher one at the next proxy | It is twice the base plus 20 ms |

Two further faults are in [a bug file](bugs/proxies-raise-each-others-base.md).

## Measurements

A machine with 32 cores held 14 servers, two proxies and the generator, with 20,000 tiles. Every answer was checked, and no viewer was refused. Old and new builds alternated.
These runs lasted 3 to 6 s, and preceded the last two rules of the table above.

| Load | Figure | Before | After |
|---|---|---|---|
| 20,000 GETs beside 70,000 offered PUTs a second | GET p99, ms | 610 on a disturbed host, 45 | 34, 26 |
| | PUTs a second | 21,400, 29,300 | 26,700, 31,600 |
| 50,000 GETs beside 35,000 PUTs a second | GET p99, ms | 92, 19 | 71, 20 |
| | PUTs a second | 21,600, 29,400 | 32,400; 34,100 without a refusal |
| 4,000 GETs beside 14,000 PUTs a second, all on 4 cores; one run of an earlier build | GET p99, ms | 803 | 150, and 45 to 67 after the first second |
| | PUTs a second | 5,400 | 2,200 |
| `atlas` with 1,024 and 4,096 clients; one run each | Operations a second | 127,100 and 147,800 | 125,500 and 149,200 |
| `atlas` at 50,000/s alone; one run each | GET p99, ms | 5.7 | 4.6 |
| Beside 2.4 GB/s of 2 MB GETs | | 5.2 | 5.3 |
| Beside 8 clients that read 64 MiB objects | | 5.2 | 5.5 |
| Beside 32 clients that write 2 MB objects | | 10.6 | 14.6 |
| 112,000 operations/s on 12 keys; one run of an earlier build | | | 11.5, with 83% of the reads in the round of another |

The final code then alternated three times with the code before it, on a quiet host. **The ranges overlap, so these runs prove no gain in a flood on 32 cores.**

| Load | Figure | Before | After |
|---|---|---|---|
| 20,000 GETs beside 70,000 offered PUTs a second for 9 s; 2.3 ms alone | GET p99, ms | 199, 37, 27 | 36, 46, 15 |
| | PUTs a second | 26,100, 25,600, 30,500 | 33,300, 31,600, 26,000 |
| | Median time of a 503, ms | 1.1, 0.5, 0.5 | 1.4, 87, 0.5 |
| 50,000 GETs beside 35,000 PUTs a second for 5 s | GET p99, ms | 30, 59, 28 | 19, 21, 34 |
| | PUTs a second | 25,400, 31,500, 34,100 | 34,100, 34,100, 30,300 |

Single runs of the final code gave these figures:

- Beside 140,000 offered tag updates a second, viewers had a p99 of 33 ms, and 41,500 updates a second were served.
- Beside 32 clients that write 2 MB objects, `atlas` had a GET p99 of 6.4 ms against 4.9. The 14.6 above had a share for bulk work that followed the viewers' peak rate.
- **`atlas` at 90,000/s, tripled for 3 s with two retries, still had a p99 above 1 s six seconds later.** The generator shared the processors and sent 1.5 s late. The old code was not run, and neither was `scripts/sweep-bursts`.

### Bursts and 4,096 clients

d98cd77c and 9db73ba2 alternated three times. The host withheld processor time, from the new code far more (153 to 376 s a run, against 23 to 302), so these runs rank neither.

| Load | Before | After |
|---|---|---|
| A shortened `scripts/sweep-bursts cpu` with `atlas` at 67% of the capacity, tripled for 3 s: recovery | Over 10 s twice, and 10 s | Over 10 s twice, and 5 s |
| `tiles` with 4,096 clients for 3 s: unanswered requests | 2,929, 16,822 and 2,897 | None |

Neither version keeps the earlier promise of 5 s at that load, so the manual no longer makes it. The cause was not isolated, and lower loads were not run.

### Where viewers wait in a flood

A histogram in the proxy gave a median of 1.5 to 2 ms and a p99 of 5.5 to 10 ms. The generator saw 10 to 17 ms. About 1% of the reads had hedged, and they were half or more of the slowest percent: a tenth of the routes had one server marked as slow.
So the tail is single servers that stall for several milliseconds, and not a queue that the limit could shorten. Why they stall was not isolated.

The first second has 40 to 90 ms with any limit, while 4,096 connections open. A profile of that second on another machine had 27% of a proxy in faults of new huge pages for their buffers.

| Variant, one run each | PUTs a second | GET p99 of the last four seconds, ms |
|---|---|---|
| A low target of 3.5 ms instead of 2, in a run that was mostly a trial | 34,800 | 22 to 27 |
| Sweeps at most 0.4 ms apart | 35,800 | 14 to 38 |

**Twice the viewers' p99 is still missed:** a steady flood gives them 7 to 17 ms, against 2.3 alone. The flood's connections also open so slowly that it first looks like a load that may fit, and often gets a trial.

## Which seconds make the tail of a flood

An experimental build logged each limiter every 10 ms. The load was 20,000 GETs beside 70,000 offered PUTs a second, on idle machines with 32 cores, where saturation gives about 46,000 PUTs a second.

### The floor

Here the writers simply sent at a fixed rate, and nothing was refused. Each cell is the viewers' p99 in milliseconds, in one run of 3 s.

| PUTs a second | Virtual disk | tmpfs | The generator on 8 cores of its own | Cores that proxies, servers use | Their threads that wait for a core |
|---|---|---|---|---|---|
| None | 2.4 | 2.6 | 3.5 | 4.9, 2.6 | 2.8, 2.3 |
| 10,000 | 4.2 | 3.6 | 7.5 | 6.9, 7.4 | 2.4, 4.9 |
| 20,000 | 8.0 | 4.7 | 5.9 | 7.7, 8.2 | 1.8, 4.8 |
| 28,000 | 7.3 | 10.4 | 9.0 | 8.6, 9.0 | 1.2, 4.7 |

The last two columns belong to the first. The generator's own sends were 1 to 5 ms late at the p99, which is part of each figure. Neither the disk nor the generator's place makes a consistent difference.

**No limiter can meet the target on this machine.** Twice the viewers' p99 allows 10,000 to 20,000 PUTs a second, which is under half of the remaining capacity, and 60% of it already triples the p99.
About six threads wait for a core at any time, although 12 cores are idle.

### The limiter

| Period | Viewers' p99 of each 0.25 or 0.5 s, ms | Median of a read in the proxy, ms |
|---|---|---|
| The first 0.25 s, while the connections open | 8 to 10 | 2 |
| A trial at both proxies, for 2 to 3 s | 15 to 29 | 3 to 6 |
| A trial at one proxy, while the other refuses | 30 to 85 | 4 to 12 |
| The steady state | 5 to 10, and up to 32 during a collection | 2 |

So the steady state is at the floor, and **the trial makes the tail.** All nine runs with trials had one in their first 0.5 s. The flood fills its 4,096 connections in 150 ms, so a proxy sees a demand of 18,000 to 20,000 a second instead of 35,000.
A load that fits showed 17,000. The connections then move between the proxies, which looks like a growing queue.

The high target never binds on such a machine, so a trial admitted every write that the clients had. If the other proxy refused, that was all 4,096 at one proxy. Its queue was then empty, so the trial went on.

| Option | Result |
|---|---|
| No trial, and one refusal for each write | A p99 of 8.9 ms at 28,700 PUTs a second, in one run. Three tests of loads that fit then have refusals |
| A trial only while the arrivals are near their peak | 51, 29 and 57 ms against 41 and 27. Every run still had a trial |
| One refusal for each write instead of four | 19 ms in one run, but a 503 took 220 ms. The refusals also measure the demand, so floods in the model got trials |
| **Wrong guess: the proxy accepts connections too slowly** | A connection costs it 20 to 40 µs, which allows three times the observed rate |
| **A trial raises the limit only to 1,024 writes** (chosen) | Below |

The code without and with that bound alternated three times, with 20,000 keys. The host withheld 10, 9 and 61 CPU-seconds from the old runs, and 11, 78 and 1 from the new ones. No viewer was refused.
The new build also had the [shedding of writes](burst-recovery.md), which was removed afterwards. It needs more reads than writes and a median of 10 ms, and the viewers' median was about half of that.

| Load | Figure | Before | After |
|---|---|---|---|
| 20,000 GETs beside 70,000 offered PUTs a second for 6 s | GET p99, ms | 75, 11, 56 | 15, 20, 15 |
| | PUTs a second | 32,400, 25,200, 21,300 | 34,300, 28,500, 33,900 |
| | Median time of a 503, ms | 1.9, 0.5, 42 | 58, 146, 78 |
| 50,000 GETs beside 35,000 PUTs a second for 3 s | GET p99, ms | 79, 90, 78 | 26, 22, 24 |
| | PUTs a second | 33,400, 33,300, 26,900 | 28,400, 27,600, 33,400 |
| | Unanswered PUTs | 0, 0, 16,200 | 15,500, 18,000, 0 |

**The price is that a load at the edge of the capacity is refused more often,** here in two runs instead of one, and that a 503 takes longer. The earlier code served that load at four times the target for the viewers' p99, and viewers come first.
The usual mix has the high target without a trial, so the bound does not apply to it.

## Detailed rules

### Trials and pauses

To decide whether a demand may fit, the proxy models the cluster as a queue with random arrivals, and estimates its capacity from the present rate and latency. Nothing is refused during a first trial, and a trial that fails is repeated after a minute.
A trial raises the limit only to 1,024 writes, because more would add little throughput and stall the reads.
A proxy lowers either target as it serves more of its demand, which equalizes the shares of the proxies.

A latency does not show whether the writes or a lag of the servers cause it. The proxy therefore **pauses** the writes if the latency is twice the high target, and for about 30 ms every 2 s while they wait. The latency that remains becomes the base.
If the proxy's own timers are late by an eighth of that latency, the cause is its lack of processor time and not a lag. The base then rises only to the level of saturation.
All proxies pause, and end their trials, at the same wall-clock times, because each would otherwise take the others' writes for a lag.
