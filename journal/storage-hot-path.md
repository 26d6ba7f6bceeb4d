# CPU per message in the storage server

## Problem

At the `tiles` peak each of 14 servers gets 120,000 messages a second: 44,000 reads, 12,000 lands, 32,000 commits and
32,000 confirms. They cost over 10 µs each, about 175 CPU-µs per client operation, of a budget of 200 for the whole
cluster. The goal was 6 µs.

The profile was flat. On this VM a cache miss takes 250 to 680 ns, a cache line from another core 400 ns and a thread
wake-up about 40 µs, and those were the cost: the instructions of a message take a fraction of its time.

## Method

`go test ./internal/storage -run '^$' -bench PeakMessages -benchtime 3x` starts 4 server processes with real RPC and a
real disk, offers each the peak rate, and reports their CPU time per message. It has no repair service. The runs had
GOMAXPROCS 4 on 8 cores of a 32-vCPU AMD EPYC VM with a load average of 25 to 40 from other work. The versions were run
in turn, three times. Differences below about 0.5 µs are noise, and a quiet machine gives lower figures for all rows.

## Changes, each on top of the previous one

| Change | Commit | µs per message | Gain of the median |
|---|---|---|---|
| Start | cc63f1d | 10.6, 10.4, 10.9 | |
| Open-addressing table; key and two fragments inside the entry | caece4b | 10.7, 10.5, 10.6 | none |
| Prefetch for 32 messages at a time, and ahead of the committer | 17080a0 | 9.4, 9.2, 8.3 | 1.4 |
| A confirm is applied once, and only its bytes are queued | d128824 | 9.3, 8.5, 9.4 | none |
| Retired fragments in a ring, recent changes in arrays | 94e138f | 8.8, 8.7, 9.2 | 0.4 |
| `preadv2` as a raw system call | 9f90b81 | 8.2, 8.2, 8.5 | 0.6 |
| Group commits 6 ms apart at the peak, instead of 1.3 | 32e1d1f | 7.9, 7.2, 7.3 | 0.9 |
| A waiting change keeps a small record; prefetch for writing | cd6e90f | 7.5, 6.3, 7.5 | none |
| Prefetch partition records, and entries of a checkpoint | f513283 | 7.0, 7.2, 7.1 | 0.4 |

- **The table** was expected to gain most of the 9% in map lookups and key comparisons. It gained nothing by itself;
  probably the wait only moved to the entry, which is now larger. Its value is that a slot's address can be computed
  without a lock, which prefetching needs and a Go map does not offer.
- **Prefetching** takes three passes over a batch: slots, entries, and what the entries point to. The entry keeps those
  addresses in atomic integers, so no pass takes a lock or races. The prefetch instructions are now the largest item in
  user space, 8.5% of the profile.
- **Confirms** used to be applied on arrival and again in log order. If no change of the key is queued the two orders
  agree. The profile shows the gain (`applyMutation` from 8.3% to 5.4%, with the next change), but the timings do not
  resolve it. Not logging confirms at all was rejected: after a crash, 5 s of writes would need repair.
- **The raw system call** saves no kernel work. An ordinary one wakes Go's `sysmon` thread, which then polls every 20 µs.
- **The commit interval** is a trade-off: a PUT waits for two commits, and a read that writes back for one. It follows
  the cube of the rate, so that half of the peak has the same 0.7 to 0.8 ms as before.

In a whole cluster, with these changes, huge pages and the proxy of 70af065, the servers took 87 CPU-µs per operation in
one 8 s run. It offered 112,000 operations a second and completed 85,000, so the batches were those of an overload.
With GOMAXPROCS 2 instead of 4 they took 94.

## Removed later

d128824, the prefetching of cd6e90f, and f513283 gained no more than the noise, and were removed in f02844b and 57eaa5e.
Prefetching for a batch and ahead of the committer (17080a0) stays.

