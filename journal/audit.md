# Independent audit

**Problem.** The simulator and the load generator's checker were written together with the protocol, and the count of
backend requests came from the proxy itself. `internal/audit` was written from the stated promises and the documents, before
its author (a model) read either checker. [docs/audit.md](../docs/audit.md) describes it.

## Choices

- **Refused changes.** As operations that never return, each doubles Porcupine's search, and one scenario has over 1,000
  refusals. A refused change that a response later shows ends at that response. The others become counters in the model's
  state, spent only when a 404, a 412 or a successful update needs them. Dropping them would be wrong: a refused PUT can be
  visible only through a tag update that succeeds.
- **Windows.** The first version permitted refusals for a second after any network fault, and until repair had ended after a
  large one. Nothing needed that, so both were removed.
- **Counting at the servers.** Totals under load only bound the mean. The tests scrape all 14 servers around one read.

## Does the checker see real defects?

Each of these edits to `internal/protocol` was built into a real cluster and run once. All six failed.

| Broken rule | Test | Result |
|---|---|---|
| Data timestamp from the wall clock alone | `ClockSkew` | 54 violations in 8,861 requests |
| Metadata timestamp orders versions | `LagThenLoseDisks` | 8 in 1,864 |
| Uncommitted state returned | `ProxyFaults` | 4 in 6,661 |
| No retention of superseded fragments | `Lag` | 5 in 17,203 (refusals) |
| A restarted server votes at once | `TwoLossesAfterHandoff` | 142 in 108,420 |
| A third request that the proxy does not report | `TestProxyCrashBetweenPhases` | 3 requests counted at one server |

## Findings

No run showed a stale or mixed object. One lost an object.

| Finding | Fix |
|---|---|
| `OldAndEmptyDisks` lost a multipart object when 4 disks were rolled back 2.4 s after its completion. One server's log shows that it refused the completion because it did not have the last part, whose upload had been acknowledged without it. That left 13 fragments until repair, where a PUT has 14 within milliseconds. The race is rare: 40 uploads under load did not repeat it. | A part waits for every live server, for at most 2 s. Waiting on the server instead would have parked requests in the commit path. |
| A rolling restart aborted a 48 MiB download with all 14 servers up, after 18 of its 28 requests. A restart loses the stream, and a source's second request was never used. | The download reopens the stream. The same test now takes 22 to 26 requests. |
| The guarantees promised 28 requests for every read, and did not mention windows. That download takes 780 to 832. | Documented |
| `X-Ecstore-Backend-Requests` said 10 or 14 where the servers counted 14 to 26, because a download opens streams after its headers. | Documented |
| A PUT or UploadPart above 2.5 MiB gets 503 if a third server fails during it, which the list of refusals omitted. | Documented. Avoiding it means buffering the whole body. |
| "Others get 503" with 5 servers down was not exact. A GET succeeded with 9 servers shortly after the PUT; once handoff fragments and their retention were waited out, it was refused in 3 of 3 runs. | Documented, and the test waits |
| The test launcher restarted a killed proxy while its port was still bound. | `Kill` waits for the ports |

**Are windows honestly outside the 28?** As a bound on the search for a version, yes. A window names an open stream and an
offset. It cannot choose a version, vote or write, and it does what TCP's flow control does for one long HTTP response. No
finite budget could hold if the pieces of a body counted. As a statement of cost, no: each window is an RPC with a disk read,
so a 2 MB layer costs about 10 requests and 40 windows. The documents have to say so beside the 28, and now do. Tiles up to
640 KiB use no windows.

## Replaced tests

| Test | Verdict |
|---|---|
| `TestBacklogWaitsForADownServerWithoutWork` | Weaker. A quiet period had replaced the bound of 650 examined keys. It passed when every server examined every key (650), and when all did so in every retry (2,050); the old test failed both. It now has both assertions, and passed 16 of 16 runs on two busy cores. |
| `TestCorruptIndexBlockIsAnErrorUntilRebuilt` | As strict, but it still failed in at least 6 of 150 runs on two busy cores. Log compaction had put the intact block into Pebble's cache, and all answers were right. Without compaction it passed 210 of 210. |
| `TestMissingTailSegmentIsReported` | Unchanged since its first commit; 700 of 700 runs passed. |
| Refusal rules of `bench/faults` | `classify.go` is unchanged. A server counts as recovering for up to 2 s longer, which matters only with more than 4 impaired. |
| Refusal rules of `sim` | Looser than at first, in five ways: fragments that land after the first replies; a corrupt fragment between two requests; an epoch that a holder adopts during the request, or an unknown tenure; old disks that outlive a tombstone; write-backs that count a scrubbed fragment. `docs/guarantees.md` lists each as a limit. The check of the voters was added. |

The first and the last of those five are cases in which an unfinished write can fail a read, which the promises exclude.
The first needs 3 unreachable servers and a race, and a retry ends it. The last needs 3 corrupt fragments of one unfinished write.

## Second audit

It covered the changes after 65959e1. The unchanged long run passed at 779f124, so every finding came from a new rule or from reading.

