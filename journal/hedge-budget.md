# Server queues and the hedge budget

## Problem

With disks or a link as the limit, a burst of 3 s left the cluster overloaded after it had ended. The hedge delay was capped at 500 ms, so once queues
were longer than that, every read asked 14 servers instead of 10. Servers executed reads that nobody waited for.

Whole copies made it much worse, because a hedge turns one disk read into ten or more. At 67% of the disks' capacity, the cluster collapsed without any burst.

Unless stated, a figure is from one run on a machine with 8 cores: 14 servers, one proxy without a cache, `slow-disk` with 640 reads/s or `slow-link` with 1 Gbit/s,
and the load tripled for 3 s. "Before" is `cec2101`.

## Design

- **The timeout is relative.** A deadline on the server's clock would also cover the time in sockets. But its allowance for drift reaches 6 s after ten idle minutes, and would then expire a valid read. It was not built.
- **A plain ratio is not enough.** With 4 lagging servers, over a quarter of the reads need ten disks for good. Such reads are therefore free, unless the median shows queues.
- **The budget postpones a hedge and never denies it,** so the only new refusal follows a server's own shedding. A quarter of the simulator's seeds postpone the first hedge by up to 1 s. Seeds 1 to 12,000 pass.

## Steps

| Change | Result |
|---|---|
| Before: whole copies, 6,000 GETs/s | 83% and 92% of all GETs refused |
| The budget alone (`d0ffea7`; half the rates, on a busy machine) | 79% refused, and no recovery for 10 s |
| Shedding at the servers (`d5006e9`) | 8,000 to 9,400 answers/s during the burst, and no refusal 1 s later. The p99 stayed at 35 to 80 ms. |
| The same with 200 KiB objects and two proxies | **11 and 2 answers/s** in the burst, of 900. Servers shed independently, so each read lacked some fragment. |
| Target 200 ms instead of 50, with an interval of 0.5 or 1 s | 380 to 790 of those answers, but only 4,700 to 6,600 with whole copies, and up to 4 s to recover. Rejected. |
| A backoff of 20 ms at the proxy instead | 520 to 910 answers/s in three runs |
| No mark for one late copy; congestion lasts 2 s instead of 100 ms; overdue hedges wait longer while it lasts | p99 after the burst: 11 to 30 ms in nine of ten seconds |
| A reserve of 256 disk reads instead of 2,000 | Not measured by itself. 2,000 reads are 220 ms of these disks, the height of the spikes that remained. |

The wrong guess was that a budget for hedges bounds the extra load. Most of it came from avoiding servers that one hedge had marked.

Against an injected link, the budget and the admission of a short range as a whole came together. Stripe by stripe, the proxy had started more
downloads than it finished. The median at 77% of the link rose to 11.6 s before and did not recover; now it is normal 5 s after the burst.

## Slow disks

Three disks got 100 ms of latency under 2 MB GETs. Before, the median was 64 to 126 ms. With a mark that only disk reads clear, it was 4 to 8 ms, but the p99 of some seconds
was still 110 ms: a read that asks all 14 servers keeps the streams that open first. Once downloads avoid marked disks too (`6f9ac23`), the p99 is 104 ms in the first second and 5 to 10 ms afterwards.

## Uploads beside reads

64 clients uploaded through 1 Gbit/s while cached tiles were read.

| Upload size | Median of tiles before | With uploads above 128 KiB on the bulk lane |
|---|---|---|
| 600 kB | 222 ms | 7 ms |
| 100 kB | 48 ms | 53 ms |

Any threshold leaves such a case. Choosing the lane by the backlog of the socket would remove it, and was not built.

## Sweeps

`scripts/sweep-bursts` gives the seconds until the p99 is normal, for bursts of 2, 3 and 6 times the base load. A dash means that no three normal seconds without a later refusal were seen.

