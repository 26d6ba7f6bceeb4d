# Listing

## Problem

Keys hash to partitions, so consecutive keys lie on all servers. A page must show every acknowledged
write and delete, cost the write path no message, and cost the same at any bucket size, also with a
delimiter and behind many deleted keys. A missing reply must never look like a missing key.

## Options

Only the last one was built. The others were rejected by argument, and have no measurements.

| Option | Why not |
|---|---|
| A replicated index per bucket, sharded by key range | Every write needs a second quorum commit, atomic with the first. Updating it afterwards hides acknowledged writes. |
| The union of the servers' live keys | A lagging server revives deleted keys, and a commit that reached one server becomes visible. |
| The union, then a metadata read of each key | Correct for present keys, but 5,000 or more requests per page. It still needs a rule for omissions. |
| Servers send tombstones, and the newest state wins | A tombstone stays for an hour, so a page behind a million deletes steps over all of them. |
| **Servers send their first entries; the proxy applies the read quorum to each key** | Chosen. |

## Rules (`protocol.ListRound`)

- A reply covers a range: from the start to the server's `End`. The round ends at the highest bound up to
  which every partition has the quorum of Current. With no such bound it fails, and the client gets 503.
- A server omits a key if it has no marker, or a *confirmed* tombstone. If the omitting servers are a
  quorum by themselves, the key is absent: one of them holds the last acknowledged write or something
  newer, and that can only be a confirmed tombstone.
- An unconfirmed tombstone must be sent. A delete that reached 5 servers and failed would otherwise hide
  a key that later reads return.
- If the servers with an entry are a quorum by themselves, `votes` and `evidence` decide as for a HEAD.
- An omission has no timestamp, so omissions and entries cannot be mixed in one quorum. Such a key, and
  one whose commit is in progress, gets an ordinary metadata read. With 10 voters that scanned the key, one
  of the two groups always has 5.
- Entries omit the tags register. Otherwise 20,000 tag updates a second would leave hot keys undecided.
- With a delimiter, a server sends entries of a common prefix until one is live and confirmed, then seeks
  past the prefix. If that key turns out deleted or undecided, the server counts as not having scanned the
  rest of the prefix, and the round ends there unless others have.
- The store keeps omitted records in a separate table, so the scan does not step over them. It still steps
  over the index's own deletion markers until they are compacted.

Each server is asked for its expected share of the page plus one standard deviation. A round that leaves
the page short is followed by one with four times the share, up to 65,536 entries over all servers. Once
it has a quorum, a round waits as long again for the healthy servers, and not at all for those known to be slow.

A partition with fewer than 5 voters needs the replies of 10 servers, which count only once no more can come. That rule
prefers voters and is not needed for safety, but every round waited 2 s for a silent server. As a read does, a round now
ends after 10 ms if earlier requests have already timed out on all the servers that owe a reply.

## Measurements

Pages of 1,000 entries, from `go test ./internal/proxy/listing -run '^$' -bench Page -benchtime 30x` with
`-nodes`, `-partitions`, `-keys` and `-deleted`. All servers and the proxy run in one process with in-memory
disks, so CPU time is their sum, and includes index compaction and garbage collection after the load. The 32
cores were oversubscribed three to six times by other work, so wall times are not comparable between rows. One run each.

| Servers | Live / deleted keys | Keys | Behind the deleted keys | 1,000 common prefixes |
|---|---|---|---|---|
| 14 | 10,000 / 10,000 | 1 round, 29 CPU-ms, 21 ms | 1 round, 32 CPU-ms, 26 ms | 1 round, 148 CPU-ms, 69 ms |
| 14 | 500,000 / 300,000 | 1 round, 49 and 91 CPU-ms, 15 and 12 ms (two runs) | 1 round, 42 CPU-ms, 11 ms | 1 round, 188 CPU-ms, 25 ms |
| 600 | 100,000 / 10,000 | 1 round, 126 CPU-ms, 81 ms | 1 round, 121 CPU-ms, 102 ms | 8 rounds, 2,850 CPU-ms, 1.8 s |

A page of large common prefixes is the expensive case: almost every server
has a key in every prefix and must seek to prove that it has none in between, so the cost is servers times
prefixes. It does not grow further with the bucket.

**Ten million keys.** 14 servers on 7 virtual machines with 6 cores each, a proxy on another, and `curl` timing
41 pages of 1,000 keys per figure. The keys were written through S3.

| Keys in the bucket | Page | Median, ms | Maximum, ms |
|---|---|---|---|
| 10,000 | The first; two runs | 40, 33 | 107 |
| 10,030,000 | The same page; three runs | 50, 46, 42 | 93 |
| 10,030,000 | At a random key; three runs | 53, 45, 43 | 84 |
| 10,030,000 | The 4 common prefixes of the whole bucket; three runs | 18, 16, 18 | 32 |