| Finding | Fix |
|---|---|
| A stale 304 after a self-copy inside a delete. Reproduced on a real cluster; see [Last-Modified](last-modified.md) | cf64f23 |
| A proxy that was down during a revocation, and restarted without the control plane, accepted the key for a second | It polls the mirror before it serves |
| A write whose read of the fence was shed after its commit got `SlowDown`, which promised that nothing was done | `ServiceUnavailable`, and the error names the fence |
| `TestDeleteObjects` failed 25 of 2,100 times on two busy cores, with "use of closed network connection" | The client's defect: the SDK's request body fails `WriteTo` with `io.EOF` once the response has begun, and `net/http` closes the connection. The test hides that method, and passed 2,100 of 2,100 beside the old one |

The fence cannot make a PUT pass its own deadline: the first read ends before the write is prepared, and the second begins after its
commit. Each can pass a deadline of its own, so on starved cores a write without the control plane has three chances to fail. The failure did
not recur in 16 runs of `ControlPlaneDown`, with two clusters on each pair of cores.

For use after release, one build overwrote request strings after their handler and buffers in `buffer.Put`. With the race detector, it
passed `internal/proxy` and `LagThenLoseDisks`. `TestStalledUploadsBlockNoTransfer` exceeded a timeout for buffer memory once, under the
race detector at a load average of 100.

One long run, at 0598c7d, failed on a PUT whose error was "idle connection timeout": the audit's own transport closed the connection, by
its timeout of 1 s. The clients now close their idle connections when their proxy is killed. No rule or window changed.

**Wrong guess.** 32 concurrent readers of one key made Porcupine time out after 8 minutes. The test has 8.

| Edited test | Verdict |
|---|---|
| `TestOpenDownloadsDoNotBlockInlineWrites` | Its successors no longer reached the limit of open downloads. Restored |
| Four removed mutants | Two patched rules that still exist, and were restored. The old script of one no longer reached its rule |
| `TestDownloadAfterTwoRounds...`, `TestTagUpdateArrivesAfterReclaim`, catch-up, control plane | Stricter |
| `TestBucketLifecycle`, `TestDeleteBucketDuringPutFailsThePut`, admission, `httpserver`, `store`, `wire` | As strict for the new design |
| Refusal rules of `sim` | Stricter in four cases. One is new, and documented: the verification of an unfinished version uses up the budget while the oldest current one cannot be rebuilt |
| The simulator's two requests per slot | Now 28 in all, with those that a download may still send. The audit keeps two per server, which its cases meet |
| `TestKeyStateConvergesInAnyOrderOfCommits` | Edited by this audit. It still compares the whole state, with the header time that a tombstone inherits |

## Shared changes

The general load spreads 12 clients over 4 keys and 3 proxies, so changes rarely share a round.
`TestChangesThatShareARoundAreLinearizable` sends 8 clients to one key and one proxy. In its three variants the servers counted
135, 73 and 71 commits for 211, 210 and 184 acknowledged changes. Three defects were put into `share.go` of 164b76d, one run each:

| Defect | `ProxyFaults` | Variants of the new test that fail |
|---|---|---|
| Members return when their round starts | Passes | 3 of 3 |
| Members ignore its failure | Passes | 0 at first, then 3 |
| A change joins a running round | Passes | 1 at first, then 2 |

**Wrong guess.** The first version had another proxy overwrite the key five times a second throughout. That explained every lost
change, so it now does so only before the faults.

## Long runs

| Commit | Requests | Violations | Refusals beyond 4 faults | With a failed proxy | At the start of a tolerated fault |
|---|---|---|---|---|---|
| 324634d | 453,365 | 0 | 6,206 | 3,309 | 2 |
| 4b36618 | 523,977 | 0 | 5,099 | 3,334 | 14 |

The last 14 are GETs of `OneWayCuts`, in the phase in which each proxy loses 4 other servers. Two windows cover them, and the
log names the inner one, so `docs/audit.md` counts them as beyond 4 faults.

## Refusals on a starved machine

`LagThenLoseDisks` failed 3 of about 35 times on 4 cores at load averages of 170 to 210, with writes that got 503 after more than 5 s.
The suspects were shared rounds and the memory reserve for responsive partitions, which were both new.

A temporary build of 324634d logged the messages of each failed operation. It also logged each **stall**, a 20 ms sleep that took over 400 ms, with the
`schedstat` of the process's threads. With it, 54 runs passed at load averages up to about 300. Under a heavier mix, at up to 450, 10 of 32 failed, only by `availability`.

| Evidence, from the 42 operations that passed their deadline in runs with one cluster | Value |
|---|---|
| Time that the operation's proxy spent in stalls meanwhile | Median 4.8 s; over 3 s in 38, and at least 1.1 s |
| Servers that stalled meanwhile | Median 8, at least 3 |
| CPU time of a process in the samples around those stalls | 2% |
| Time that its most delayed thread was runnable without a CPU | 92% |
| Operations on proxies 0, 1 and 2 | 8, 4, 30 |

The cause is CPU starvation, and nothing was changed. In two writes, for example, the lands took 2.1 s, the commits were issued at once, and the proxy had read 4 of their
replies by the deadline. The memory reserve answers `SlowDown` at once, and the three original failures had `ServiceUnavailable`. They included a delete and a large PUT, which share no round.

**Wrong guess:** that only the proxy without a cache is affected. The third original failure was on proxy 2. One stall fails all operations of its proxy, so refusals come in groups.
