# Review of assumptions and design

The code was read against the source of fasthttp, Pebble, renameio, reedsolomon and otter, and against the rules of S3,
HTTP/1.1, etcd and POSIX.

## Defects

| Assumption | What is true | Fix | Evidence |
|---|---|---|---|
| One memory budget can serve all transfers | A download holds 896 KiB for as long as its client reads. 219 open downloads, which anonymous viewers can start, fill 192 MiB, and a small PUT then waits 2 s and gets `SlowDown`. So do 46 slow uploads | Inline uploads have their own 128 MiB | `TestOpenDownloadsDoNotBlockInlineWrites` failed before |
| fasthttp refuses all doubtful framing | It accepts `Transfer-Encoding: identity`, whose body becomes the next request, a bare LF, and folded lines. A CDN in front may divide such a stream differently | All three get 400 and a closed connection | `TestAmbiguousHeadsAreRefused` failed before |
| The admin port shows only counters | `last_failure` in `/status` repeated an error text that names an object key | Quoted text is removed; the log keeps it | An assertion in the test of a move to a failing disk |
| `renameio.WriteFile` is durable | It syncs the file and not the directory. A power loss could undo a reported control backup, or the first control cache, without which a server cannot start while the control plane is down | Package `durable` syncs the parent too | Read in the source. No test cuts the power |
| The store creates its directory durably | It synced `DIR/store` into `DIR`, but the lock had already created `DIR` without a sync | `durable.CreateDirectory` | The same |

The first attempt at the framing check compared line and header counts after the headers had been copied, and missed folded
lines: fasthttp's `AllInOrder` unfolds the raw block in place. The check now comes before the copy.

For the budget, caps within the same 192 MiB were considered and not built. They would have more than halved the number of
concurrent large transfers. The two budgets together stay below the heap limit of the proxy.

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| Without a WAL, `AsyncFlush` misses a batch that is larger than the memtable | The batch is queued before the memtable whose flush is awaited, and flushes are in order |
| Hiding a failed sync from Pebble lets the manifest name a table that is not on disk | The failure fences the file system first, so the manifest write is refused |
| `sync_file_range` consumes a writeback error before `fdatasync` sees it | Only its wait flags report errors, and the store passes none |
| reedsolomon replaces a custom matrix of one row by XOR | The custom matrix is its first case |
| A proxy that pauses for an hour serves a cached object whose tombstone is gone | A cached state only supplies values and a confirmation. A version must still be reported by current votes |
| A compacted or restored etcd leaves a watch silent | Every watch error and every reconnection loads the state again |
| A late reply writes to a recycled download buffer | A fetch is sealed first, and a buffer that is being written is not returned to the pool |
| Signing the raw path as well as the canonical one lets a signature serve another key | Both forms decode to the same key |
| Some route lacks its permission check | None does. `TestEveryRouteChecksItsPermission` now derives its requests from the route table |

## Design

- A GET and a PUT each run in one direction: `s3`, `proxy`, `coordinator`, `rpc`, `storage`, `store`. The calls back are the
  interfaces that keep `protocol` free of I/O.
- `control` and `coordinator` derived the limits of two losses and four unavailable slots by themselves. Both are now
  constants of `protocol`.
- Temporary-file logic existed in five packages, and is now in `durable`.
- The proxy's spare vote count was a constant 0, and went together with the option of `Update` that only it set.
- `deadcode` takes every exported method for live, because the command line library uses reflection. A count of the uses of
  each name was run beside it. Apart from interface methods, they found one unused statistic of the store, which was removed, and functions that only tests call.
- Of 51 pairs of repeated lines, the 40 that were listed were imports, constant blocks and short idioms, and none was merged. The end-to-end
  tests now share the S3 client of `devclustertest`.

## The compatibility archive

A running cluster hides an unreadable index or log tail, because it rebuilds and repairs. The test therefore also opens each
store alone. It reads without four servers, since a healthy read uses no parity and would not notice another coding matrix.
With the coder switched to a Cauchy matrix, the test fails as it should.

