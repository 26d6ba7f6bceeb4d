# Blocks, and the path of a large object

## Problem

Each 64 KiB of an object went to the next fragment. On emulated hard disks a range of 400 KiB took 9 seeks, a GET of 2 MB 39, and a download of 256 MiB 2,670.
A PUT copied each byte 11 times, and both ends of every connection computed the CRC32C of the same bytes twice.

## The layout (fcb03805)

A block of 16 stripes gives each data fragment a run of 1 MiB. Chunks, parity and fragment sizes are unchanged, so repair and scrub decode as before.

| Question | Options | Choice |
|---|---|---|
| Where is the flag? | A field of the marker needs three codecs and the proxy's cache, and one that drops it returns wrong bytes with valid checksums. | Bit 31 of the part number. No codec changes, and every chunk's checksum covers it, so the wrong layout verifies nothing. |
| When is it fixed for parts? | For each part, or at the upload's creation | At the creation. A part that is sent again between two attempts to complete would otherwise give one version two layouts. |
| How long is a block? | 8 stripes would take 1.8 seeks for the range and limit a download to 0.49 GB/s (arithmetic). | 16 |
| How long is a piece? | A whole block needs 12 s on a link of 10 Mbit/s. | What the send windows have just delivered, from 4 to 16 stripes |
| Where does the block wait? | 14 MiB for each upload would admit 12 uploads. | In spare memory, or else in the spool, with only the piece in memory. The budgets are unchanged. |

The first version let a rewinding upload keep its block while it waited for the memory of its own download. A test with a small budget found that deadlock.
A block now takes memory only if half of the budget stays free, or is pinned.

**Degraded reads.** Decoding run by run would move 1.9 times the bytes with one server down, and 4.6 times with four. A download therefore fetches the rest of the block at once
if a run is missing and memory is spare. Under memory pressure it does pay those factors.

**Hedges.** The hedge of a run costs ten windows, and the rules for chunks made too many:

- When a load began, the median was still that of an idle disk, all disks were marked as slow, and every GET of 2 MB asked all 14: 15.1 seeks and 104 GETs a second. More than four late or slow sources now cause no hedge.
- 3% of the ranges hedged or avoided a marked disk, which gave 1.7 to 1.9 seeks and 540 to 600 ranges a second. With ten more median latencies of delay, they took 1.4 to 1.5 and reached 631 to 676.

These two comparisons are from a busy machine, on which the emulated disks still set the pace.

## Copies and checksums

The shares are from profiles of four busy cores.

| Change | Gain by itself |
|---|---|
| The body is read into its chunks, MD5 reads them in place, and a frame refers to its run (c1742221) | With the next row, the proxy's time for a PUT of 64 MiB fell from 311 to 235 ms. MD5 is then 65% of it. |
| The checksum of a frame follows from those of its chunks, by linearity (c1742221) | 6.5% of the proxy's time for a PUT; 5% of its time and 4% of the servers' for a GET of 2 MB |
| The log writes a long record from its own buffer, and takes the checksum from the source (32a264d0) | The servers' time for that PUT fell from 200 to 170 ms. |
| The proxy keeps the buffer of a frame instead of copying the run (d73903fb, reverted) | None. The cost is the first touch of cold memory, which moved to the socket read. |
| A read-ahead of 2 MiB, so that the bytes stay in the cache | None |

The guess was that a sixteenth of the messages would raise a long download to 0.8 GB per CPU-second. It gained about a tenth, because the time is in the kernel's copies.

## Measurements

Each cluster has 14 servers, one proxy without a cache and the load generator on four cores of an idle AMD EPYC, on tmpfs; three or four such clusters ran side by side. Cells are GB per
CPU-second of the cluster: the median and range of three alternating runs of 2 to 5 s. The candidate also has the other changes since ba600c4.

| Load | ba600c4 | Now | MinIO 2025-01 |
|---|---|---|---|
| GET 256 KiB | 0.28 (0.25-0.31) | 0.42 (0.37-0.49) | 0.023 (0.017-0.024) |
| GET 2 MB | 0.39 (0.32-0.41) | 0.39 (0.39-0.43) | 0.11 (0.11-0.11) |
| Range of 256 KiB | 0.20 (0.18-0.22) | 0.21 (0.20-0.22) | 0.018 (0.018-0.019) |
| GET 256 MiB | 0.51 (0.44-0.61) | 0.58 (0.51-0.61) | 0.51 (0.48-0.56) |
| The same, one client | 0.34 (0.29-0.40) | 0.54 (0.51-0.57) | |
| PUT 256 KiB | 0.069 (0.042-0.078) | 0.074 (0.066-0.075) | 0.011 (0.009-0.011) |
| PUT 2 MB | 0.14 (0.07-0.15) | 0.16 (0.15-0.16) | 0.058 (0.048-0.060) |
| PUT 256 MiB | 0.19 (0.13-0.22) | 0.22 (0.14-0.24) | 0.15 (0.10-0.15) |
| PUT 8 MiB, one client | 0.135 (0.070-0.145) | 0.20 (0.20-0.21) | |

