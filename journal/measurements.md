# Defaults of the dev cluster, and open questions

## Problem

The proxies use more CPU than the storage servers but get only half of the cores, and fsyncs are expensive. Would more
proxy threads or rarer commits help? `tiles` at `6c13f6b`, three interleaved 5 s runs of each option:

| Option | Saturation, thousand/s | GET p99 at 56,000/s, ms | CPU-µs at 56,000/s |
|---|---|---|---|
| Proxy `GOMAXPROCS=8` (kept) | 85, 95, 99 | 9.8, 7.9, 48.9 | 324, 310, 300 |
| 10 | 102, 99, 83 | 27.0, 7.1, 7.0 | 325, 320, 323 |
| 14 | 97, 92, 95 | 6.2, 6.6, 6.5 | 338, 331, 333 |
| `--commit-interval=3ms` | 74, 101, 91 | 7.0, 8.3, 5.8 | 300, 289, 284 |

Saturation does not separate them. 14 threads had the steadiest p99 but cost 7% more CPU, and the host's other tenants
disturbed several runs. A 3 ms interval saves 7% of CPU but would delay writes at low load. No default changed.

The counts were compared again later, and changed: [proxy-hot-path.md](proxy-hot-path.md).

## Open questions

- Overload has two outcomes at the same settings: 95% of the capacity with 2,000 requests in flight, or 60% with 4,000.
  In the second the proxies take 215 CPU-µs per answer instead of 152. Neither was profiled. With 4,096 connections a
  collection took 224 ms once, and the proxies are then at their memory limit, so that is the first guess.
- One of two 60 s runs of `cold` had a GET p99 of 27 ms on a quiet host. Compactions that coincide on several servers are a guess.