Random bodies would make the archive about 24 MB. Bodies with a period of 16 bytes have periodic parity too, and a stamp
every 32 KiB keeps chunks distinct. The map holds ports, so the archive has port 0 and the test writes free ones into it.

## Left as it is

- Slow clients and `If-Modified-Since` were left too, and fixed later: see [slow-clients.md](slow-clients.md) and
  [last-modified.md](last-modified.md).
- The admin port serves profiles without authentication. They hold stacks and counts, and no object data or secret.

# Second review

It covers the changes since 65959e1.

## Defects

| Assumption | What is true | Fix | Evidence |
|---|---|---|---|
| A coordinator notices its deadline | Go's monotonic clock stops while the machine is suspended. A write that was suspended between its lands and its commit got `StatusExpired`, took a new clock sample and resent the commit with a fresh deadline. By then the servers may have collected its fragments, so the key would have become unreadable | A sample that shows a stopped local clock expires the deadlines of all operations in progress (`protocol/suspension.go`) | Read in the code. The test feeds clock readings to a `Run`; no machine was suspended |
| The best lower bound on a server's clock stays one | Not after that server was suspended: deadlines translated for it were late by the length of the suspension | The same comparison starts the `PeerClock` again | The same |
| The catalog lease ends after 4 s | Not during a suspension. The proxy could acknowledge a write to a deleted bucket | The wall clock ends it too | Read in the documentation of package `time`. No test |
| The compatibility archive has every stored form | It had no fence, revocation or configuration copy, and the test ignored the ambiguity of a date | Added | |

Options for the first defect:

| Option | Verdict |
|---|---|
| `CLOCK_BOOTTIME` | Go reads it only by a system call, several times per request, and it stops too while a hypervisor pauses the machine |
| Limit each deadline by the server's first reply to the operation | A read writes back to servers that first replied after the suspension |
| **Compare consecutive clock samples of a server** | Chosen. It costs one atomic load per commit or confirm. It misses a suspension shorter than 1 s plus the age of the operation that took the previous sample |

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| A string of a recycled request head is retained | The three operations that release their strings copy the key, headers and tags. The cache of signing keys holds the date in an array |
| Held replies wait for calls that were never queued | A failure in a fan-out clears the quota, and the quota is below the number of calls |
| The cache warm-up installs a stale state | A changed entry is pinned until its checkpoint is durable, and the warm-up stops at a new generation |
| Postponed compactions stall a checkpoint forever | Each checkpoint evaluates the postponement before it waits, and its limit of 22 sublevels is below the 28 that stall |
| `WaitForReplicas` drops a proxy that still has its lease | A lease is renewed only at the current revision, and is shorter than the wait |
| A spool file outlives a crash | It is unlinked before its first write |

## Design

- `coordinator/run.go` had four jobs. It is now `run.go` (life cycle and events), `call.go`, `schedule.go` and `health.go`, beside `hold.go`.
- `s3` and `catalog/mirror` each derived which fence to read. That is now `mirror/fence.go`. It stays outside `protocol`, which knows no buckets.
- The comparison and the advance of a date moved from `s3/metadata` to `protocol.Modification`.
- The 30 largest of 71 pairs of repeated lines were imports, declarations and short idioms. None was merged.

## Checked against sources

A later pass opened what these changes rely on.

