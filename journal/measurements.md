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

- `cold` misses its GET p99 in some 60 s runs: 25.6 and 26.6 ms against 10.9. Their write p99 was 154 and 179 ms against 27, so
  the disk is a suspect.
- `tiles` with 200,000 keys at 70,000/s has episodes of 3 to 5 s, about 40 s apart, in which the generator falls behind.
  **Wrong guess: index compactions,** which take a processor for a second and can coincide. Pacing them to a quarter of a processor
  (396d21c) gave a GET p99 of 643, 426 and 320 ms against 1,688, 561 and 684, with as many episodes, and was reverted. In a later
  run the mean flush of the virtual disk went from 0.1 to 1 ms while the median write went from 15 to 50-120 ms, and a run
  without that had no episode. At 20,000 writes/s, 100 ms fill the generator's default connections, and GETs then wait for one.
  Why the disk slows down is not known.

## Commits of the current figures

| Figures | Commit |
|---|---|
| `atlas` with 3 million keys | f40f298, before the last changes of admission (1930caf, 6df0257, bc00517) and of TCP's algorithm (dfea24a) |
| The one run in overload with 1 million keys | 31c04a6 |
| The comparison with the first release | 7de25ce; `wide` at b77c821 |
| Peers, d18d176 and the S3 timings | a07ca00 |
| 600 and 1,020 servers | b41316e |