| Limit | Base 25% | 50% | 75% |
|---|---|---|---|
| Injected link | 0, 0, 2 | 0, 3, 5 | -, 6, - |
| Real link of 1 Gbit/s, four machines | 0, 0, 2 | 0, 3, - | 6, 6, - |
| Injected disks, with the larger reserve | 3, 0, 1 | 3, 1, 3 | 1, -, 5 |
| Real disks, three machines with 1,000 operations/s and five servers each | 1, 0, - | -, 0, - | -, -, - |

In the first two rows, every run had drained its backlog after 6 s. That time is the proxy's buffer memory and its queue, served with the spare quarter of the link.
In the third, single seconds still have a p99 of 100 to 250 ms, and the sudden onset of the limit causes refusals for a second.

The last row is a real failure, which the injected disks had hidden. A server first tries `preadv2` with `RWF_NOWAIT`. On a miss, Linux returns `EAGAIN` but
starts the read, so a request that is shed afterwards has already loaded the disk. Since `9054da4`, a server skips that attempt for fragments while 8 reads are running.
Two runs at 75% then drained within 1 s of the burst, but still fail the sweep: the p99 varies from 50 to 680 ms, and three later seconds had refusals or timeouts. It had reached
290 ms before the burst too. The page cache was dropped every 20 ms, so some reads hit it.

With the final reserve, injected disks on a busy 32-core machine gave 0, 0, 1 s at 25%; -, 4, 1 s at 50%; and 1, 1, 5 s at 75%.

## A probe looked like a request of a read

The audit counts each read's requests at the servers, and on a busy machine found 15 where the proxy reported 14. The first guess, the
land that restores a whole copy, was wrong. A disk probe duplicates a client's read, so the server could not tell it from one. Charging it to the
28 would take a request from a read that may need it, although that read never sees the reply. Probes now carry a flag and have their own counter. In
80 runs on contended cores, every read that coincided with a probe then had exactly the reported count.

## Late reads on many disks

Fourteen machines with one core and a disk capped at 300 operations/s each; the page cache was dropped every 20 ms. At 1,200 GETs/s, under a third of
what they can serve, about every third second had 5.8 to 6.0 requests per read instead of 5.1, and at 1,200 and 1,800/s such seconds had a p99 of 120 to 510 ms instead of 50 to 75.
The cap admits reads in slices, so every disk is late at times and gets marked. Whenever the 2 s of congestion ended, reads avoided four
marked disks at ten reads each, and the median, which moves a 32nd for every eighth reply, noticed about 300 ms later.

| Option | Verdict |
|---|---|
| Mark only disks above 50 ms | A failing SSD at 30 ms would set the p99. Not built |
| A budget for avoidance that starts slowly | It still probes until the disks queue. Not built |
| **Late reads of unmarked disks count as congestion** (chosen) | Such seconds have 5.4 to 5.7 requests and 95 to 130 ms |

A tripled 1,200/s got 6,150 refusals before and none after. Three slow disks are still avoided: with 100 ms of latency on them, the p99 of uncached tiles was 15 ms in the first second and 4 to 12 ms afterwards.

## Lanes by backlog, and a real link

64 uploaders beside 500 GETs/s of tiles through 1 Gbit/s, one run each; the median of the tiles:

| Link | Upload | Lane by size | Lane by backlog | Also paced from 128 KiB |
|---|---|---|---|---|
| Injected, cached tiles | 100 kB | 65 ms | 3.5 ms | |
| | 600 kB | 8.3 ms | 4.7 ms | |
| Capped machine, uncached tiles (3 ms alone) | 100 kB | | 45 ms | 63 ms |
| | 600 kB | | 108 ms | 14 ms |

**Wrong guess: a lane of their own protects reads.** The injected link serves connections in turn. On the capped machine the lane changed too little, as
with one queue for all connections, where only fewer bytes in flight help. So uploads above 128 KiB are now paced like those above 640 KiB. Pacing smaller ones was rejected
unmeasured: the pacer's signal is also true under any CPU load, and would hold the overwrites of tiles to its floor.

## The order of the log

