# What the disks write under load

## Problem

On `tiles`, the throughput fell from about 100,000 to between 51,000 and 65,000 operations/s for some seconds, 6 to 10 s into a run, while processors were idle. The suspects were compaction,
the zeros that extend a segment, the rule that spaces slow syncs, and the disk itself. Nobody had run main for minutes, or with 3 million keys.

## The dips

A script printed the counters of the device and of one server every second, on 32 virtual cores with one virtual disk. The host withheld up to half of the processor time during these runs, so they give counts and no timing.

| Suspect | Observation |
|---|---|
| Compaction | It copied 1 to 4 MB/s beside a log of 35 MB/s. A build without it still had a dip, with 44 to 52% of the processors idle and no time withheld. |
| Zeros, padding and the state log | The device wrote up to a fifth more than 14 times the log of that server, compaction included. Groups of 350 KB get no zeros. |
| The rule for slow syncs | It allows 83 groups a second or more, and the dips had 35 to 62. |
| The disk | In a dip its throughput halves. The load of 3 million new keys, which has no garbage at all, had the same dips. |

What remains is the virtual disk while files grow. Fourteen plain writers of 160 KiB with `fdatasync` got these figures on such a machine:

| Writes | MB/s | CPU-µs per sync |
|---|---|---|
| Appended through the page cache | 950 | 710 |
| Appended with `O_DIRECT` | 1,100 | 179 |
| Overwriting through the page cache | 1,950 | 110 |

`tiles` writes about 7 KB per operation, so 100,000 operations/s take three quarters of the first row. A file is recycled only once it has been compacted and its last retired fragment has had its 6 s of grace.
A server stopped growing after about 20 s, at 600 to 650 MB. A run of 15 s therefore measures only the growth. Why the host stalls at times was not found, since it cannot be observed from inside.

## Options

| Option | Result |
|---|---|
| No whole copy for a key that was overwritten seconds ago | Without any copies, the logs took 1.1 KB per change instead of 1.65, at the same throughput and CPU time. Rejected: each proxy that reads such a version then sends ten fetches instead of one. With two proxies that is even, and with the 32 of a real cluster it is a loss on the most popular tiles. |
| Compacting nearly empty segments earlier | Not built. By arithmetic it ends the growth a fifth sooner, and copies twice as much. |
| Writing segments ahead | Not built. It doubles the bytes in the one phase in which they are scarce. |
| `O_DIRECT` | Not built. Every read of a recent fragment would then reach the disk. |

The code of the log was left as it is. A benchmark of `tiles` needs a warm-up of 20 s to show the steady state.

## The steady state

`atlas` with 3 million keys loaded in 142 s through S3, and then ran for 45 s. A server's resident memory was 546 to 572 MB, against a target of 633.

`BenchmarkAtlasMessages` gave one server the messages of the peak for 300 s. Its files grew from 3.6 to 5.1 GB in 150 s, and then stayed between 5.0 and 5.2. It wrote 37 MB/s, and its memory peaked at 530 MiB.
In the last minutes, the compaction of segments took 5 to 6% of its CPU time, and checkpoints with the compaction of the state log 6%. Both already prefetch their lookups, so they were left alone.

The kernel's `write_bytes` of that process was 3.3 times the bytes that it passed to `write`. The counters of the device show no such factor, which supports the guess of [segment-log.md](segment-log.md) that the kernel counts whole folios.
