# Settlement of failed changes

## Problem

A PUT or DELETE F fails with its marker on a few servers. A conditional write C then replaces the current version B. C sorts directly after B, and so below F.
[Fences](bugs/failed-change-above-conditional-write.md) let C succeed, and left it to every later read to keep F out. That took nine rules in servers, reads and repair, and three bugs stayed open:
[a slow read returned F](bugs/slow-read-returns-a-fenced-change.md), and two states kept a key at 503 until it was overwritten ([one of them](bugs/unreadable-put-commits-fenced-change.md)).
All begin with a C that has succeeded while F was undecided.

## Options

| Option | Verdict |
|---|---|
| More rules for fences | Each earlier rule had exposed the next case |
| C always sorts above the reservation | A hidden F can be read between the check and the commit |
| Settle F, and leave C directly after B | Linearizability would need nothing further. But a disk that returns with F at any later time would replace an acknowledged C, unless reads kept the rules of fences. |
| **Settle F, and sort C above it** | Chosen. [The rules](../docs/design/conditional-writes.md#failed-changes) |
| A writer that has sent no marker withdraws its reservation | Not built. A server keeps only the highest reservation, so the withdrawal would also hide an earlier failed change. A PUT [does it now](two-rounds.md#the-reservation-of-a-put). |

A prototype in the simulator took one prepare, and required boots and reservations that were two deadlines old. Two prepares need only one deadline, which halves the refusal. They need no condition on the
boots either: a voter has waited a deadline since its start, so every write-back of a marker that it has lost has ended before the second prepare is sent.

## What the prototype had missed

Its 50,000 seeds had passed. Reading the code for multipart uploads showed that a retried completion commits the old position of its claim, which can lie between B and C.

- A retry after C found a newer version, and concluded that it had taken effect just before it. The client got 200 for an object that never existed, and C's condition had not seen it.
- A retry during C's ballot could commit between the check and C.

The second prepare therefore stores a write watermark for the key, and a version records the first timestamp of its lineage. A first plan had only the watermark. A passed claim would then have been
indistinguishable from a published one, so the upload would have ended with `NoSuchUpload` and its parts been deleted.

## A bug that only real processes showed

The wait for a running writer first ended at the reply timeout. The real driver fires that as soon as no healthy server owes a reply, which is always true while an operation sleeps. The simulator's driver does not.
Beside two writers of plain PUTs, 36 of 1,285 conditional PUTs got 503 within 60 ms. The wait now adds up its own sleeps, and `TestConditionalPutSettlesAFailedDelete` checks it against the real driver.

## Cost

A change that meets no reservation above its base sends the same messages as before. A conditional version is 16 bytes larger. A server keeps the time of each reservation in memory for 5 to 10 s.

The simulator ran 120 PUTs with `If-Match: *` for each row, with 0.1 to 0.3 ms for each message and up to 1 ms for an fsync. The failed PUT had no marker and was 6 s old.

| Situation | Version 3: successes, median | Version 4 |
|---|---|---|
| All servers up | 120, 5.2 ms | 120, 5.2 ms |
| All up, beside a writer of plain PUTs | 120, 5.7 ms | 120, 5.7 ms |
| All up, after a failed PUT | 120, 347 ms | 120, 6.6 ms |
| One server down | 120, 5.2 ms | 120, 5.2 ms |
| One down, beside a writer of plain PUTs | 120, 5.7 ms | 120, 5.7 ms |
| One down, after a failed PUT and a failed DELETE | 120, 347 ms | **0**, refused after 3.9 ms |

Seeds 5000000000 to 5000003999 ran once at each version. Under their dense faults, 4,988 of 13,574 conditional changes succeeded at version 3 and 4,828 of 13,583 at version 4, which is 3.2% fewer.
Of the refusals at version 4, 110 were for a missing voter and 8 for a deadline that had not passed.

Real processes gave the same picture: 14 servers on one machine, and four clients that each sent PUTs with `If-Match: *` to a key of their own for 3 to 4 s. Commit ba600c4 and the new code ran alternately, twice each.
Other programs kept the load average between 40 and 120 on 32 cores, so the medians show only the order of magnitude. The failed PUT was that of a proxy which was killed after its reservation.

| Situation | ba600c4: refusals, medians | With settlement |
|---|---|---|
| All servers up | 0 of 6,575; 4.5 and 3.9 ms | 0 of 6,646; 4.3 and 4.7 ms |
| All up, two writers of plain PUTs for each key | 0 of 3,089; 11.0 and 7.8 ms | 0 of 3,344; 8.3 and 9.9 ms |
| One server killed | 0 of 4,920; 7.3 and 5.5 ms | 0 of 4,290; 9.4 and 4.2 ms |
| One killed, two writers of plain PUTs | 0 of 3,385; 8.6 and 8.7 ms | 0 of 1,643; 25.9 and 12.9 ms |
| One killed, after a failed PUT | 0 of 3,554; 6.8 and 5.3 ms | **All 3,598**; 7.5 and 5.1 ms |
| All up: first success after a failed PUT | 0.7 s | 5.2 s, after two refusals |
| First success after the restart of that server | At once | 6.0 to 8.6 s, once it has caught up |

The fourth row was slower in both runs. The simulator shows no difference there, so it should be measured again on an idle machine. No plain PUT failed in any run.

With one of 16 servers killed, these are the keys that still refused conditional writes 30 s after an event. `node replace` ended the refusals within 7 s.

| Event | Refusing keys |
|---|---|
| The client closes its connection directly after a PUT | 0 of 100 |
| It closes 0 to 20 ms after it, over loopback | 9 of 100 |
| The proxy gets SIGTERM while each key is written in a loop | 0 of 30 |
| It gets SIGKILL | 0 of 30 |

A client must leave between the start of the reservation and the answer to its probe, so the window grows with its round trip.

## The disk that returns

All markers of F are on disks that were replaced. The 14 present servers lack them, so the settlement is right about everything that it can see. Then such a disk is put back.

- After C's commit, F is an old version. Nothing happens.
- Before that commit, the write watermark keeps reads and repair from spreading F if five voters lack it. But a read that reaches only ten restarted servers, one of which has F, returns F. So can a slow read that has F among
  its five votes, and then counts the markers of C for it. C follows although its condition was checked against B. C is pending on F too, so no acknowledged successor of F is replaced.
- A retried completion cannot move above F. The same read of ten restarted servers makes F replace it, at any time until repair has removed the returned marker.

**Why this stays.** A read that always answers within 28 requests cannot exclude it. Take a read that reaches only ten restarted servers, of which one has F, and count the others that show a record of C.

1. With no record, the replies equal those after an acknowledged F and five rollbacks, so the read must return F.
2. With four, it must return F too. An earlier read may have returned F as in step 1 and written it back, while the record reached only the other four servers, and five holders of F may have been rolled back since.
3. The read of step 2 must write F back to its ten servers, so the four with the record must take it. Roll those four back, and one other. If the record has also reached the four servers that the read did not, a later read can see
   one F and eight records, and must return F.
4. The same replies arise if the write-back of step 3 has reached only one disk, that disk was replaced, C has succeeded, and the disk was put back beside one other rollback. The read must then not return F.

Only a refusal or a ballot in step 3 avoids the contradiction, and a ballot needs 30 requests. An earlier form of this argument claimed that four records can also remain of a C that has succeeded. That is wrong, because the write watermark is
on all 14 servers, so any ten show it five times.

That count allows a design with a refusal. A third prepare would store the watermark, a server would refuse markers between the base and the watermark, and a read would ignore a version that five servers refuse. The read of step 3 would get 503
while one of the other four servers is down. The design was not built: an unfinished change would then fail the read of a readable object, which promise 3 forbids, and every commit would need the rule that fences had. The present
limit loses no acknowledged change, and needs an operator to put back a replaced disk. The argument is informal, and has not been checked by a model checker.

**The retried completion is not such a limit.** Its first attempt began before F failed, and any PUT that overlaps a failed change can be replaced by it later, even without a replaced disk. The settlement of a retry gives more than
the guarantees promise. It could give that after a returning disk too, if reads ignored F beside a write watermark without asking for five voters. The watermark also covers the base, so it would have to name the base, and follow a
third prepare that excludes a late marker. That was not built. The retry now [copies its object](bugs/failed-change-replaces-later-update.md#completions) above F instead.

The [tags of a failed update before an expiry](bugs/failed-tags-are-read-before-expiry.md) are the same case, with a metadata update as F.

**Tests.** `settlement_test.go` and `upload_settlement_test.go` in the simulator have a script and a mutant for each rule. `TestPassingProposalReplacesNoSuccessorOfTheFailedPut` and `TestOldDiskReplacesARetriedCompletionIfNoServerVotes` show the two limits.

## Seeds

Of 100,000 fresh seeds from 4300000000 on, two failed, both at cluster version 3. In 4300077228 the markers of an overwrite committed a fenced change, which is the limit of fences that version 4 removes. Seeded runs now count
that case instead of failing, but only below a fence of version 3. Seed 4300074345 showed an [expiry that did not wait for a slow slot](bugs/expiry-skips-a-slow-promise.md).

With that, the next 100,000 seeds, from 4400000000 on, passed. Only 127 conditional changes in them passed a settled version, so `TestRandomFailedChangesBesideConditionalOnes` matters more. It passed 12,000 schedules:
a third at each version, and a third across the rise.

## Detailed rules

### The third way to settle a reservation

The third way needs the 5 s because a commit is valid until its deadline. Each server measures them on its monotonic clock. The second prepare is needed because a server that has
missed the reservation may have answered the first just before the last commit reached it. Servers that are catching up do not count, because a read may still be spreading a marker that they have lost.

### How long a refusal lasts

While the writer may be running, the proposer reads the key for up to 2 s, so a concurrent PUT only delays it. If the reservation is still unsettled, the answer is 503 with the cause:

| Cause | Ends |
|---|---|
| The deadline of the earlier change has not passed | 5 s after its reservation |
| One of the key's servers is down or catching up | When that server, or its replacement, votes |
| The earlier PUT has a marker, but too few fragments | When repair has removed the marker |

Any successful PUT or DELETE without a condition also ends the refusal. Reads and unconditional writes are never refused for it. Without an unfinished change of the key, conditional writes succeed with four servers down.

### The timestamp after a settlement

**The new version sorts above the settled one.** After the third way, it takes a timestamp just above the fifth lowest of the 14 reported reservations. That covers every reservation that is on 10 servers, because at most four servers report a lower one. If a lost disk later returns with the marker, that marker is simply old.
The commit also ends the reservation, so the next conditional change does not need all 14 servers.

**The second prepare stores that timestamp as the write watermark of the key.** This watermark is separate from [that of the partition](../docs/design/conditional-writes.md#absent-keys). A server's reply to a reservation at or below it does not count. That stops a repeated completion, the only change that reuses an old timestamp, from
slipping in between the base and its successor. Reads, repair and proposers also do not spread a version at or below the watermark if the votes prove it uncommitted.

One case remains. All markers of the failed change are on disks that have been replaced, and such a disk is put back before the conditional write is committed. A read can then return the failed change just before
that write. Ten restarted servers with one such marker answer exactly as they would after an acknowledged write and five rollbacks, so no read can ignore it. The proposal counts as pending on every version that it passes, so it replaces no acknowledged write.