| Source | Assumption | Result |
|---|---|---|
| RFC 9110 13.1.3, 13.1.4 | The last of several `If-Modified-Since` or `If-Unmodified-Since` headers decides | **Wrong**: a list of dates must be ignored. Two headers could give 304. Fixed in 0b8c963, with a case in `TestConditionalGet` |
| RFC 9110 8.8.2.1, 8.8.2.2, 13.1.5 | Last-Modified is never after Date. A date is strong only if the representation did not change twice in its second. `If-Range` with a weak date is false | Holds. Sections 13.1.3 and 13.1.4 compare dates plainly, so the 200 and 412 for an ambiguous second are a deliberate deviation |
| Pebble 2.1.7, `batch.go` (`flushableBatch.Less`) | Of equal keys in a batch the last one wins, so the presort must be stable | Holds. `sortRecords` breaks ties by offset |
| `db.go` (`AsyncFlush`) | Its channel covers a large batch that bypassed the memtable | It is that of the last queue entry, which follows the batch |
| `compaction_scheduler.go`, `compaction_grant_handle.go`, `DB.Close` | `Done` may call `Metrics` and `Schedule`, and `TrySchedule` may not | Holds: `Done` and `Unregister` are called without Pebble's locks |
| `options.go`, `metrics.go` | `LBaseMaxBytes` sizes the level that receives level 0; `Score` is 0 unless a level needs compaction | Holds. Pebble's comment marks `DisableWAL` as untested, so the store's crash tests are the evidence for it |
| fasthttp 1.80.0, `header.go` | A pooled `RequestHeader` carries nothing from another connection, even after an error | Holds: `Read` resets every parsed field, and `copyHead` copies before the parser returns to the pool |
| Go 1.26.8, `syscall/net.go`, `syscall_linux.go`, `internal/poll/fd_unix.go` | The descriptor is valid inside the callback; deadlines apply; a pointer converted in the argument list of `RawSyscall` stays alive | Holds. Nothing uses the descriptor outside the callback |
| etcd 3.6.17, `etcdserver/v3_server.go`, `txn/txn.go` | The read-only transaction that renews the lease is linearizable | Holds, because none of its reads is `Serializable` |
| `etcdserver/server.go`, `rpctypes/error.go`, `client/v3/cluster.go` | Member changes are refused for 5 s after a connection, with `Unavailable`; a repeated removal gives `ErrMemberNotFound`; `MemberList` is linearizable | Holds. An addition that timed out and commits between a retry's list and its request gives "Peer URLs already exists"; repeating the command succeeds |

The RFC was read in copies of those sections. Following the pages on a fresh clone found one failing example: Debian 12's aws CLI
ignores `AWS_ENDPOINT_URL`, and addressed AWS. The client tests use a newer one.

The full test run failed once, in boto3 over TLS, with an EOF while it sent the body of a refused upload. The server half-closes and
keeps reading; the test's tunnel turned that into a full close. With 50 ms before each of boto3's writes it failed 3 runs of 3, and
none once the tunnel relayed half-closes.

## Left as it is

- If a proxy crashes after it has overwritten a newer copy of a bucket's configuration and before it has checked for that, the copy
  stays old until the next change. Only a proxy without a lease reads it.
- `store.BulkLoad` serves only the loader for measurements, but needs the store's internals.

# Third review

It covers the changes since 24cfdfd. It found two losses of data, and no wrong answer.

## Defects

| Assumption | What is true | Fix | Evidence |
|---|---|---|---|
| After a join, the new holder's records name every fragment that it lacks | Not for a key on which it abstains. The handover skipped that key, and with four disks wiped the previous holder dropped the tenth fragment | The join waits for abstentions while the previous holder is neither dead nor removed. It also copies unconfirmed versions | `TestJoinKeepsTheTenthFragmentOfAnUnresolvedKey`, which injects the abstention |
| The new holder's marker names the version to copy | The marker of an unfinished write hides the current version, whose tenth fragment was dropped likewise | A read finds the current version of each unconfirmed key | `TestJoinCopiesTheVersionBelowAnUnfinishedWrite`, which injects the marker |
| Every refusal by a previous holder is temporary | With an empty disk it answers `StatusNotHolder` for ever, so neither the join nor its drain ended | That status is permanent | `TestJoinDoesNotWaitForAWipedPreviousHolder` |
| A read soon returns its memory to the budget | A read of a partition with 5 silent servers keeps it for the deadline, and starves every other key. So does an upload | Such operations get only half of a budget | The table below; `TestUnresponsivePartitionGetsNoScarceMemory` |
| The heap may grow up to the memory limit | Go 1.26.8 keeps 3% of it out of the heap goal (`runtime/mgcpacer.go`). Of the 64 MiB that the cache left to the collector, that took 44 at the default size, and all from 1.7 GiB on | The headroom excludes it | `TestHeadroomEndsAtTheHeapGoalOfTheRuntime` was off by 491 MiB at 16 GiB |
| `Put` reaches its last line | The HTTP server recovers from panics, so one leaked upload memory | The cleanup is deferred again | Read in the code |
| Collected markers are counted | Only by the simulator, which also had the only tests of that rule | `repair_abandoned_markers_total` | `TestAbandonedMarkersAreCollectedAcrossRestarts` |

