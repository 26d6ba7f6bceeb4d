# Where a storage server's time goes with reservations

## Problem

With 400,000 keys and 1,024 clients on 32 cores, ba600c4 answered 46,100 to 52,900 operations/s, and ebf5e02 answered 78,600 and 86,800. On `tiles`, ba600c4
seemed to have lost nothing. The suspects were the allocations of the reservation round, reads of the state log, dirty memory and checkpoints.

A message costs a server 5.4 µs, and 2 µs in a model server with flat states and without the protocol's rules. That distance remains.

## The loss is not specific to many keys

The figure for `tiles` had compared ba600c4 with d18d176, and not with ebf5e02. We therefore alternated the two releases on three loads, with one generator.
The cluster and 1,024 clients shared 6 cores of a busy Intel Xeon, and a run had 5 s of warm-up and 10 s of load.

| Load | Build | Operations/s | Servers, CPU-µs | Generator, CPU-µs | Servers / generator |
|---|---|---|---|---|---|
| `tiles` | ebf5e02 | 29,700; 31,600; 31,800 | 79; 79; 77 | 21; 21; 22 | 3.8; 3.8; 3.5 |
| | ba600c4 | 21,000; 25,300; 30,500 | 124; 108; 85 | 28; 26; 22 | 4.4; 4.2; 3.9 |
| `atlas`, 20,000 keys | ebf5e02 | 35,800; 51,300; 41,200 | 65; 43; 58 | 18; 14; 17 | 3.6; 3.1; 3.4 |
| | ba600c4 | 28,500; 32,700; 33,900 | 89; 77; 74 | 21; 19; 19 | 4.2; 4.1; 3.9 |
| `atlas`, 400,000 keys | ebf5e02 | 31,200; 39,200; 40,300 | 91; 73; 70 | 19; 16; 15 | 4.8; 4.6; 4.7 |
| | ba600c4 | 28,300; 23,900; 22,100 | 107; 126; 138 | 21; 24; 26 | 5.1; 5.3; 5.3 |

ba600c4 is slower on every load. The throughput varied too much to compare the sizes of the losses, so the last column uses the unchanged generator as a measure of
the machine's speed. By that measure, the servers of ba600c4 cost 10%, 19% and 12% more, and the step to 400,000 keys costs both releases a third more.
The measure is rough, because a slower cluster also makes the generator more expensive. The comparison has not been repeated on 32 idle cores.

## Profile

This is `perf` on all 14 servers during `atlas` with 400,000 keys, at 24,600 operations/s and 128 CPU-µs of the servers per operation. Allocation is also a part of other rows.

| Part | Share of the servers |
|---|---|
| Reading and decoding a state that is not cached | 11.5%, of which the system call is about half |
| The Go scheduler and `sysmon` | 10% |
| Building and queueing the replies to changes | 8% |
| Applying changes, of which the rules of reservations are 2.6% | 8% |
| Writing and syncing the log | 6% |
| Checkpoints | 5% |
| Prefetching for a batch of requests | 5% |
| Decoding requests | 4% |
| Allocation | 4% |
| SipHash; reading clocks; `sync.Pool` | About 2% each |

No function of the program has more than 3% of its own. The suspects turned out as follows:

- **The allocations of reservations are small.** A server collected its heap twice in 15 s. The two `Consensus` values of a change, one in the reservation and one in the
  reply to the commit, take about 1% of its time. The round is expensive because it is one more message, log record and reply.
- **State reads and checkpoints are the cost of many keys.** A server read 125,000 states for 113,000 changes and 149,000 reads. A cached state is charged about 2.5 KB, so
  a checkpoint is due after about 32,000 changed keys, and evicts them. Most changes thus read, decode, encode and write their state once.
- **A compaction of the index follows a preload.** It took 21% of a profile that began 3 s after the preload and had only 4 s of load, and it was absent from this one, which began after 9 s. Short runs with many keys include it.

The message benchmarks had sent no reservations. They now do, so their cost per message cannot be compared with earlier figures.

## Small changes

| Change | Gain by itself |
|---|---|
| The cache of boot codes is indexed by the boot instead of the slot. Each partition has other servers in its slots, so nearly every holder had missed the cache. | Encoding a state took 254, 249 and 228 ns instead of 835, 844 and 756 with 14 servers. With 600, it took 447, 436 and 363 instead of 891, 865 and 868. These are alternating runs of `BenchmarkAppendKeyState` on a busy machine. The profile bounds the gain at 2% of a server. |
| `Server.Prefetch` takes a long batch in parts, instead of growing its array on the heap. | It removes one allocation per full batch. That was 0.2% of the profile, which is too little to time. |

The message benchmarks hide the first cost, because they give all partitions the same holders. Neither change was timed in a cluster. The first is in the product as 2c222f2a, and the batches of c5cb5b84 made the second unnecessary.

These were not built, because the profile bounds their gain:

| Design | Bound | Drawback |
|---|---|---|
| Reuse evicted entries | About 1% | Prefetching and the end of a checkpoint hold entries without a pin. |
| Index the cache by a cheaper hash than SipHash | About 1% | A miss would need both hashes. |
| Read the clock once for the replies of a group | 0.5% | A commit that changes nothing is answered outside the groups, and would need its own reading. |

## Plan for a flat cache

Removing single costs cannot halve a flat profile. The common cause is the memory that a change touches: an entry has 736 bytes, its marker 320, a reservation 320
and a queued operation 672, and they leave the processor's cache during each sync. [The ring of entries](state-cache.md) was built instead of the following steps.

1. Keep a cached state as its record of the state log, with a decoded header for the state ID, the confirmed ID, the flags and the reservation. A miss then copies
   the record without decoding the marker, and a checkpoint copies it back. This addresses the decoding, the allocation and the checkpoints, which are about 12% together.
2. Store these states in arrays without pointers. At about 500 bytes, and with no reserve for the collector, the same memory holds five times as many keys. That saves state reads,
   and the collector of a `storage-host` no longer scans them.
3. Queue a change as its log record alone, and apply a group from the buffer that was written. This removes the operations, their pools and one copy.

The first step needs `KeyState.Apply` to work without a decoded marker, so it changes the protocol's package and has to pass the simulator.
