# Shedding load

## Problem

The first limit was 8,192 operations in progress per proxy. Under overload it bounded memory, but the
admitted requests waited hundreds of milliseconds and nothing was refused until then.

## Options

| Option | Verdict |
|---|---|
| A low fixed limit | A 30 ms collection at 40,000 reads/s per proxy leaves 1,200 waiting, so it refuses below capacity |
| Adapt the limit to the backend latency | Needs a target latency, which differs tenfold between page cache and spinning disks. At its floor it is the fixed limit again. Not built |
| Two limits (chosen) | 8,192 for a burst; 128 per processor once the backlog has lasted a second, until it falls to a quarter |

## Measurements

With the generator on the cluster's cores, offering 200,000 operations/s gave 63,900 answers/s against
94,000 at saturation. Most of that loss is not the cluster's: a refused request still costs the generator
45 to 90 CPU-µs, and 100,000 of them a second take a quarter of the machine. With the cluster on 14 cores
and the generator on 10 others, 70,000/s offered gave 43,400 answers/s against 39,800 in a closed loop,
and a 503 took 21 ms at the median and 104 ms at p99. That time is the proxy's run queue, which a
request passes before any code of ours can refuse it. Building the error document is 10% of the
overloaded proxy's CPU.

## Shedding that keeps up with the offered load

Those runs flattered the design. The generator's 8,192 connections were all busy, so it sent seconds late and the cluster
saw a closed loop: it kept its throughput because it hardly shed. Each row is one 6 or 7 s run, with the generator on cores
of its own, offering about 1.8 times the closed-loop throughput. The first two rows had 24 cluster cores, the others 16.

| Change, on top of the previous row | Answers/s, of the closed loop's | Generator late at the median | A 503 at the median |
|---|---|---|---|
| A third of the limit while shedding; a constant error document | 69,500 of 104,900 | 1,589 ms | 1.4 ms |
| No burst allowance within 5 s of shedding | 59,400 of 100,600 | 42 ms | 9.2 ms |
| The same code on 16 cores | 44,000 of 55,200 | 393 ms | 12.7 ms |
| Sweeps half of the reply latency apart while shedding | 45,500 of 51,900 | 0.3 ms | 4.9 ms |
| (With the whole limit instead of a third: not kept) | 43,200; its closed loop was disturbed | 864 ms | 11.7 ms |
| A quarter of the minimum rate for writes, two runs | 46,900 of 54,500; 50,800 of 58,900 | 0.3 ms | 1.8, 1.4 ms |

- Reads and writes took turns: while reads were shed, writes used their burst allowance and occupied the clients'
  connections, which ended the shedding of reads.
- With fewer admitted operations the batches shrank, so the storage servers used the same CPU for half the work.
- The minimum rate alone admitted more writes than a proxy's share of the capacity, and a write costs about four reads.
- A 503 still costs a proxy about 45 CPU-µs, most of it in the kernel. On one machine that comes out of the throughput.

Current figures are in `docs/performance.md`.
