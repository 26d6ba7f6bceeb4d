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

## Open questions

- All three restarts of 4 servers show a GET p99 of 89 to 107 ms just before the servers become voters. A burst of
  catch-up work is a guess; it has not been profiled.
- `cold` saturates at 50,000/s for 5 s, yet 36,000/s for 60 s has a GET p99 of 75 ms. A 1 GiB storage cache cuts storage
  CPU from 287 to 196 µs per operation.
- `layers` throughput is 2 to 6% below `baseline` at the median, with overlapping ranges.