A tile could wait behind 64 MiB of pieces. A priority in each request would need a second queue with its own barriers. Instead `take` leaves behind
the bulk records beyond one group, with whatever follows on their keys, so a tile waits for the running group and its own. The groups keep their size.
Only tests cover this; its effect on write latency was not measured.

## Spikes every few seconds near the limit of the disks

The `disks` sweep drained its backlog in 3 s, but still missed cells, because single seconds had a p99 of 30 to 290 ms. A log of the marks and the debt, every 10 ms, showed one sequence.
The 2 s of congestion end. Hedges make disks late, their servers are marked, and reads avoid their whole copies at ten reads each, which no budget covers. Within 50 ms half of the
disks are marked, and congestion begins again. One stall of all servers, about 10 s after each preload and not explained, thus caused 731 refusals at 75% without any burst.

Two machines with 8 cores, `slow-disk` with 640 reads/s, 25 s without the first. The last column has fast disks, no cache and 4,000 operations/s.

| Rule | Seconds above 25 ms, of 48, at 5,400 and 3,600 GETs/s | p99 of the half second in which 3 servers begin to lag, or their disks get 100 ms |
|---|---|---|
| Before | 17, 5 | 4 to 30 ms |
| The hedge delay also follows the 99.7th percentile of fetches, up to 20 ms | Not counted: two sweeps had the same spikes | Not run |
| A mark counts only once it has lasted, unless the budget is nearly full | 5, 0 | **6 to 100 ms**, mostly above 30; 223 in a disturbed run |
| The same, with a reserve of 64 | 10, 0; nine of them in one disturbed run | **29 to 118 ms** |
| **Both, but only for 30 s after the median of fetches showed queues** (chosen) | 3, 0 | 6 to 29 ms |

**Wrong guess: the hedges themselves cause the spikes.** The second row made them rare and changed nothing. The budget is no sign of scarce disks either, since a real lag empties it at once.
With the chosen rule, two sweeps passed all nine cells, in at most 3 s. The stall now gives 19 to 36 ms at 25%, instead of 93 to 289.

## A later attempt to show a lasting outage

Bursts of 3 and 6 times a base load of 75%, on a shared machine, did not show one. The p99 was normal after 3, 3, 3 and 7 s on the injected link, and after 1 to 2 s in four runs on the injected disks.
With the cluster on one core it took 9 and 11 s, which fails the sweep, but the backlog drained. Real disks and links were not tried, and nothing was changed.

## Detailed rules

### The connection of an upload

An upload above 128 KiB uses a separate connection, so that a tile does not wait behind it. If the connection for reads has recently had 64 KiB more unsent bytes than its path delivers at once, so does an upload above 8 KiB.

### Hedges during congestion

A disk read counts as ten votes, and the budget has a reserve of 256 disk reads.

The proxy considers the cluster **congested** when reads are late in general, because other servers would then be no quicker. That is the case for 2 s after the median latency of fetches
or windows has risen to about twice its usual value. It is also the case while more than 1 in 64 disk reads is late.

| | Normally | While congested |
|---|---|---|
| Budget | 10% | 2% |
| A hedge against a [slow server](../docs/design/server-load.md#slow-servers) | Is free | Uses the budget |
| A hedge without budget | Is sent after 7 delays | The same for a window or a lagging server, and otherwise after 1 s |
| A server sheds a fetch | Others are asked | Others are asked within the budget. Otherwise the client gets `SlowDown` |

For 20 ms after such a `SlowDown`, the proxy refuses the reads that would begin with ten fetches. It never refuses a cached read for this reason.

Congestion tends to return, so the proxy treats the disks as **under pressure** for 30 s after fetches have shown it. The reserve is then 64 disk reads.
A server must also have been slow for 50 ms, or its disk for 250 ms, before hedges against it are free and its whole copies are avoided.

### Writes and whole copies on slow servers

A write [hands off](../docs/design/writes.md#landing) the fragment of a server whose last change was late. If more than four are, or if the upload exceeds 128 KiB, it does so only for those whose mean latency is late too.

While the cluster is congested, a read still takes a whole copy from a slow disk, because the alternative is to read ten disks.
