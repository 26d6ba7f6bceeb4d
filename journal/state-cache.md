# A small ring of decoded states, and the tail of the state log in memory

## Problem

The 14 servers took about 140 CPU-µs per operation on `tiles` and more with many keys, against a roofline of about 40. [The profile](server-profile.md) was flat. A changed key stayed
decoded until its checkpoint, in five heap objects that were charged 2.5 KB. The cache therefore held 32,000 changed keys, and nearly every change read its state with a system call.
A `storage-host` needed half a second or more to mark those objects.

## Options

| Design | Outcome |
|---|---|
| Fixed slots that hold each state encoded | Not built. Each of the three messages of a change would decode and encode the state, and every user of an entry would have to change. |
| A second hash table of encoded states, published at each checkpoint | Not built. A lookup would miss the processor's cache in two tables, and a change in three. |
| **A ring of decoded entries, evicted into the state log itself** | Built in 8b8729f7. |

Eviction appends a record to the **tail**, the part of the state log that is in memory, and changes the key table at once. A checkpoint writes the new part of the tail, and keeps it as a cache. The disk format is unchanged.
This removed the copy-on-write of checkpoints, the publishing of their tables, and the 64 shards. A snapshot already waited for the next checkpoint, so it may reflect records that are not yet committed.

The price is one mutex for all requests. Spinning on it takes 1 to 2% of a server. It is released during the read of a file, and eviction skips a key whose table is being scanned.

Decoded entries still contain pointers, so the ring is kept small: it grows only while one revolution takes less than 100 ms, up to 8,500 entries by default.

## Result

These are three alternating runs of `atlas` with 1,024 clients on 32 idle cores, each with 4 s of load after the preload. The host withheld processor time during the first run of each row.

| Build | Keys | Operations/s | CPU-µs of the servers | Peak memory of a server, MiB |
|---|---|---|---|---|
| f6048459, before | 300,000 | 61,900; 73,100; 73,800 | 193; 163; 161 | 446 to 459 |
| 8b8729f7, the ring and the tail by themselves | 300,000 | 67,600; 74,200; 74,300 | 171; 156; 155 | 446 to 454 |
| 28edcb81 and the other changes of its time | 200,000 | 104,600; 107,300; 107,900 | 93; 91; 90 | 279 to 292 |

The ring by itself saves only 4%, because reservations and the decoding of markers still allocated in that build. The last row also has two rounds instead of three, batches in the transport, and
[the shorter commit interval](commit-interval.md#an-interval-that-follows-the-processors). **The goal of 45 CPU-µs is missed by a factor of two.**

| Further change | Gain by itself |
|---|---|
| The requests of a batch share one clock reading, one admission lock and one exchange, and a commit is decoded without an allocation (c5cb5b84) | Not timed. In profiles, clocks fell from 2.4% of a server to 1%. What a change still allocates is the reservation of a tag update. |
| A hot key's uncommitted record is rewritten in place (7ad07f8b) | In a test with 30 changes per key, the state log takes less than 4 records per key instead of 30. It costs 0.4% of a server on `atlas`, for a cache miss. |
| Zeros extend a segment only while the mean group is below 16 KiB (40f32718) | The servers wrote 3.2 KB per operation instead of 5.1 on `atlas`, and 7.0 instead of 12.6 on `tiles`, while their logs grew. 3a10063 also wrote 5.1 and 12.6. These are single runs on 4 cores. A sync that grows its file costs about 50 CPU-µs more. |
| The ring follows the rate of changes, and new keys wait for the index in an array of bytes | A host with 14 disks on 4 busy cores marked its heap in 160 to 180 ms instead of 280 to 350, during a preload. Before the ring, that took 840 to 1,010 ms. With idle cores it now takes 22 to 32 ms. |
| A checkpoint syncs every 2 MiB | Not timed. It bounds the writeback behind which a group commit can wait. |

One server with 3 million keys, at its peak rate of messages for 80 s, reached 519 MiB. Its target is 604.

## What remains

A message still costs 4.7 µs on a saturated server of a busy Intel Xeon, on which one SipHash of a key takes about 50 ns. At the peak rate it costs 6.0 µs, and at half of that 8.7 µs.
So about 45% of the time at the peak depends on the number of wake-ups, and not of messages. On 32 cores, the 14 servers used 7.7 cores at 20,000 operations/s and 10.4 at 90,000.

| Part of a server with 3 million keys | Share |
|---|---|
| Decoding a state into the ring, and evicting another | 10% |
| Reading a state, mostly from the page cache | 10% |
| Applying groups, with their replies | 11% |
| Writing and syncing the log | 8% |
| Sockets | 9% |
| The scheduler | 6% |
| Hashing and prefetching for a batch | 6% |
| Compaction of segments | 5% |
| Decoding requests; tag reservations | 3% each |

No function has more than 3% of its own.

## What did not help

Two processes of one build differed by up to 7% in these side-by-side runs of `BenchmarkAtlasMessages`, so smaller effects are unresolved.

| Attempt | Result |
|---|---|
| Profile-guided optimization | No gain in three runs. The guess had been that many small functions make the cost. |
| `MADV_COLLAPSE` on the code of the program (88be9128) | The ratios of five pairs of runs were 0.97 to 1.02. The kernel of the 32-core machine maps that code with huge pages by itself. |
| A ring of an eighth of the size, or no prefetching in one of its three places | 1 to 7% slower |
| One processor for each server | 13 to 14% less CPU time, and a lag p99 that was 35 to 40% higher. Every read that waits for the disk would also stop the server until the runtime's monitor notices. |

**Asynchronous syncs were not built.** In a C program, writing and syncing 12 to 80 KiB took 130 to 170 CPU-µs when appending, 90 to 135 when overwriting, and 80 to 100 with `O_DIRECT`, which would lose the page cache. Each included one sleep, and
needed 2.4 to 3 context switches. io_uring runs an `fdatasync` on a kernel thread, which has the same switches. Raising the syncs of a server from 354 to 901 a second cost only 4 of 170 CPU-µs, so little is left to gain there.

**Raw reads of cached pages were not built.** The monitor thread, which they would have left asleep, now has a timer slack, and a raw read that blocks stops the whole process at the next collection.

**One log for all disks of a host was not built.** Writing and syncing took 8% of a host with 14 disks, which bounds the gain. Such a log needs a device of its own. Every fragment would then be written twice, and the loss of that device would
lose the latest changes of all its disks at once.
