# The duration and the reliability of CI

## Problem

`.ci/run` took 36 to 48 minutes, because it ran nine steps one after another, and most of them wait more than they compute.
Two of five runs had also failed in tests that depend on timing. The aim was 15 minutes on 32 processors, with no check dropped and no retry.

## Measurements

No run had an idle machine. Other builds and tests shared its 32 Xeon processors, and had priority. The load average reached 180 in the first run and 320 in the second, the runs included.
Each figure is from one run, with an empty build cache and with the third-party programs already installed.

| Step | Seconds at e418b89 | Seconds at 8584b5d | CPU-seconds at 8584b5d |
|---|---|---|---|
| `compile`, `compile-race` | 85 | 80 | 962 |
| `lint` | 132 | 92 | 299 |
| `release` | 45 | 39 | 293 |
| `mutants` | 121 | 81 | 347 |
| `simulator` | 88 | 88 | 220 |
| `simulator-race` | 11 | 20 | 89 |
| `test` | 223 | 291 | 1,749 |
| `invariants` | 119 | 132 | 246 |
| `soak` | 175 | 272 | 515 |
| `rolling-upgrade` | 192 | 266 | 162 |
| `known-issues` | 36 | 36 | 24 |
| `audit` | 553 | 561 | 3,129 |
| `race` | 573 | 559 | 3,681 |
| The whole run | 883 | 934 | 11,716 |

The processor time alone needs 6.1 minutes on 32 processors. Neither run passed: both met defects of changes that were in progress, and the second found the two that are listed below.

In both runs, the last six steps began only after `test`. That step needs its processors mainly in its first two minutes, and then mostly waits, so it now shares the machine with two light steps,
and `audit` and `race` start when those end. The whole run was not measured again after that change.

`go test -timeout 30m ./...` took 15 minutes at 570a85a on 2 processors, which other work also used.

## What each change gained

| Change | Effect |
|---|---|
| One process for each race test | 1,128 tests took 302 s in 10 processes. Their durations add up to 2,537 s, and the longest, `TestCrashAtEveryFileOperation`, took 143 s. |
| Mutants in parallel, with each baseline once | 129 s with 5 at once, and 235 CPU-seconds. One mutant took 93 s of that, because its test had to reach a real timeout. That test now runs in virtual time. |
| Virtual time for `internal/storage/repair` | The durations of its tests add up to 43 s, and nearly all take under 1 s. Before, the package took 65 s with 32 tests at once. |
| Virtual time for `internal/proxy` | The package takes 27 s instead of 142 s. |
| 24 audit clusters at once | A cluster uses less than half a processor on average, so this step is bounded by its sleeps. |

## Decisions

**Priorities instead of reserved processors.** `taskset` could give the tests with real deadlines their own processors, but those would be idle while the tests sleep.
The steps without deadlines run at the lowest priority instead. This was not compared by a measurement.

**xargs instead of make or gotestsum.** The only dependency is that compilation comes first, and `go test` already prints the name and the log of a failed test.

**A larger port pool instead of smaller clusters.** The pool held 30 clusters of 148 ports. The plan was to lower the offset of the storage servers' ports, but that layout is documented, existing
dev clusters have it in their maps, and the released binaries of the compatibility tests use it. The pool had also limited the number of clusters, by accident, so the step `test` now sets `-parallel`.

**Mutants need no fixed seed.** One mutant was caught only by seed 1102148, which every change of the protocol invalidated. A script now produces its race.
For a rule without a test, the search may use 100,000 seeds instead of 20,000, and a seed counts only if it passes with the rule. Before, one of the few seeds that fail anyway could have passed for a catch.
When this was measured, no such search went beyond seed 1,120. Seeds as hints were not built, since no rule needs one.

**The audit seeds only its faults.** Its 40 clients draw their requests concurrently, so a seed could not repeat them.

## Virtual time

`rpc` accepts a connection in memory, and `virtualtime.Test` runs a cluster in a bubble of `testing/synctest`. These were the obstacles:

| Obstacle | Solution |
|---|---|
| A bubble starts in the year 2000, and several packages measure time from the start of the process | The bubble first sleeps until the present |
| Pooled operations contain a channel and a timer, which must not leave their bubble | Such tests run one at a time, with two garbage collections before and after. Pools for each proxy would not have covered those of libraries. |
| A loop of requests that take no time would stop the clock | The network has a latency of 250 µs |
| The flusher sleeps on a timerfd | It uses a Go timer for connections in memory |
| Goroutines that end at a timeout outlive the test | The bubble sleeps for 10 minutes after the cleanups |
| Waiting for a mutex stops the clock, and `UpdatePartition` held one while the committer slept | That lock is a channel |

Two conversions failed for the last reason. `TestStalledDiskNeverBlocksTheConnection` and `TestReadsShareTheVerificationOfALargeFragment` block a file operation while a mutex is held, so they stay in real time.
The tests of dead machines need the kernel's TCP, and those of the S3 layer use its poller.

The cost is coverage by accident: in virtual time no reply is late unless the test delays it. The simulator, the end-to-end tests and the audit still produce late replies.

The converted repair tests passed 110 times each, with 1, 2 and 4 processors, except the two slowest. The test with 50 restarts passed 240 times, and the converted proxy tests 12 times each.
In the very first run of the converted repair tests, one of them reported an unexpected error. Its log was overwritten before it was read, so its cause is unknown.

## What overload found

The tests of `rpc`, `coordinator`, `storage`, expiry, listings, the S3 layer and the benchmark ran twice with the race detector, in 32 processes on 4 processors. Two failed for lack of processor time:

- `TestStalledRequestDocumentsStayInTheBudget` met the server's stall timeout. It now disables that timeout, which could also have released the memory that it measures.
- `TestStalledDiskNeverBlocksTheConnection` exceeded its 30 s, of which it needs 2.6 s otherwise. It is unchanged, because a limit for each ping would miss a handler that blocks briefly.

The second whole run found two more:

- The audit's [request meter counted the polls of the catalog's log](bugs/request-meter-counts-log-reads.md).
- `TestReplayRepeatsLeasesConditionsAndSnapshots` called etcd's `ForceSnapshot`, which is a data race outside etcd's own goroutine. It now writes until etcd takes a snapshot, and requires the file.

## Detailed rules

### The order of the steps

Many tests run real processes with real deadlines, and fail if those processes wait seconds for a processor. `.ci/run` therefore orders the steps as follows:

1. The compilation runs first.
2. The steps without deadlines (`lint`, `release`, `mutants` and both simulator steps) start at the lowest priority, and use the processor time that the others leave.
3. The other steps run beside them, three at a time on 32 processors and one at a time on fewer than 12. Each limits the number of its parallel tests to a share of the processors.

### Tasks in tests

The servers of tests in virtual time run their [tasks](../docs/design/architecture.md#the-threads-of-a-storage-server) as goroutines,
whereas those of tests in real time share the event loop `testloop.Pool`.