For the memory budget, 28 in-process servers and a proxy without a cache served two keys of 500 KiB for 20 s, each with 100 reads per
second. Five servers of one key were silent, and its reads were conditional, so that none was shared. The other key:

| Version | Refused, of 2,000 | Median | p99 |
|---|---|---|---|
| No budget (24cfdfd) | 0 | 1 ms | 4 ms |
| The budget of 214eb04 | 1,619 | 2 s | 2.1 s |
| A server is silent after 2 s, two runs | 181, 180; in the second, all began in the first 2.9 s | 1, 2 ms | 2.1 s |
| After 0.5 s (chosen), two runs | 0, 0 | 1 ms | 8, 12 ms |

Reads that fill the budget within those 0.5 s still delay the others, once. So do five servers that lag by seconds without falling silent, for as long as they lag.

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| A collected marker was part of the quorum of an older write or tag update | The merged older state must be confirmed, and the abstention outlasts any operation that still counts the marker |
| A crash separates the removal from the abstention | `Apply` submits the removal only once the abstention is durable, and a restart keeps that |
| A write-back commits the version between the survey and the removal | It then has 9 holders and at most 4 voters without it, so the answer is 503 and never the older version |
| A state that only a probe has shown has old tags, or omitted values | Its version was uncommitted when the read began. Servers omit values only for the version that the request names |
| A shared PUT is acknowledged in a deleted bucket | Every member checks the bucket itself, before and after the round |
| A recycled `writeCall` is still the attacher of the first piece's `Run` | That `Write` is finished when it returns |
| A pooled HTTP reader carries bytes to another client | It is released only when empty, and never under a chunked body. 32 connections each pipelined 300 plain, chunked and refused bodies in random segments, with and without TLS, under the race detector |

## Edited tests

| Change | Verdict |
|---|---|
| Standby threads of the load generator (7b6b51e) | As strict for the cluster, which gets more of the load on time. The schedule, the total of connections and the verdict are unchanged, and latency still counts from the scheduled time. The failure that prompted it was not reproduced, so a passing run does not show that its cause is gone |
| `awaitCall` (1b704e3) | Weaker: it no longer asserted that a call ends only once. Restored |
| `TestPausePostponesReplyTimeout` (1b704e3) | Stricter |
| `requireRepairDoesNotSpread` (5bad1e9) | It permits the new removal, and is otherwise stricter: it checks after every event. The narrowed counter of `sim/disk.go` keeps its meaning |
| `waitForScrub`, `TestRequestsSurviveTheLossOfAllConnections` (b61a7ee) | As strict; stricter, since states may now be unconfirmed |
| Whitespace in a nodes file (40f0488), congestion (6696e85), admission (0f39a1b), shared reads (164b76d), store pages (d91cade) | Moved or adapted to new signatures. The case of a scan without any reply became a branch of `Scan` without a test |
| Five lost servers in place of seven (ecc53cf) | Stricter: it tests the boundary |
| Waiting for 14 fragments before four losses (2f4d59f) | The assertions are the same. The old setup demanded more than is promised |
| Periodic reads of a stalled download (c861937) | Unchanged if the faults take under 20 s. The prefix is checked too, and the client's timeout ends the request before 48 MiB can have been read |
| 4,500 seeds (68326f7) | Stricter for violations, since it includes the first 1,500. The coverage check accepts a branch that is three times rarer, and still fails for an unreachable one |

