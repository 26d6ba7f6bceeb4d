# Independent audit

**Problem.** The simulator and the load generator's checker were written together with the protocol, and the count of
backend requests came from the proxy itself. `test/audit` was written from the stated promises and the documents, before
its author (a model) read either checker. [docs/development/audit.md](../docs/development/audit.md) describes it.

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
| A PUT or UploadPart above 2.5 MiB gets 503 if a third server fails during it, which the list of refusals omitted. | Documented, and [fixed later](bugs/third-failure-refuses-long-put.md). |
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
| Refusal rules of `sim` | Looser than at first, in five ways: fragments that land after the first replies; a corrupt fragment between two requests; an epoch that a holder adopts during the request, or an unknown tenure; old disks that outlive a tombstone; write-backs that count a scrubbed fragment. `docs/user/guarantees.md` lists each as a limit. The check of the voters was added. |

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
log names the inner one, so `docs/development/audit.md` counts them as beyond 4 faults.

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

## Third audit

It followed the rewrite of membership, damage handling, health, the catalog, multipart uploads and the read planner, and was made by a model that
wrote none of those. The second audit had passed while moves could lose data: its clusters had at most 20 servers, and it waited for repair between faults.

| Finding | Found by | Fix |
|---|---|---|
| With 5 servers down, `control resume --force` revived a revoked key and hid a newer bucket, although both proxies had the newer catalog | Reading, then real processes at 684da65 | A proxy uploads its copy to the restored control plane, and a forced resume waits for that |
| A forced resume began a new series of the log, which older backups and disconnected proxies never found. The next restore revived every key that had been revoked since. | The same | A reader at the end of a series looks for the next. A poll now costs two reads instead of one. |
| One flipped bit in each of five fragments, in different stripes, lost the object if those servers crashed before a checkpoint. The replay discarded whole records. | A documented limit, tried at e2059e8 | 23f56eb |
| `node wait` hung for 23 minutes in `Membership` and `MembershipUnderFaults`. All 26 workers of a new server waited for a semaphore whose capacity had gone to cancelled waiters. | `-all-scenarios` at 6d3224f | d39b7df, found independently. Commands in tests now have a timeout. |
| `scrub --wait` reported objects with fewer than 10 fragments just after an outage. It used the counts of an earlier repair pass. The objects were not examined, because the test had removed the cluster. | The soak at 6d3224f | 390c621, found independently, looks for such an object first. It did not recur. |
| `scripts/run-on-host` could not start a control plane with host names: etcd binds only IP addresses | Following the docs | The script resolves the name |
| `TestNoWriteToADeletedBucketIsAcknowledged` failed its own coverage check: the PUT won all 120 races | `-all-scenarios` on a slower machine | The PUTs span twice the measured deletion, which gave 54 and 66 |
| `TestRefusalsBeyondFourLosses` expected a 503 where a whole copy rightly serves the object | `-all-scenarios` at f287292 | Its object is too large for a copy |
| A client of the control plane could hang in `Close` while that was down: etcd's watch does not end while its stream waits to send | Two timeouts in about 100 runs of the package's tests, one with a stack dump | The loop also ends with its context. 80 of 80 runs passed, which alone proves little at that rate. |

**Open.** A PUT that loses to DeleteBucket leaves an object that nobody can read and nothing collects. Two forced resumes from the same backup
use the same series of the log, so entries of the first can follow those of the second; the manual asks for a new backup.

### Runs

Each soak had 60 servers on 8 cores, and none had a violation. Only the last two had the rounds with ten fragments.

| Commit | New in it | Minutes of load | Requests | Refusals | Objects, all with 14 fragments |
|---|---|---|---|---|---|
| a9bd00a | | 30.7 | 1,419,113 | 23 | 19,030 |
| a9bd00a | | 30.3 | 1,376,190 | 79 | 18,570 |
| cd1454c | The state log, whole copies | 30.9 | 1,015,339 | 15 | 16,001 |
| f8a3a9e | The scheduler of repair | 30.6 | 1,058,148 | 46 | 16,240 |
| f287292 | Decoding by peers | 18.2 | 899,288 | 40 | 11,682 |
| f287292 | | 18.3 | 868,953 | 73 | 11,266 |

