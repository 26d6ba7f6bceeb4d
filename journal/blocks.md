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

## Where the time of 256 MiB goes

The runs above had about ten transfers each, directly after the start of the cluster, so they said little. The roofline was also summed from separate microbenchmarks, which gave 1,500 MB per CPU-second for a GET.
`BenchmarkRooflineGet` and `BenchmarkRooflinePut` now make the necessary passes together: eight streams, buffers that stay in the cache, blocking sockets and no protocol. They time each pass on the clock of its thread.

```sh
TMPDIR=/dev/shm taskset -c 0-3 go test ./internal/proxy/transfer -run - -bench Roofline -benchtime 2x
```

The table has CPU-ms per GB of body, on four cores of a busy Intel Xeon and on tmpfs. ecstore had 14 servers, one proxy without a cache and eight clients. Its figures are the CPU time of each role, divided by the stacks of one `perf` profile of 8 s.
The roofline is the mean of the runs before and after it.

| Role | Pass | GET | Its roofline | PUT | Its roofline |
|---|---|---|---|---|---|
| Proxy | Receiving | 184 | 231 | 364 | 279 |
| | Sending | 250 | 239 | 468 | 371 |
| | MD5 | | | 1,331 | 1,559 |
| | CRC64 of the object | 110 | 48 | 93 | 117 |
| | CRC32C of the chunks, and parity | 54 | 81 | 213 | 211 |
| | Copy out of the frame | 159 | | | |
| | Spool | | | 231 | |
| | Scheduler and the rest | 76 | | 143 | |
| Servers | Receiving | 3 | | 353 | 357 |
| | Sending | 295 | 278 | 23 | |
| | Reading or writing the file | 312 | 372 | 316 | 510 |
| | Allocating the file's pages | | | 707 | |
| | CRC32C | 128 | 67 | 273 | 167 |
| | Copy out of the frame | | | 317 | |
| | Scheduler and the rest | 183 | | 466 | |
| Both | Sum | 1,753 | 1,316 | 5,295 | 3,570 |
| | MB per CPU-second | 565 | 760 | 187 | 280 |

Page faults, zeroing in Go and garbage collection take less than 15 ms in any column. The kernel zeroes each page of a socket buffer, which is a third of the sending.

**Twice MinIO is above the roofline.** MinIO's servers are also its proxies, and the passes that remain are the kernel's copies and one checksum at each end. The target is therefore 80% of the roofline.

These variants of the GET were switched within one cluster on four cores of an idle AMD EPYC, in a random order and for 3 s each. Three other loads ran on other cores. None is outside the spread of the unchanged build, so none was kept.

| Variant | MB per CPU-second in three runs |
|---|---|
| Unchanged, twice in each run | 537 and 624, 703 and 737, 566 and 620 |
| The proxy checksums and writes 192 KiB at a time instead of 512 KiB | 625, 586, 601 |
| The server reads and checksums a window in slices of 192 KiB | 537, 687, 485 |
| The server's worker writes the reply itself | 655, 705, 555 |
| The read-ahead stays at 3.75 MiB | 509, 564, 527 |
| The first three together | 584, 514, 496 |

In the same runs, the roofline of a GET was 800, 859 and 798, and MinIO reached 555, 673 and 511. For a PUT with eight clients, ecstore reached 122, 193 and 199, the roofline 296, 280 and 272, and MinIO 111, 103 and 78.

The final runs are of f4fd9d41 on such a machine, whose memory had been written once beforehand. Five loads ran side by side on four cores each. The sizes up to 2 MB had 16 clients for 3 s, and 256 MiB had eight for 4 to 8 s.

| Load | ecstore | MinIO 2025-01 | Roofline | Target, by the medians |
|---|---|---|---|---|
| GET 256 KiB | 372, 434, 460 | 19, 19, 19 | | Met: 23 times MinIO |
| PUT 256 KiB | 66, 60, 61 | 10, 11, 10 | | Met: 6 times |
| GET 2 MB | 429, 378, 412 | 88, 93, 86 | | Met: 4.7 times |
| PUT 2 MB | 166, 175, 174 | 65, 57, 52 | | Met: 3.1 times |
| GET 256 MiB | 588, 527, 549 | 531, 547, 531 | 736, 802, 691 | **Missed**: 75% of the roofline, and equal to MinIO |
| PUT 256 MiB | 226, 220, 210 | 176, 177, 162 | 287, 290, 291 | **Missed**: 76% of the roofline, and 1.25 times MinIO |

The code of these paths is that of the earlier tables, so the differences are those of the method.

**What stands in the way.** No avoidable pass of a GET exceeds a tenth. The largest is the proxy's copy, whose removal (d73903fb) only moved the cache misses to the socket read. The read-ahead that keeps ten disks busy does not fit in the processor's cache.

The proxy's part of a PUT is within 12% of its roofline, and the excess is in the servers:

- 13% of the total allocates the pages of new segments. The roofline overwrites allocated ones, which a server can do only once it recycles files, and never for new objects.
- 6% copies a piece from its frame to its record. Keeping the frame would move the cache misses, as it did in the proxy. It was not tried.
- 3% is the record's checksum, which could be derived from the frame's. That is below the spread of the runs, and would tie the log's checksum to the transport, so it was not built.
- 4% is the spool, because the proxy's memory holds only about six blocks beside its reserve. With four clients the proxy took 2,520 to 2,720 ms on the EPYC, and with eight 2,960 to 3,150.

MD5 in several lanes would save up to a fifth, but only while several uploads hash at once. At 120 PUTs of 2 MB a second, each of six proxies hashes for 6% of the time (arithmetic).

## Not built

A GET of 2 MB now takes 10 opens, 10 windows and 10 one-way closes, instead of 40 windows. The reply to an open could carry the first window, but the proxy would have to reserve memory
before it knows the size. A range still opens ten streams, which is what lets it survive an overwrite together with the loss of a server.

## Detailed rules

### Windows, missing runs and keep-alives of a download

An object from before cluster version 4 has runs of 64 KiB. A download has about 4 MiB in flight, and up to 12 MiB while its servers are slower than its client.

A missing run is decoded from the same stripes of ten other fragments. A download of a whole block needs most of those anyway, and fetches them once if the proxy has memory
to spare. A range inside that run reads ten times its bytes, so it waits ten more median latencies before it hedges, and its window must also be slow compared with the download's others.
If damage leaves fewer than ten intact runs, the download fetches each stripe by itself.

A download also sends a keep-alive to each server every 15 s. Pings and the
[checks of a slow disk](../docs/design/server-load.md#slow-servers) belong to no read, and are not counted either.

### Pieces of an upload

An object above 2.5 MiB lands in **pieces** while it is still arriving, so that the proxy's memory is bounded. A piece is a whole block of up to 10 MiB if the links have just carried that much in half a second, because each run is then contiguous on its disk. Otherwise it is a part of a block, down to 2.5 MiB. The first piece decides the handoffs, and
the later pieces follow it.

The placement can become insufficient, because a server fails, is replaced or keeps delaying the upload. The proxy then reads the bytes so far back from the other servers and lands
them again, up to 18 times. A completion that copies its parts starts again from those parts. If a slow slot recovers while much of the object remains, its handoffs end.
