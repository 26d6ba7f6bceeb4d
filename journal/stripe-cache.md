# Caching the chunks of large objects

## Problem

Nothing above 640 KiB was cached or shared. Each GET of a popular 2 MB layer opened 10 streams and pulled 40 windows, and so did
every reader of a GeoTIFF's header, with fewer windows.

## Options

| Question | Options | Choice |
|---|---|---|
| Unit | A stripe's buffer needs no copy, but takes 896 KiB for a header of 16 KiB. A chunk of 64 KiB needs one copy. | Chunks, in the one cache, keyed by version, object checksum and position |
| When to open streams | On a miss during the download, or in the read unless the whole range is cached | In the read. Otherwise it would choose a version without evidence that it is rebuildable. The S3 layer therefore passes the range to `Get`. |
| Slow clients of a cached range | Hold the chunks, or look each one up when it is written | Hold them within the limit on pinned memory, since no stream could replace an evicted one. Without a pin, the read opens streams and copies what is cached. |
| Sharing a fetch | A goroutine for each shared stripe, or waiting for the download that started it | Waiting, for at most one hedge delay, since that download's client may stall |

Only the chosen options were built.

## Results

Four 2 MB objects at 200 GETs/s, on one machine with 8 cores, one run each: 10.0 requests with a key and 10.4 CPU-ms per GET before;
6.0 requests, no window and 3.1 CPU-ms after.

`ecstore bench --workload layers` against `47b30e3`, in alternating runs of 3 s. These compare whole commits, so they include the new fetcher, engine and transport.

| Quiet 32-core machine, 64 clients, GB/s | `47b30e3` | `aec8d74` |
|---|---|---|
| Default mix and cache | 3.48, 3.77, 3.79 | 3.81, 3.92, 3.28 |
| Whole objects, cache off | 6.99, 6.98, 6.52 | 6.93, 6.45, 5.52 |
| Ranges, cache off | 3.20, 3.15, 3.08 | 3.13, 2.76, 2.24 |
| CPU-seconds that the host withheld | 8, 16, 19 | 7, 28, 70 |

Only the first pair is comparable. Even there an uncached range costs 5% more CPU, for a reason that was not found.

| Busy 32-core machine, 32 clients, default cache, CPU-ms per GET | `47b30e3` | `9614c0e` |
|---|---|---|
| Whole objects | 5.8, 5.7, 5.6 | 2.0, 2.0, 2.4 |
| Ranges, while the cache fills | 2.0, 2.1, 1.8 | 1.7, 1.6, 1.5 |

Removing the chunks of a superseded version at once was tried and not committed. The default mix took 5.0 and 5.1 CPU-ms per operation with it, and
5.1 to 5.3 without, which is within the noise.