`-all-scenarios` passed at f8a3a9e with 410,203 requests. At f287292 it had no violation in 366,622, and `TestRefusalsBeyondFourLosses` failed as described above.

The run on separate machines used cd1454c and `scripts/run-on-host`, with
`bench --workload contended --keys 5000 --rate 400 --duration 300s --mix get=76,head=4,put=12,tag=19,delete=1 --allow-refusals` on three proxy machines.
Two storage machines lost power, and later two were cut off, without a refusal. The 41,007 refusals fell into a split of the cluster, two
isolations of a proxy, and three power losses of all ten storage machines, one of them during catch-up.

These cases ran once on real processes, with throwaway code, and passed:

| Case | Method |
|---|---|
| EIO on all reads, and EUCLEAN on those of segments, on 5 servers or on one beside 4 empty disks, with GETs and a scrub | `strace -e inject=pread64,preadv2:error=EIO -p PID` |
| A flipped index bit on 5 servers after compaction; a missing segment on 5 in turn; a log record of unknown kind | Editing the files, before the index was replaced; the first two also at 6652ee5 |
| 18 rounds under load with 1 MiB segments: a crash of all 14 servers, or of 5 with a flipped bit in the state log or a forced rebuild, and three more crashes during each of those starts | At 6652ee5. Every server listed a fragment of every cold object right after its start. |
| A proxy 8 days ahead expires no upload | A build that collects every 3 s |
| A DELETE on 4 slots, a reclaimed later tombstone, and a restart of all | A build that reclaims after 30 s |
| Tags of anonymous readers and copies; half a PUT and 500 races across a bucket's deletion; scoped and expired keys; profiles; a restore | boto3 and plain HTTP |

### Do the new tests see losses?

Each rule was disabled in a binary with the build tag `mutation`.

| Disabled rule | Fails | Passes |
|---|---|---|
| A former holder drops only resolved versions | `TestTenthFragment...`, `TestSoak` in its first round | `TestDrainedServer...` |
| Former holders stay listed until the holders are clean | | `TestTenthFragment...`, `TestServersThatTimedOut...` |
| A damaged fragment is kept | `TestFiveFragments...` | |
| Parts are linked on all slots or on none | `TestCompletionKeeps...` | |
| Timestamps come from the servers' clocks | `TestFailedDelete...`, 22 violations | |
| A self-copy writes no version | `TestSelfCopy...`, 440 violations | |
| An upload has one outcome | `TestExactlyOne...`, `TestCompletionThatIsRetried...` | |

The passes were not traced. Probably a returning server gets its slot back, and the throttle delays a wrong drop as much as the repair. The simulator's scripts require both rules.

**Wrong guess:** that random faults on one partition would reach the last fragment. The first soak passed three rounds with former holders that dropped
everything, because four wipes and a throttled repair coincide in about one round of 30. The rounds with ten fragments were added for that.

**Wrong guesses from reading.** A restored scrub generation could repeat an earlier one: its step is random. A wiped server with a corrected clock could stay
fenced: it takes the next incarnation above the published one. A key of one bucket could make it public by CreateBucket with an ACL: that gets 409.

### Changed tests from 3eece8d to 6652ee5