## Left as it is

- A storage server has no cache that yields. The runtime's 3% take all of its 192 MiB of overhead at a cache of about 14 GiB ([fixed later](bugs/large-cache-leaves-no-overhead.md)).
- The handover is in `internal/repair`, so the simulator does not run it.
- A key that needs an overwrite can now hold up a join until it gets one, or until the previous holder is removed.

# Fourth review

It covers the changes since bb22bf4. `ecstore copy` could delete good objects, and the nginx example could serve another bucket's tile.

## Defects

Each has a test that failed first, except the redirect and the collector.

| Assumption | What is true | Fix |
|---|---|---|
| A 404 of the source means that the key was deleted | Wasabi, Huawei OBS and an older versitygw answer GetObjectTagging with 404 `NoSuchTagSet` for an untagged object (issues of amazon.aws, the OBS SDK and versitygw). Against a relay that does so, `copy --delete` copied nothing, deleted the destination's copy and exited with 0. A listed key whose GET got 404 went the same way | A key is absent only if the source also does not list it. `NoSuchTagSet` means no tags |
| A listing is URL-encoded if the request asks for that | Only if the response says so. `a+b` became `a b`, got 404 and was skipped | The response decides |
| The SDK's paginator reads every page | It stops without an error at a truncated page that has no token, as from a server with only version 1 of the listing | An error |
| A prefix is a directory | The destination `monday` received `monday0/0/0.png`, and `--delete` covered `monday2/`. The marker `14/` has an empty key at a bucket's root, and failed every run | Prefixes that differ must end with a slash, and that marker is skipped |
| An own `http.Client` behaves like the SDK's | It follows a 301 or 302 of a PUT with a GET | It follows no redirect |
| nginx's default cache key identifies the object | It has `$proxy_host`, the upstream's name. A response was served under another `Host`, which names the bucket in virtual-hosted requests | The key has the host |
| HAProxy retries a refused connection on another server | Only with `option redispatch`. With one of two proxies stopped, every second request got 503 after 3 s | `option redispatch 1` |
| A write that loses against DeleteBucket removes its object | Not after a 503 or a crash, nor without a bucket ID | [A collector](bucket-deletion.md#objects-of-deleted-buckets) |

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| A conditional create has the data time 1970, so a lifecycle rule expires it at once | The age counts from the headers' time too. Conditional PUTs, copies, self-copies and completions on a cluster all had the present time there |
| A condition on size in a delete, or an empty `ETag`, is ignored | They get 501 and `InvalidArgument` |
| A control group without a limit gives `--max-keys` a default of 0 or of 2^63 | automemlimit 1.0.2 returns `ErrNoLimit` for both versions of control groups |

## Upgrade and manual

A script compared 47b30e3 with this code: 290 commands and flags from `--help` with their defaults, and 441 metrics, labels and JSON fields of two running
clusters. None is missing or has another default. The rolling upgrade under load passed.

The examples of the user pages ran on a fresh clone, apart from those that need systemd, several machines or minutes of load. Version 1 of the aws CLI presigns URLs that the proxy
refuses, which the page now says. Lifecycle rules were read alike with other scripts and line endings. Of 52 pairs of repeated lines, all but four were in tests, and those were
idioms. None was merged.

## Left as it is

- A failed unconditional write that no reply has shown can replace a conditional one of any later time. That is linearizable, since the failed write has no end, but the 1 s bound
  does not cover it. A timestamp from the clock is the first of the [rules that fail](conditional-writes.md#simpler-rules-that-fail). Only the design pages said so; the S3 page now does too.
