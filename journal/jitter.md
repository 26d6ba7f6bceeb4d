# Reads on a network with jitter

## Problem

On separate virtual machines, GET p99 was 2 to 2.8 times that of empty processes. Those take the first 5 of 7 replies, which halves their p99 or better
(3.7 ms against 10 for 5 of 5, at 4,000 operations/s). ecstore asked exactly 5 servers for an uncached tile, and gave up the sixth vote of a cached one as soon as
hedges raised the mean to 6 requests. Its hedge budget, made for slow disks, also ran out although no disk was read.

## Options

15 hosts with one core and 10 disks each. Five proxies with one variant each ran side by side on an 8-core machine, each with 700 operations/s of `atlas` on 60,000 keys
for 25 s. Rows compare only within a block.

| Variant | GET p99 of three runs, ms | Requests per read |
|---|---|---|
| Before | 30, 27, 30 | 5.8 |
| 2 spare votes if cached | 30, 23, 29 | 6.4 |
| 2 spare votes always | 24, 21, 23 | 7.2 |
| 2 if cached; hedges at twice the median, without a budget | 17, 16, 18 | 7.6 |
| | | |
| Before | 25, 39, 51 | 5.7 to 6.4 |
| No budget | 25, 25, 26 | 6.4 to 7.0 |
| No budget; three times the median | 22, 21, 21 | 6.9 to 7.6 |
| No budget; twice the median | 18, 17, 18 | 7.6 to 8.5 |
| | | |
| Before | 27, 29, 38 | 6.0 |
| Earlier and cheaper hedges while votes are as late as fetches | 22, 23, 21 | 7.5 to 8.4 |
| That, with three times the budget | 21, 23, 19 | 7.6 to 8.5 |
| With twice the budget and a spare vote | 20, 21, 19 | 6.8 to 7.4 |

Without a budget, a hedge of ten disk reads makes [saturated disks collapse](hedge-budget.md), so the proxy has to tell the two causes apart. Votes do that, because they
cross the same network and read no disk. The size of the budget mattered little, probably because hedges against marked servers are free. A first version was also off for 30 s after
any rise of the fetches' median. One run of it had 40 ms, so that condition was removed.

Chosen: the detector, 2 spare votes if cached, and 1 otherwise. At twice the load, a second one for uncached tiles gave 31, 73 and 76 ms against 30, 88 and 73, and can cost a disk read.

## Result

Proxies side by side share the cost of each other's requests. So all four proxies then alternated between the two builds, for 15 s each. The figures are those of the median proxy.

| Operations/s | GET p99 before, ms | After | GET median before | After |
|---|---|---|---|---|
| 4,000 | 28, 32, 26, 21 | 19, 19, 18, 18 | 5.8 to 6.6 | 5.1 to 5.2 |
| 8,000 | 30, 34, 35 | 22, 24, 23 | 8.4 to 10.9 | 6.5 to 7.0 |

Reads take 7.1 to 8.1 requests instead of 5.8 to 6.7. Write latency is unchanged. 20,000 simulator seeds pass with two spare votes in every read.

## One machine

A saturated `dev` cluster on 8 cores looks like jitter too. At 20,000 operations/s, reads then took 6.6 and 6.9 requests instead of 6.0, and an operation 275 and 268 CPU-µs instead of 262 to 266.
GET p99 was 32 and 75 ms against 39 to 72. So replies over loopback do not count.

## Detailed rules

### Thresholds and effects of jitter

Votes come from memory, so late votes show a noisy network or busy processors, and not busy disks. The proxy assumes such **jitter** if the servers are on other machines,
the median vote takes at least 2 ms, over 1% of the votes take twice that, and fetches are not late much more often. Unless it is overloaded, it then sends about a third more requests to lower the latency:

- A read asks 8 servers for its 5 votes, or 6 if the tile is not cached. That continues for up to 2 s after the jitter.
- The hedge delay falls as low as twice the median, while less than half of the budget is used.
- A fetch costs the budget a quarter as much, and late fetches do not count as congestion.