| Test | Verdict |
|---|---|
| The `status` rule | Looser: every request of an upload that had two could answer 404. Each 404 now needs a request that can have ended the upload. |
| The budget scripts with probes | Looser: they ran only with servers of version 1. All but three run with both versions again. Two of the three expect a refusal that version 2 avoids, and one waits for an intermediate state that it never reaches. |
| `TestSpareFetchesLeaveBudgetForDeferredFetch`, and the mutants of the old planner's heuristics | Removed soundly: the fetch that the script waits for is no longer sent |
| `TestSpentSlotsDoNotMakeAnotherTargetAttainable` | Accepts either of two versions, both linearizable, and still requires success |
| The handover tests | Replaced by `TestTenthFragmentOnAFormerHolderSurvives`, which has more cases |
| The simulator's refusals, durability and fault budget | Stricter: former holders count as sources, every drop must leave all tolerated losses, and moves are not limited |
| `TestBitFlipIsDetected`, `TestCorruptFragmentIsOmittedAndMarked`, `TestAnonymousReads`, the date tests, `e2e` | As strict for the new design |
| `loseFragments`, the write-back check by stripe, the check for spinning | As strict. A fragment of an upload's abandoned attempt no longer raises the tolerated losses, which is right because its drop may be decided. |
| The engine's crash and damage tests | Stricter |
| `TestRollingUpgradeUnderLoad` | Looser, with the design: a converted server is rolled back only on an empty store |

## Conditional changes

The load gained conditional PUTs, completions and deletes, two counters and a key that is only created and deleted. Against an in-memory store,
15,000 conditional changes gave no false alarm of `order`. On the cluster, the first two runs of all scenarios found:

| Finding | Frequency | Outcome |
|---|---|---|
| A second attempt to complete an upload with `If-None-Match: *` published it again after a DELETE | 3 in 17 scenarios | The claim pins the base |
| A date validated the next version. The write had read the clock again after its ballot, in a new second | 2 in 60,000 conditional changes | The date is that of the ballot |
| Repair never appeared finished under load, because each lost race left a promise in the backlog | 3 of 17 scenarios timed out | The loser closes its ballot, and the count of unsettled keys skips such records |
| 503 without a fault, when two conditional changes and an unconditional one overlap | About 1 in 2,000 conditional changes | Remains. Both checkers permit it for that overlap only, and the response says that the outcome is unknown |

The last is a gap: AWS would answer 409, which promises no effect. To close it, a server would have to keep a proposal after an unconditional write has replaced its base.

After the fixes, all scenarios and the counter test passed at 61d92a5 with 693,679 requests. A soak of 24 servers and three rounds passed at 0760229 with 302,344.

## Fourth audit

It covered what followed bb22bf4: conditional writes and floors, expiry, usage, the collection of deleted buckets, the order of the log, and sampled prefixes in listings.

### Finding

**Expiry deleted an object whose self-copy had been acknowledged.** A self-copy with a checksum algorithm reads the bytes first. If the version was gone by the time of its
update, the proxy answered 200, on the argument that the copy takes effect just before the replacement. That holds for a PUT or a DELETE, whose effect does not depend on
metadata, and stopped holding when expiry was added. The first run of `TestExpiryDeletesNoExemptedObject` lost 2 of 58 such objects. The simulator has no S3 layer, and the
earlier race test had only overwrites and tag updates.

| Option | Verdict |
|---|---|
| Answer 404 if the key is absent, and keep the 200 after an overwrite | Incomplete: an expiry and then a create look like an overwrite |
| Keep the 200 unless the bucket has rules | Depends on the age of the proxy's catalog |
| Ask the servers for the key's guard | Exact, but needs a new exchange and the full version in the S3 layer |
| **404 if the key is absent; start over after an overwrite, at most 8 times** | Chosen. A copy that replaces neither headers nor tags cannot affect a rule, and keeps the old answer. |

The manual also said that every self-copy resets the age. One that only names a checksum does not, as it keeps Last-Modified.

### Hypotheses that did not hold

| Hypothesis | Check |
|---|---|
| A create beside a tombstone that is being reclaimed succeeds twice, or sorts below it | Runs with a reclaim age of 30 s, and 200 keys that two changes create or delete about every 30 s. After about 3 minutes, servers had reclaimed up to 1,400 tombstones each. |
| A conditional copy or completion is dated by its data timestamp, which is 1970 for a create | HEAD after each, once |
| A guard that a failed expiry leaves makes later updates contend | 12,672 concurrent updates of 528 objects that had survived a race: no refusal, 291 ms at most |
| Many creators of one key get 503 | 100 keys with 30 each: 100 times 200, 2,900 times 412 |
| An index rebuild loses the rank of a version | `RebuiltIndexes` |
| A paused server, a new bucket of the same name or a restore applies a removed rule | `TestExpiryEndsWithItsRule` |
| Usage drifts after wipes, moves and rebuilds | Compared with a listing after every scenario and soak round |
| A prefix is omitted when its sampled key has just been deleted | `TestCommonPrefixIsListedExactlyWhileItHasAKey` |
| A small change overtakes a barrier or an epoch in the log; a confirm is replayed in another order than it was applied; the collector of deleted buckets hits a revived one | Read only |