The two sizes could not alternate, and the large one was measured about a minute after the load ended.

**Common prefixes at 600 servers.** The first guess was to ask only enough servers for a quorum. That saves at most
14/5 of the seeks and needs a hedging round, and the profile showed another serial cost: the proxy spent 0.4 s a page
popping entries from its heap that only repeated a prefix it had already decided. It now drops those in one pass and
rebuilds the heap. At the same time, a server stopped seeking when its iterator is already past the prefix, and
preallocates its reply; the three changes were not measured separately. With
`-nodes 600 -partitions 4096 -keys 100000 -deleted 0`, alternating on an idle 8-core machine:

| | Before | After |
|---|---|---|
| Page of 1,000 common prefixes, ms | 653, 653, 737 | 304, 278, 397 |
| Its CPU time on the proxy and all servers, ms | 2,948, 2,897, 3,350 | 1,669, 1,539, 2,163 |
| Page of 1,000 keys, ms | 46, 46, 33 | 33, 34, 37 |

So most of the 1.8 s above was the loaded machine. The page still takes 8 rounds.

**Parts of an upload.** Complete, Abort and ListParts list a prefix whose keys all lie in one partition. They asked every
server, and failed if any partition lacked a quorum. Such a round now asks only that partition's 14 servers.

**Effect on reads.** 14 server processes and one proxy served 3,000 operations a second, without and with two
clients listing back to back (50-60 pages a second), on the same loaded machine:

| Run | GET p50, ms | GET p99, ms |
|---|---|---|
| 1 | 1.2 → 1.6 | 7.8 → 12.5 |
| 2 | 0.9 → 1.7 | 6.9 → 20.2 |
| 3 | 0.9 → 1.5 | 3.5 → 10.2 |
| 4 | 1.2 → 2.3 | 10.4 → 19.6 |
| 5 | 5.1 → 4.2 | 17.4 → 23.0 |

Scans have their own connection and at most half of a server's processors, so no read queues behind one. The
profiles show 0.15 core of scanning per server and 0.9 core in the proxy. The added latency is probably competition
for the shared cores and more frequent garbage collection in the proxy; that was not isolated. Asking only enough
servers for 6 voters per partition would remove over half of the work at 14 servers, at the price of a hedging round.

## Wrong guesses

The randomized comparison with a model (4 servers cut off, 4 down, only non-voters) passed at once, and seemed
thorough. Of 8 deliberate faults in the merge it caught 3 together with the other multi-server tests: replies
from 10 or more servers leave so much redundancy that abstentions, replaced servers and skipped prefixes never
decided a result. `TestListRoundMerge` scripts each with a minimal quorum, and catches the other 5.

A round ended at the 2 s reply timeout even without a quorum, where a read waits for its 5 s deadline. On 4 cores with a load
average above 100, one of 8 audit runs had a listing refused after 2.8 s with every server up. The timeout now only lets
non-voters count.

## Fewer servers, and prefixes that are already known

Tile keys are `z/x/y`, so a page of common prefixes is the usual one, and each of its entries cost every server a seek, a read of
the key's state and an entry in its reply.

| Option | Result |
|---|---|
| **Ask 6 servers of each partition, and the others after a failure or 100 ms** | Built. Servers are left out greedily, in random order. That leaves 6 of 14, but 70% of 140, because random partitions overlap little. Shares needed three standard deviations instead of one |
| **Sample 4 servers, prove their prefixes by one metadata read each, and let all servers skip those** | Built, from 42 servers on, and only after a first round has left a page with prefixes short. A skip is one seek in the key index. If each server has a prefix with probability *f*, a fraction *f*(1 − *f*)⁴ ≤ 0.08 of the entries remains |
| Servers send a prefix as an unverified key, and the proxy reads one | Not built: one round, but the proxy still merges servers times prefixes entries |
| An index of `/`-terminated prefixes on each server | Not built. It would make the seeks sequential, which matters once the key index exceeds memory. It needs a rule for removing a prefix |

CPU-ms per page of 1,000 entries, from `BenchmarkPage` with 4,096 partitions (128 for 14 servers) on the state-log engine. Old and new ran side by side on a busy machine.

| Servers, keys | Keys, before | After | Prefixes, before | After |
|---|---|---|---|---|
| 14; 10,000 (only the first option applies) | 49, 55, 62 | 24, 24, 28 | 66, 79, 80 | 35, 37, 37 |
| 140; 60,000 | 95, 99, 103 | 73, 80, 105 | 807, 809, 845 | 385, 397, 400 |
| 600; 200,000; one run | 251 | 172 | 4,568 | 854 |

The targets are 200 and 400, so both are missed by a factor of two. At 140 servers, reading states takes 37% of the rest (the first
round and the sample), seeks 26%, and the proxy's quorum checks 11%. The seeks still grow with servers times prefixes: a quorum of
every partition has to show that it has no key between two prefixes.

