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

Current figures are in `docs/performance.md`.