With the rule that an update resolves a guard disabled, `TestExpiryDeletesNoExemptedObject/SlowReplies` reports 24 lost objects.

### Changed tests from bb22bf4 on

| Test | Verdict |
|---|---|
| `availability` permits 503 in a race of conditional changes | Looser than needed: any 503 passed, also one for a missing quorum. The response must now say that the outcome is unknown. |
| The same permission in `ecstore bench` | As strict as its history allows, which keeps no error text. It reports these refusals under their own reason. |
| The simulator's refusals of conditional changes | Looser than needed: any open ballot of a rival excused every error. Errors for too few servers now need their usual reason; 60,000 seeds pass. |
| `isSuperseded` stays true | Sound: a version that 10 slots have replaced at one instant is never current again |
| `isProbe` | Stricter: a vote that verifies excuses no refusal |
| Three reclaim scripts raise the floors first, and two run at cluster version 1 | Sound: the floors would otherwise keep the tombstone, and the scripts would not reach their rules |
| The simulator's model lets a condition hold for tags that only unacknowledged updates have replaced | Matches the documented limit: such an update can be read before the expiry |
| `TestFloodIsShedWithoutDelayingAnotherBucket` | Changed with the design. The other bucket's bound is the same, now also beside two floods and from a cold start. The flood's rate has a lower bound in place of an exact share. |
| `TestSteadyLoadOfABusyProxyIsNoFlood`, `TestSheddingLeavesTheKeptLength`, `TestAbortOutbidsCompletion` | Replaced by tests of the same properties |

### Runs of the fourth audit

No run had a violation. "Short" is the build with a reclaim age of 30 s. The machines had 8 cores unless a row says otherwise.

| Commit | Run | Result |
|---|---|---|
| e42b2d5, short | The 18 scenarios; a soak of 6 minutes | 573,115 and 361,714 requests |
| e42b2d5, short | `bench --random-faults` with conditional changes, 6 minutes | Failed with 159 refusals that no fault permits; see below |
| a07ca00, and short | Two soaks of 30 minutes | 1,742,186 and 1,776,693 requests |
| a07ca00 | `test/health`, 24 seeds of 10 rounds | Passed |
| a07ca00 | `-all-scenarios` | 501,304 requests. One expiry scenario timed out waiting for repair; see below |
| a07ca00 | `bench --workload contended --keys 5000 --rate 400 --duration 420s --mix get=76,head=4,put=12,tag=19,delete=1,put-if=8,delete-if=1 --allow-refusals` on 13 machines with 2 cores | 550,868 operations. All but about 90 of the 21,556 refusals fell into a split, two power losses of all storage machines, and the isolation of a proxy. The others came singly, also without a fault; the one that was sampled was a race. |
| 7580c19 | The fault run of the testing page | 6,293,187 operations. Failed the bound on disk use; see below |
| f12f35b | `-all-scenarios`, on two machines | 532,732 requests |
| 2365143 | Eight scenarios, on a busy machine with 32 cores | 287,026 requests |

**The 159 refusals were a false alarm.** Three cuts of 8 servers reproduced 128, all of them SlowDown of conditional changes from the backlog after the outage. The rule for that needs a late request, and the
generator recorded every conditional change as on time. It now inherits the lateness of its HEAD.