A confirm is still applied on arrival, and again in log order. Applying it only in log order was tried with `contended`
at 3,000 operations a second, in three alternating runs of 10 s on a busy machine:

| Commit interval | Confirm applied | Requests per read | GET p99, ms |
|---|---|---|---|
| None | On arrival | 7.15, 7.19, 7.21 | 6.7, 6.9, 5.5 |
| None | In log order | 7.20, 7.18, 7.32 | 8.7, 5.6, 10.9 |
| 12 ms, as at the peak | On arrival | 8.03, 8.07, 7.95 | 32, 28, 22 |
| 12 ms | In log order | 8.10, 8.21, 8.25 | 17, 75, 43 |

The latencies do not resolve it, but at the commit interval of the peak it saves 1% to 4% of the requests in every pair, so it stays.
The other variant is `Submit` without its case for confirms.

## Settings, one run each

After 94e138f, with a load average of 13.

| GOMAXPROCS | Commit interval | Huge pages | µs per message |
|---|---|---|---|
| 4 | 1.3 ms | no | 8.6 |
| 4 | 1.3 ms | yes | 7.9 |
| 4 | 7.7 ms | yes | 7.1 |
| 2 | 7.7 ms | yes | 7.0 |
| 1 | 7.7 ms | yes | 6.1 |
| 1 | 1.3 ms | yes | 6.9 |

With one processor no cache line moves between threads that run at once. It is not the default, because checkpoints,
compaction and garbage collection would then delay reads by whole time slices.

## Keys that are not cached

[cold-keys.md](cold-keys.md) continues this section.

A decoded entry is charged about 2 KB, so the default cache held 100,000 keys, and `cold` has 480,000. In a cluster with
200,000 keys, index lookups were 28% of the servers' CPU, and each also moved its request to a worker goroutine.

Evicted states are now kept in their encoding of about 400 bytes, outside the Go heap (26b54dd). `BenchmarkColdMessages`
draws uniformly from 240,000 keys at the full peak rate. One run each: 24.1 µs per message before, at a quarter of the
offered rate, and 15.3 µs after, at 88% of it. Longer runs gave 20 to 24 µs, because index compaction then takes 22%;
the old design was not run that long. The default cache still holds only half of the keys of `cold`.

A whole cluster with 120,000 keys and no proxy cache completed 33,000 to 34,000 of 50,000 offered operations a second, in
two runs with a load average above 100. The servers took 331 CPU-µs per operation and read the index only for new keys.
Decoding and eviction were 16% of their profile, index flushes and compactions 14%, and fragment reads 11%.

Postponing index compactions until level 0 has 6 sublevels gained nothing (19.7 against 20.2 µs; 22% against 19% of
the profile), and was dropped. Under that load compactions seem to run back to back, and so already merge many checkpoints.

## Large objects

PUTs of 2 MB from 48 clients reached 876 MB/s in one 8 s run, or 1.23 GB/s of fragments on a disk that syncs about
1.3 GB/s. Nothing was changed for them.

## Not tried

| Idea | Share of the profile that it addresses |
|---|---|
| No marker allocation and a short record for a tag update | 3 to 4%; a replay would depend on the marker still being there |
| Pre-written segments | 2.7% at 1.3 ms between commits, about 1% now, and only until segments are recycled |
| Asynchronous `fdatasync`, which would leave `sysmon` asleep | 3% |
| Longer checkpoint intervals | 7%, at the price of a longer replay and catch-up |

## A copied key for each request

A request's key used to alias a pooled buffer, which saved one allocation and would have corrupted any key that was retained. 65cd8c8 still has it.
Three alternating runs of `PeakMessages` (`-benchtime 2x`, tmpfs, 2 threads, a load average of 90 on 32 vCPUs) gave 6.0, 5.2 and 5.5 µs per
message with the alias, and 5.5, 5.9 and 5.4 with a copy. The alias was removed.