## The proof inside the round

A profile of the whole process, and not only of the listing code, showed where the other half went: the 1,000 metadata reads were 5,000
unbatched messages. The round that follows already asks a quorum of every partition.

| Change | Reason |
|---|---|
| A request names one example key per skipped prefix, and its holders report it | The merge decides it as any key. The lister ends the round before a prefix whose example is not present, and scans that prefix in the next one |
| A sample of 8 entries from 4 servers replaces the first round | That round read 10,000 states to find a few prefixes |
| Servers are left spare by whole hosts | The disks of a host rarely share a partition, so 43% to 47% of the servers are asked instead of 65% to 70% |
| A seek and the decoding of a prefix allocate less | |

They were measured together. CPU-ms per page of 1,000 prefixes, alternating at 140 servers, on a busy machine:

| Servers | Before | After | After, in hosts of 10 disks |
|---|---|---|---|
| 140 | 427, 509, 472 | 167, 176, 183 | 124, 100, 123 |
| 600 | 882, 1,000, 897 | 396, 473, 524 | 423, 591, 348; again 474, 374, 441, 354, 448 |

At 600 servers, the runs with no repeated request cost about 350. In the others the busy machine made the hedge at 100 ms ask the spare servers too.
Seeks are now 45% of the servers' time, and only an index of prefixes would remove them.

## Garbage and pauses

16 listers raised the GET p99 of `atlas` from 4.9 to 12.6 ms. In a profile, reading records was only a fifth of a scan. Much of the rest was allocation: each key allocated its
buffers, and the reply grew by doubling. The servers' resident memory rose from 190 to 490 MiB, and the proxies' from 320 to 760.

| Change | Reason |
|---|---|
| A server encodes each entry from a reused buffer, and merges the example keys as it goes | No list of entries |
| The proxy recycles replies, and decodes them on the listing's goroutine | About 2 MB less garbage per page |
| A scan pauses after each millisecond, as compaction does | Go polls the network only on an idle processor |
| The hedge waits twice the usual time of a round | A fixed 100 ms asked 14 servers instead of 6 as soon as scans queued |

14 servers, 1 million keys and 6,000 operations/s on one busy virtual machine of 8 cores, alternating. Listers got 19 to 23 pages a second, except 32 and 59 in the first runs of the
last two rows. The first run of the last row had a slow disk and idle processors.

| GET p99, ms | Without → with 16 listers |
|---|---|
| Before | 12.2 → 63, 11.6 → 38, 16.0 → 43 |
| All but the pauses | 9.7 → 15.7, 13.6 → 26, 13.3 → 27 |
| All | 3.6 → 15.1, 10.8 → 18.0, 15.4 → 21 |

`BenchmarkPage` with 600 servers in hosts of 10, on that machine without other work, CPU-ms:

| | Before | After |
|---|---|---|
| 1,000 keys | 88, 90, 88 | 62, 62, 69 |
| 1,000 prefixes of 100 keys | 215, 197, 210 | 199, 201, 215 |

So the 350 to 590 ms above were the busy machine, and prefixes gained nothing: their cost is the seeks.

**That benchmark understates large prefixes.** Each server has 2 keys of a prefix, so a seek stays within an index block. With 500 keys per prefix on each server (`-keys 1000000` on 14),
every seek loads a block, and a page takes 96 CPU-ms, or 16 on each server that is asked. On 600 servers that extrapolates to 4.5 CPU-s for prefixes of 21,000 keys or more.
Such a page covers 21 million keys, so 2 billion keys have at most 100 of them at each depth. An index of prefixes would remove the seeks, but adds an entry per
directory to the write path and needs a rule for removal. It was not built.

## Hosts with ten disks

A page reaches all disks of a host at once, and a pause of one scan only runs the next. The scans of a process therefore share one permit per four processors.
15 hosts with one core and 10 disks served 1,000 operations/s, while one client listed pages of 1,000 prefixes for 12 s. Seven alternating runs; the median of three intervals:

| | GET p99, ms | Median page, ms |
|---|---|---|
| Without permits | 18, 21, 30, 20, 24, 16, 20 | 67 to 99, and once 228 |
| With | 14, 13, 53, 17, 9, 10, 8 | 107 to 136 |

Without the lister it was 7 to 23 ms. The cause of the 53 is unknown.

`healthy@20000+listers@20000` of `scripts/run-benchmarks`, with 400,000 keys of `atlas` on 16 cores, not alternating: GET p99 went from 6.6 to 16.0 ms before these changes. After the first four it went from
17.5 to 15.9, 7.6 to 9.7 and 10.3 to 10.8. With the permits and the proxy's new rate limits it went from 8.7 to 8.1, at 74 pages a second instead of 30.