**The timeout was a fault of the new test.** A self-copy that loses to expiry raises the header time of the tombstone, which then stays unconfirmed until repair gets to it, about 10 s later.
Without any fault, 20 servers therefore counted 14 to 101 unsettled keys in every poll from the tenth second on. The races now stop after 14 s of such a wait, which still requires empty backlogs.

**1.453 times the coded size, against the bound of 1.3.** The directories were gone before anyone looked. In a run of 100 s, two corrupted servers kept 30 MB in `states.damaged` and `index.damaged`,
0.017 of the coded size each. In the failed run, the last loss of 7 servers had been a corruption, and 3 more had restored disks, which would account for 0.12 to 0.17. That was an estimate, and two more runs kept their directories:

| Build | Ratio | Segments, state logs, `*.damaged` (MiB) | Refusals that no fault permits |
|---|---|---|---|
| ebf5e02 | 1.396 | 910, 181, 130 | 37 |
| About f27ddc2 | 1.224 | 925, 142, 0 | 4 |

A server now deletes the two directories once it has caught up, which gains 0.15. State log files also end at 1 MiB instead of 8, because the compacted prefix of the oldest stays. That gained 0.04, in this one pair of runs.

**Those refusals.** In both runs the sampled ones were writes within 20 ms, through the proxy that restarts during the cut of 8 servers after about 175 s. In the second, that proxy logged a burst of SlowDown
in that episode, so they may be punctual requests that were shed with the backlog. The log is limited to 100 lines, and does not prove it.
[A scripted run](fault-runs.md#punctual-requests-in-a-backlog) later confirmed it.

## Fifth audit

It covered what followed a07ca00: the fragment log, catch-up from one feed, direct rebuilds, overtaken versions, the annex, the trimmed catalog log, frame groups, striped connections,
strings that alias pooled buffers, the HTTP worker pool with its own epoll instance, spooled reads and the isolation of flows.

### Findings

**A connection could occupy a processor until it closed.** The HTTP poller looked up each event by its descriptor. If a socket was closed, and its descriptor reused, between `epoll_pwait`
and that lookup, the new socket got the old one's event. A comment called that harmless, which holds for input but not for a hang-up: that flag is permanent, so the worker found the socket
readable after every `EAGAIN`. It was found by reading. With 32 goroutines that open and reset connections, 99 of 518,311 got a false hang-up. An event now carries the generation of its socket, and none of 589,026 did.
Clearing the flag at `EAGAIN` would have raced with a real hang-up.

**`ecstore bench` counted processes as servers.** With two disks in each process, faults on three of them gave 119 refusals that it called not permitted, although six servers were impaired. For the same reason an
episode could wipe 20 disks. It now counts disks.

**The audit's load reached few of the new paths.** 40 clients never put 32 new keys in one group commit, pace a flusher, or draw 60,000 replies a second from one host.
`scripts/build-low-thresholds` lowers those limits, as the fourth audit did for the reclaim age. It fails if the text that it replaces is gone, which the earlier `sed` command did not.

### Hypotheses that did not hold

| Hypothesis | Check |
|---|---|
| A segment of the fragment log is freed while the log tail refers to it, or after a replay and before its checkpoint | Read: sealing a segment, and every start, hold it until the next checkpoint |
| One feed misses a key that changes on another source during its backlog scan, or a tombstone that only the feed source has reclaimed | Read: the last page has every record that existed when it began, and that source reports the missed tombstone |
| `repair accept-loss` makes a voter that lacks complete states | Read: it makes a witness, and a witness among the sources brings back all feeds |
| A request's strings, a key in a payload, or the end of a listing round outlives its pooled buffer | Read, for every use. The builds under test overwrite released buffers. |
| A change asks whether its client has gone after the worker has taken another connection | Read: every such call precedes the result |
| A restore from a backup in the trimmed part of the catalog's log writes old checkpoints there | Read: it applies the snapshot first |
| The new concurrency has data races at a peak | `bench --random-faults` for 200 s on a build with `-race` and low thresholds, with a new connection for every 5 requests: no report |
| Pipelined, chunked or unread bodies reach another request or connection through a pooled reader, or through the buffer that is lent to TLS | 470,000 echoed requests in random pieces, over HTTP, TLS 1.2 and TLS 1.3, beside aborted connections, a fifth of them with `-race`. A million runs of `FuzzReadHead`. |
| The release's data does not open after a crash under load | SIGKILL of all its processes, then this build on the same directories: 20,000 keys read back with no violation, all with 14 fragments |
| A command, flag or metric of the release is gone | Its 290 commands and flags, and the 55 metric families of a running cluster, all exist with their types |

### Changed tests from a07ca00 on

| Test | Verdict |
|---|---|
| `order`, and the `failed_change` rule of `ecstore bench` | Stricter: a failed change may no longer replace a later conditional one |
| `TestLaggingPartitionsDoNotFailReadsOfOthers` | Stricter: reads of the lagging partitions are checked too |
| `RebuiltIndexes` requires that `REBUILD` is gone, not that `index.damaged` exists | As strict: only a finished rebuild removes the file |
| `TestWipedAndOldDisksAreRepaired` counts the catalog's log entries | As strict: the number of rebuilt fragments is still exact |
| The simulator excuses a paused proxy for up to 1.2 s before its deadline, not 0.4 s | Looser, and narrow: the request must have awaited a prompt reply from the pause to the deadline |
| It permits a refusal after a search on more than 4 former holders | Looser: a new [permitted refusal](../docs/design/refusals.md). The read must have used all 28 requests, and the current version must be unreadable. |
| It no longer excuses an update by the bound of 28 | Stricter |
| It permits a refusal where only an overtaken version is readable | Follows the design, and a new check fails the write-back of such a version |
| A server that inherits a rolled-back slot counts among the 5 that have lost data | Fewer schedules. The documented assumption says the same. |
| The tests of floods and of pacing | Replaced with the design. The other bucket's bound is the same, and no request may be refused. The floods no longer begin with the proxy, which the manual now lists as a limit, and no test lasts a simulated day. |
| `TestPollCostFollowsTheChanges` expects one more read | As strict: the count is exact, and the new read is that of the snapshot |
| `TestUnfinishedPutCoversTheChosenProposal` waits longer | Stricter: it had begun to pass without its rule |
| `TestBatchedReplyToAPacingClientWaitsForAnotherWrite` blocks its handler | As strict: the bound is the same, and the reader's own flush no longer races with it |
| The engine's damage tests choose the index file of the keys, and keep the damaged state record live | As strict: both now make sure that the damage is read |
| The disk bound of `--audit` allows 6,500 bytes per object | Looser below a coded size of 21.7 kB. The fault run's objects have about 50 kB. |
| `backlog_after_outage` pairs a punctual refusal with a late answer | Looser, and narrow: a proxy cannot tell the two apart. In a run with an unlimited log, all 1,555 refusals of the restarted proxy were SlowDown. |
| The test of a flow's drain rate offers 4,000 requests a second, not 3,000 | Stricter, and a new test covers the load that fits |

### Runs of the fifth audit

All passed. "Low" is the build with low thresholds. Two changes of the product followed a902be0: 32eebac, of collection beside open ballots, and 32b6fa8, of admission.
The runs of 25 and 30 minutes were repeated after them only in shorter forms.

| Commit | Run | Result |
|---|---|---|
| 9373ce2 | `-all-scenarios`; a soak of 8 minutes on 24 servers; the rolling upgrade | 422,633 and 253,227 requests |
| fcb41f2, low | `-all-scenarios`; a soak of 12 minutes on 24 servers | 416,070 and 431,189 requests |
| 0c69331, low | `bench --random-faults --audit` for 5 minutes, with two disks in each process | 666,811 operations |
| 3c182ad | The rolling upgrade | |
| a902be0, and low | Two soaks of 30 minutes | 1,595,956 and 1,545,786 requests; 285 and 452 permitted refusals |
| a902be0 | The fault run of the testing page | 6,293,415 operations; 70,786 permitted refusals |
| a902be0, 32b6fa8 | `test/health`, 24 seeds of 10 rounds each | |
| a902be0, 32eebac | On 13 machines with one core | 903,258 and 805,978 operations |
| 32eebac, low | A soak of 20 minutes | 1,005,588 requests |
| 32b6fa8 | The 18 scenarios; that fault run for 5 minutes | 367,316 requests; 1,294,062 operations |

The runs on 13 machines used `scripts/run-on-host` with `--commit-interval 20ms`, so that their load reached the fragment log. `bench --workload cold --keys 240000 --size 3KiB --clients 500 --duration 0`
met power losses of 10 and of 4 storage machines, which followed each other within 6 s. The contended load of the fourth audit came next, at 300 requests a second from each proxy, and then a read of the 240,000 keys.
No server logged damage.

**Not traced.** In the first of those runs, one GET passed its deadline while 4 servers were cut off, 54 s after 4 others had restarted. Its history was not saved. At the same point of the second run,
about 10,000 fragments were still missing, which would permit such a refusal. That run had none.

## Sixth audit

It covered versioning, the change feed, the flash tier, replication and quotas, and was made by a model that wrote none of them. It added the rules `version` and `feed`, which share no code with the checkers of
`test/versioning` and `test/feed`. The machine had 32 cores and load averages of 60 to 1,000 from other work, so no duration here is a measurement.

### What the documents promise

| Promise | Checked by |
|---|---|
| The brief and the [guarantees](../docs/user/guarantees.md): acknowledged changes stay, a read is one version within 28 requests, other answers are 503, failed changes are ordered, and four disks may be lost | The earlier rules, now also in versioned buckets and beside a feed |
| A versioned bucket keeps each acknowledged version and its tags until its deletion, and shows none afterwards. Deleting the current version makes its predecessor current. A restore copies the bytes and the last tags | `version` |
| ListObjectVersions has each version that exists throughout it once, newest first | `version` |
| A history interval keeps the last version of each interval, and each that a DELETE or a restore replaces | `version`, with an interval of 2 s |
| Enabling and suspending lose no version that has an ID | One run with throwaway code |
| The feed delivers the newest state of each changed key, never goes back, hides no version in a tag event, keeps its watermark, and resumes from a cursor. A failed change has an event once it was read | `feed` |
| A flash directory changes no guarantee, and its loss is that of a disk | `FlashTier`, and `TestVersionsAndFeedUnderFaults` |
| A replica has only states of its source, never goes back, and equals it after `--until-current` | Two runs with throwaway code |
| A quota is exceeded by about 10 s of writes, holds without the control plane, and refuses no read, delete or tag update | One run with throwaway code |
| Webhooks, gaps and retention of a feed; the expiry of versions; `ecstore restore`; keys that cannot delete; failover and failback | Not audited. Only the tests of their authors cover them |

### Findings

| Finding | Outcome |
|---|---|
| With a history interval, a dropped version stayed listed with old tags | [Fixed](bugs/dropped-version-keeps-old-tags.md) |
| A suspension under load left several null versions | [Fixed](bugs/suspension-leaves-null-versions.md) |
| With hot versioned keys, the health was never `ok`, and the waits for repair never ended | [Fixed](bugs/racing-updates-degrade-the-health.md), at the second attempt |
| A read by version ID took up to 43 backend requests, because it reads two keys | Documented. The rule permits 56 |
| The known refusal of a versioned write that has used its four probes also occurs on loopback and with an interval, up to 5 times in 85,000 requests | The rule permits it with that message and four overlapping changes of the key |

### Choices

- **No linearization for version IDs.** A deletion or a tag update changes the head and the entry at different instants, so two concurrent reads can disagree. The manual promises only what is acknowledged, and the rule compares intervals.
- **The search of `order`.** The queued writes of a hot versioned key made it take 8.8 GB and 28 s for 116,000 requests. A version now cannot be replaced before its last read, which gives 0.3 GB and the same verdicts on eight saved records.
- **No self-copies in versioned buckets.** They write a second version with the same ETag, which the model of `order` cannot identify. Restores cover a part of that code.

### Runs of the sixth audit

"Low" is the build with low thresholds. The runs from bdfd475b on kept their data on tmpfs.

| Commit | Run | Requests | Result |
|---|---|---|---|
| 2edddcdd, low | A soak of 24 servers, 10 minutes | 268,970 | Passed |
| 2edddcdd | `-all-scenarios`, stopped after 10 minutes | 26,742 | Two tests had refusals; see below |
| 2edddcdd, and with the first fix of the health | `TestVersionsAndFeedUnderFaults`, twice | 472,246 | The findings above, and refusals as below |
| bdfd475b | `-all-scenarios` | 863,206 | Passed |
| bdfd475b, low | A soak of 24 servers, 10 minutes, with each kind of bucket | 360,321 | Passed |
| bdfd475b | 24 changes between `Enabled` and `Suspended`, beside faults of up to 4 servers and crashes of proxies | 134,299 | No version with an ID was lost. The rule has no model of `null`, so its 92 reports about those versions were discarded |
| bdfd475b | A replica in the same cluster, of a plain and of a versioned bucket, while up to 6 servers failed, and proxies and the replicator crashed | 132,977, and 40,896 reads of the replica | No state went back, and all 2,454 keys ended equal |
| bdfd475b | A quota of 200 objects in a versioned bucket, with 4 servers down, and then without the control plane | 2,208 PUTs | The last success came 3.2 s after the 200th |
| cf25d86d, low | 12 scenarios with `-bucket interval` | 559,959 | Passed |
| About 0125f200 | A soak of 60 servers | 147,872 | No violation, but `scrub --wait` timed out in the versioned round |
| Just before 42713653 | One versioned round of that soak | 72,995 | Passed |
| 42713653 | `TestVersionsAndFeedUnderFaults` | 347,164 | Passed |
| 42713653 | A soak of 60 servers, 6.5 minutes, with each kind of bucket | 291,935 | Passed |
| 00f39e64 | `-all-scenarios`, on disk | | Passed |
| 38b2a56b | A soak of 60 servers, 30 minutes | 1,524,801 checked | **Failed** with one violation; see below |

**The violation at 38b2a56b** was a successful completion of 9.6 s without a version ID, on a hot versioned key. The rule excused that only from 10 s, when a heartbeat sends the headers. A fifth probe of the client sends them too, and a test in process reproduces
the missing ID that way. The soak's history was not kept, so this cause is inferred. The rule now asks whether the response really began early, and the missing ID is a known issue. A fix would have to choose the ID before the ballot that gives it its time.
The directory for the history did not exist, which ended the test before it had checked the histories of the last 4 of 22 rounds. The soak has not been repeated.

**The refusals at 2edddcdd came from a saturated disk.** For five minutes, `/proc/pressure/io` showed tasks waiting for it about 90% of the time. Two tests with separate clusters had writes pass their deadlines within the
same six seconds, and the control plane of each had found all 14 servers down. The same tests passed on tmpfs at a load average of 200.

## Totals of the runs

The sections above have the commit of each run.

| Run | Requests | Violations | Notes |
|---|---|---|---|
| All scenarios and tests on 8 AMD EPYC cores, twice, once with [low thresholds](../docs/development/audit.md#low-thresholds) | 838,703 | 0 | |
| Soaks of 30, 30 and 20 minutes, on 8 such cores each, the last two with low thresholds | 4,147,330 | 0 | 230 lost disks, 450 outages, and 313 additions, drains and replacements. All 79,584 objects ended with 14 fragments. Every refusal was permitted. |
| [`ecstore bench`](../docs/development/benchmarking.md#several-machines) on 3 proxy machines, and 20 servers on 10 machines, twice: a load of 240,000 new keys, conditional changes of shared hot keys for 5 to 7 minutes, and a read of every key | 1,709,236 | 0 | Power losses of 2 to all storage machines, also during that load, and two-way and one-way partitions. With 2 machines lost, only races were refused, and one GET while repair was probably unfinished. |