Only the GET of 256 KiB and the loads with one client are outside the old range. One client downloads at 1.54 GB/s instead of 1.01, and uploads 8 MiB at 0.46 instead of 0.35.

The target was twice MinIO, or 80% of the roofline. It is met up to 2 MB, and **missed at 256 MiB**. A program that only reads a file, computes one CRC32C on each side and passes the bytes through two
sockets reached 0.74 to 0.84 in the same runs with buffers of 256 KiB. The GET has 77% of that median, although the summed microbenchmarks had promised 1.5. The PUT has 63% of its summed roofline of 0.35.
What remains is MD5 in several lanes, the server's copy of a piece out of its frame, and `sendfile`, which TLS rules out.

On 14 emulated hard disks with a flash tier, in the same runs:

| Load | Target | Three runs | Seeks |
|---|---|---|---|
| GETs of 2 MB a second | 130 | 147 to 150 | 10.0 |
| PUTs of 2 MB a second, for 8 s after 6 s of warm-up | 150 | 231 to 235 | 1.7 |
| Ranges of 400 KiB of four objects a second | 650 | 663 to 732 | 1.4 to 1.5 |
| One download of 256 MiB, GB/s | 0.45 | 0.62 to 0.63 | 170 to 192 |
| GETs of 400 KiB a second | | 1,031 to 1,051 | 1.0 |

The PUT run is too short for the compaction of the hard disks to reach its steady state.

## Whole copies up to 640 KiB

A build with the old limit of 128 KiB read objects of 256 KiB at 0.28 (0.27-0.33) instead of 0.42, and wrote them at 0.078 (0.071-0.089) instead of 0.074. On hard disks the copy saves nine of ten seeks.
The price is 2.3 times the size instead of 1.4, within the existing limits on the space of copies. A proxy with slow links sends no long copy, because one server would get ten times its share.

## Later changes

These are CPU times from alternating runs on four cores of a busy Intel Xeon.

| Change | Gain by itself |
|---|---|
| With TLS, 128 KiB are encrypted at a time and sent at once. A whole frame used to go into a buffer that doubled six times. | The servers take 383 and 385 ms for a GET of 256 MiB, instead of 446 twice. |
| A fragment of one record is opened without a worker. | The servers take 571 to 686 µs for a range of 256 KiB, instead of 782 to 933, and up to 9% less for a GET of 2 MB. |
| MD5 in 16 lanes with `minio/md5-simd` (not kept) | It hashes 1.9 GB per CPU-second for 16 uploads, against 0.7. But one goroutine serves all lanes: four uploads gain nothing and take twice as long, and a single one costs 70% more. |

Windows of 320 KiB with a read-ahead of 640 KiB, which should stay in the cache, cost 6 to 9% more.

Five clusters then ran side by side on four cores each of an AMD EPYC, on tmpfs, for 2.5 s per load. Cells are MB per CPU-second in three runs. All shared the memory bandwidth, so they are lower than above. A run has only about ten transfers of 256 MiB.

| Load | ba600c4 | Now | ba600c4, TLS | Now, TLS | MinIO 2025-01 |
|---|---|---|---|---|---|
| Range of 256 KiB | 108, 117, 125 | 144, 166, 168 | 79, 93, 88 | 114, 125, 129 | 8, 11, 12 |
| GET 2 MB | 268, 278, 299 | 290, 295, 302 | 201, 194, 213 | 229, 228, 213 | 52, 59, 59 |
| PUT 2 MB | 114, 100, 112 | 91, 124, 130 | 77, 96, 84 | 100, 100, 118 | 23, 37, 32 |
| GET 256 MiB | 263, 294, 309 | 268, 346, 336 | 146, 210, 193 | 208, 249, 240 | 379, 376, 344 |
| PUT 256 MiB | 87, 164, 151 | 84, 140, 179 | 101, 131, 127 | 78, 125, 122 | 151, 137, 150 |

At 256 MiB the target is still missed: the medians are 0.9 times MinIO's. A GET of 256 MiB spends 61% of its time in the kernel's four copies, 17% in three checksums and 11% in the proxy's one copy. Twice MinIO's figure would need `sendfile`, which only a cluster on loopback could use, because every other one has TLS.

## Not built

A GET of 2 MB now takes 10 opens, 10 windows and 10 one-way closes, instead of 40 windows. The reply to an open could carry the first window, but the proxy would have to reserve memory
before it knows the size. A range still opens ten streams, which is what lets it survive an overwrite together with the loss of a server.
