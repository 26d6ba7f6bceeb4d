# The Go heap of proxies and storage servers

## Problem

GET p99 at half load was 70 to 160 ms while the median was 4 ms. A timeline at 100 ms resolution showed
separate spikes, with three causes.

## Collections stop a proxy

`gctrace` showed marks of 30 to 55 ms every 5 s, during which the heap did not grow at all
(`1284->1284->537 MB`), with 100 to 200 ms of CPU in assists: every request that allocated was marking.

**Wrong guess: the trigger was too near the goal.** Commit 9c0eeec turned the runtime's trigger off and
called `runtime.GC` a third of the way below the goal. The assists stayed (107 ms in one cycle), and
with one design in each proxy, 2.3% of GETs took over 20 ms against 1.4% without it. The runtime makes
a goroutine in debt scan at least 64 KiB, and with 2,000 connections nearly every request is a different
goroutine in debt, whatever the distance to the goal. The number of collections is what can change.

**Recycling cached bytes.** Each overwrite of a cached tile left about 22 KB of garbage in each proxy,
most of its 130 MB/s at 56,000 operations/s. The cache now counts references (`buffer.Shared`) and
returns the bytes to the pool. A forgotten release only leaves them to the collector. Collections went
from every 6 s to every 22 s at about the same load.

**Fewer still.** At 112,000 operations/s each collection still lifted one second's p99 from 15 ms to 40 or 70, and there
were three or four a minute. Garbage is now about a quarter of what it was ([proxy-hot-path.md](proxy-hot-path.md)), and the
heap may grow by 400% instead of 200%, within the same memory limit. The latter was not timed by itself.

## All servers checkpointed at once

The next timeline had spikes of 40 to 160 ms every 5.2 s: the checkpoint interval, in phase on all 14
servers because one write had started every timer. Hedging cannot avoid a pause that all servers share.
A busy store now checkpoints after a random 85 to 256 MiB of log, and yields between chunks. The
periodic spikes are gone; on a machine with other work, the median of the per-100-ms p99 went from 14.8
to 12.0 ms.

## Page faults

On this virtual machine a first touch costs 2.5 µs per 4 KiB page, and about 6 ms per huge page, since
the host backs memory lazily. A new cluster therefore stalls until its heaps and the page cache have
grown, about 10 s under load. Touching the whole budget at start-up would hide that, but would make
every test cluster take 10 GB, so benchmarks warm up instead.

## Huge pages

Go does not ask for them, and most kernels grant them only on request. `heap.Configure` allocates the
budget once, marks it with `madvise` and frees it; the runtime then reuses those addresses first. With
one proxy of each kind: 131 against 141 CPU-µs per operation. The first version allocated one slice,
which the runtime cleared in full because its first page had been used, so that every process started
at its memory limit. Blocks of 16 MiB avoid that.

Storage servers with a cache below 64 MiB keep the defaults, so that 1,000 of them fit one machine.

## A cache of small tiles

With tiles of 2 KiB, the default cache has about 270,000 entries, and GET p99 on `atlas` was 40 to 100 ms at a median of 3 ms. A collection
marked for 60 to 130 ms with 200 to 480 ms of assists: an entry of the otter cache was ten objects, linked in lists.

`go test ./internal/proxy -run - -bench FullCache -benchtime 5000000x` with `GODEBUG=gctrace=1`, three runs on a busy machine:

| Cache | CPU of marking | Hits | Per read |
|---|---|---|---|
| otter (W-TinyLFU) | 495 to 570 ms | 65.4% | 2.5 µs |
| Arrays and SIEVE, three objects per entry (`1849b1e`) | 270 to 300 ms | 66.2% | 2.7 µs |
| The same with keys, metadata and bodies of up to 16 KiB in chains of 512-byte blocks (`aec8d74`) | 11 to 16 ms | 65.6% | 3.0 µs |

**Wrong guess: objects without pointers are nearly free to mark.** Three of them per entry still cost more than half. Only pages that hold many entries help,
at the price of a copy at each hit. Larger bodies are still shared with their readers.

On 32 cores, with 500,000 keys at 80,000 operations/s for 22 s, GET p99 went from 28 and 52 ms to 10 and 21 ms at the same CPU per operation. In a third pair,
other tenants of the host took the processors, and both had a p99 of 3 s. Marks now take 16 to 23 ms. They come more often, because a hit allocates
a copy of its marker, and the peak resident size rose from 1,445 to 1,512 MiB. The cache was only just full when these runs ended.
