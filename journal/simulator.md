# The simulator

## Problem

The rules had been run only in an abstract model of one key, without corruption, clock drift or
membership changes, and that model still showed three availability defects. The Go code also differs
from any model: it hedges, hands fragments off early, abstains, and follows cursors. The simulator had to
run that code itself, and judge it without sharing its mistakes.

## Decisions

**A refusal is judged from true state, not from the faults.** The obvious check, "a refusal is fine if a
fault overlapped the request", passes nearly everything in a schedule full of faults. Here a fault only
removes a server from the reachable set, and the check asks whether the remaining servers sufficed at
every instant. Records are immutable and chained, so the history needs no snapshots, and the same chain
restores old disks and loses confirms. In 150,000 seeds this explained 648,000 refusals by the state
alone, and left 969 to a fault in the request. Ten of the defects below were found by this check.

**Recovery runs on coroutines.** `protocol.Recovery` is blocking code over a `Host`. `iter.Pull` runs it
inside events, so the simulator executes the real orchestration and stays deterministic. A task that
reports `Idle` is parked until something changes, and a run ends only when the event queue is empty. That
turns "idle servers do nothing" into a check, and exposed defect 6.

**Mutants by overlay.** Switches in production code were ruled out, and corrupting messages cannot express
most broken rules. One build per mutant would cost a compile and a link each, so all patches go into one
overlay and an environment variable selects one. [Named rules](fault-budget.md) replaced this later.

**Swarm parameters were not enough.** With independent draws, catch-up dropped a marker whose tombstone was
gone 8 times in 50,000 seeds. A profile for deletes, long idle periods and old disks raised that to 267 in
30,000, and found defects 7 and 10. Likewise no seed in 20,000 caught "no wait before catch-up", even
after the `votes` check was added. A fault that rolls a disk back between its acknowledgement and the
quorum catches it in seed 182.

**Cost.** A seed took 3.6 ms with client requests alone, and takes about 9 ms with recovery: 41 requests,
46,000 allocations, and a flat profile. Probes between servers during outages are the largest part.

## Defects found

| # | Found by | Defect | Fix |
|---|---|---|---|
| 1 | `refusal`, 2 in 20,000 seeds | The inventory listed 8 fragments of the present boot, and left the rest to the slot list. That omits a fragment that lands after the commit. | One bound of 256 |
| 2 | `refusal`, about 10 in 20,000 | A HEAD that might not write back sent no second request, and missed a commit that had completed since | Ask the lagging slots again |
| 3 | `refusal`, 2 in 150,000 | Wrong hints and hedges sent handoff fragments to every healthy slot, leaving no host for the slots that had really failed | A host whose handoff proved unnecessary takes another |
| 4 | `refusal`, 1 in 150,000 | Without an attainable target a read asked for the oldest current version, although only a newer one could have gained fragments | Prefer a version whose fragments may have landed |
| 5 | `refusal`, 1 in 150,000 | A read switched its target without sending anything, and then spent the last slot on the wrong version | Switch only with a request |
| 6 | `convergence`, 4 in 10,000 | A server that gained and lost a slot between two recovery steps kept its records for ever | Remember the epoch of the drop |
| 7 | `convergence`, 1 in 150,000 | **A deleted object came back.** See below. | Never write back a tombstone that may be reclaimed |
| 8 | `refusal`, 1 in 200,000 | A slot that reported the target without a fragment was asked for it anyway, and was then missing from a write-back | Replaced by the fix for 9 |
| 9 | `refusal`, 1 in 60,000 | The same for empty disks, after the slot list had promised a handoff fragment that was long dropped | Ask only slots with counted fragments while the healthy ones suffice |
| 10 | `convergence`, 3 in 200,000 | Everybody restarts while a tombstone is left on exactly 5 servers. The key answered 503 for ever, without any loss of data. | A current tombstone means absent once all 14 have answered |
| 11 | `durability`, 1 in 200,000 | Repair counted slot-list entries that a scrub had dropped, and spread an unrebuildable marker | Repair counts inventories only |
| 12 | `refusal`, 1 in 370,000 | The dropped handoff fragment of 9 again: the read spent its second requests writing back the tags of a version with nine fragments | Ignore the slot list on a server that has confirmed exactly that version |
| 13 | `refusal`, 1 in 370,000 | A late reply from before a restart replaced the clock sample of the new boot, so a concurrent read's write-backs all expired | A sample of another boot counts only if its request was sent later |
| 14 | `refusal`, 1 in 630,000 | A version counted as attainable through slots whose second request had gone to another target, so the read spent its last slots on it | Do not count those slots |

Defect 7 was my own first fix for 10. A marker that only non-voters report is not believed when another
server has reclaimed a newer tombstone. I exempted tombstones, reasoning that a tombstone and an absence
give the same answer. They do, but the read then wrote an old tombstone to the servers without a marker.
Those no longer reported an absence, which was the only evidence against a live marker on other old disks,
and catch-up spread it. 50,000 seeds passed with that bug. The second fix returns the absence and writes
nothing. A variant that needs only 10 replies and a confirmed tombstone is wrong as well: the holders would
forget the tombstone while 4 unreachable voters still have the version below it.

I wrote the fix for 12 together with that for 9, and took it out because my script could not tell the two
apart. The next batch of seeds found the case that needs it.

## The three defects of the abstract model

| Defect | Outcome | Script |
|---|---|---|
| Truncated inventories | Fixed (1) | `TestUnlistedFragmentBehindManyAbandonedOnes` |
| A fragment that landed late | Fixed when the commit arrives too (2, 4). Otherwise unavoidable: the second request is the first chance to learn of the fragment, the write-back rule forbids sending the marker before that, and there is no third. A retry succeeds. That argument assumed two requests per slot, and fell with [one budget](write-backs.md). | `TestCommitCompletesAfterFirstReplies`, `TestFragmentsLandAfterFirstRepliesWithoutCommit` |
| A handoff fragment dropped just after two disk losses | Fixed: handoffs go only when all 14 home fragments were seen, so four unnoticed losses are survived | `TestHandoffFragmentsDroppedJustAfterDiskLosses` |
| Catch-up adopts an unrebuildable marker | Fixed: the server abstains. With 5 such markers and no voters the key still answers 503 until it is overwritten, because an acknowledged write with 5 rolled-back disks looks the same. | `TestEverybodyRestartsBesideFourUnrebuildableMarkers`, `...Five...` |

## Mistakes in the checks

Each was corrected by stating the promise more exactly, and no seed was dropped.

- The fault budget counted handoff fragments, and so allowed five home fragments to be corrupted.
- A version held by all 14 slots, but never confirmed, did not count as committed, so collecting its
  predecessor looked like a loss.
- A corrupt fragment in a second reply, and an epoch that reaches a server during the request, were not
  recognized as faults in that request. Nor was it known that a joining slot counts only in its newest epoch.
- An old disk from before a server's tenure was credited with fragments that the server then drops.
- A simulated server forgot a planned move in a restart, and dropped its copy. A real one stores it with the map.
- A planned move could complete, and exceed the budget, after the final checks had begun.
- Porcupine ran for over a minute on one history with many failed PUTs. A failed change that nothing
  observed is now left out, which only removes explanations, and an update names the version it changed.

## Second review of the checks

The corrections above were reviewed against their commits by a model that had not written them. Each of them holds. The
checks were nevertheless weaker than the promises in these ways:

| Weakness | Now |
|---|---|
| A write-back could count corrupt and scrubbed fragments, and was not checked for 10 s after any loss | It needs 10 fragments that were intact when its sender began, unless the write is under a second old. See [Write-backs](write-backs.md). |
| Any epoch change excused any refusal, of writes too | It excuses only a read without requests or time for another round. See [Resends](resends.md). |
| So did any failure of a server that had answered a read | The same condition. That found reads which waited for a silent slot until their deadline, with another version at hand. |
| Any pause of the proxy excused a refusal | Only one that lasts until the deadline |
| One connection error made a server unreachable | It takes two |
| A version counted as committed because the protocol said so | 10 servers must have held it |
| One version lost beyond the tolerance switched off the retirement check for its key | Only for that version |
| The budget check ignored what a download may still send | It counts the spare slots |
| Multipart parts and unverified streams were not simulated | Both are |

One remains. A run with more than four empty disks is not required to converge. Corruption of any key also removed a
server from the reachable set of all requests in progress, and now does so only for that key.

The two "states that need an overwrite" were documented as needing restarts of all but four servers. The first needs
fewer: with 8 markers of an unrebuildable version, two restarted servers abstain for good. That cannot be told from an
acknowledged write whose other two holders were rolled back, so only the text changed.

## Fragments lost during a commit

At 8292ad0, seed 30964271 left an acknowledged write with 9 fragments. The first diagnosis was that three replacements
exceed the promise of two losses, that the proxy could not know of them, and that the fault budget had miscounted. A model that
had not written the code then read the trace:

| Time (ms) | Event |
|---|---|
| 743.556 | Slot 11 is replaced |
| 743.810 | The PUT begins in epoch 1 |
| 743.931 | Slots 2 and 9 are replaced |
| 744.094 | 12 fragments have landed, 3 of them on those servers. The PUT sends its commit. |
| 744.225, 744.349 | Commit replies tell the PUT that slots 11 and 2 were replaced |
| 744.489 | The PUT succeeds, **knowing of only 10 fragments** on slot holders |
| 745.833, 746.800 | The late fragments 4 and 5 are refused for their epoch, and are not resent |

The proxy did know of two replacements, and a single further loss destroyed the write. It discarded the markers of replaced
servers, but stopped tracking fragments at the commit. The `durability` check had the same exemption, so only the final
`convergence` check noticed. A disk wiped between a land and its commit had the same effect.

| Option | Outcome |
|---|---|
| Charge the earlier replacement to the fault budget | Not done. The budget does omit it, but correcting that would have hidden the defect. |
| Only refuse the PUT | Not tried. The marker is committed by then, so the key would still be unreadable. |
| Let a new holder copy from a replaced server | Not tried. A server that is replaced as lost may be gone. |
| Continue landing until the result | Chosen (4b36618). The proxy still has the bytes, and a write without a failed or late land sends no further message. |

A large object cannot land a fragment again, so it is refused if the rest do not survive two losses. The error is
`ErrUncommitted`, because a multipart completion takes `ErrNotLanded` to mean that nothing is visible.

Without its exemption, the check fails the old code at the acknowledgement, in that seed and in three new scripts. With the fix the
seed lands all 14 fragments. Its PUT then gets a permitted 503, since 3 slots are joining and 2 are cut off.

## A rollback that outlives its server

Seed 8002572877 failed the `votes` check: five voters had an object whose acknowledged DELETE had been reclaimed. The first
suspects were the ranks and floors of conditional writes. They have no part in it.

| Time (s) | Event |
|---|---|
| 39 | All 14 slots reclaim the tombstone |
| 56, 63 | Slots 1, 2, 5, 8 and 9 get disks from before the DELETE, and all servers restart. The key answers 503, as documented. |
| 103, 151 | New holders of slots 8 and 9 cannot read the key, inherit the old marker, and abstain as stale |
| 104, 152 | Their joins end. The fault budget stops counting the two predecessors, and counts 3 servers with lost data. |
| 183 | It permits an old disk in slot 0 and an empty one in slot 3. **Seven** slots have lost data, and six report the object. |
| 184 to 187 | Six witnesses outvote the reclaimed timestamp, and catch-up adopts the object |

The protocol assumes at most 5. An inherited slot is the predecessor's disk on another server, so the loss moves with it, and six
restored disks without any replacement give the same reports. The check was right and is unchanged; the budget was wrong.

| Option | Outcome |
|---|---|
| Inherit no marker at or below the reclaimed timestamp | Not tried. Most live objects are below it, and the slot would lose their acknowledgements. |
| Count an inherited slot as empty | Not tried. That removes inheritance, which exists for partitions without a quorum. |
| Charge the loss to the new holder until it has caught up | Chosen. Only a holder that inherits from a server with lost data is charged, and its slot counts once. |

The limit remains real: replacing a rolled-back server does not end its rollback while `repair.abstaining_keys` is above 0.

## A fragment that landed after its confirm

Seed 8001099631 left one fragment for good. A server with a handoff fragment got the confirm, then its home fragment, and
no commit yet. That disk was restored after the object's tombstone had been reclaimed. Collection spares a fragment that is committed
during its inventory query, and took "no timestamp before, confirmed now" as the sign. But only a commit or confirm *after* the
landing sets the timestamp, so every pass spared this fragment. Collection now also checks whether the record had the confirm before the query.
Setting the timestamp at the landing was the alternative, but would not free the fragments in existing records.

## Runs of five million seeds

| Commit, first seed | Seeds | Failures |
|---|---|---|
| a07ca00, 8000000001 | 5,000,004 | 32. In 28, a delete that depends on tags kept losing its ballot beside lagging servers, whose unanswered requests held all its message tags; it then reported a missing quorum. A step now waits for free tags. The other four are above and in `read-planner.md`. |
| 64ebbee, 8100000001 | 4,662,313, stopped early | 1, an error of the redundancy check |
| 2f0753e, 8400000001 | 5,000,016 | 2 refusals at the deadline, both unavoidable |
| 06912f4, 9200000001 plus 0 to 4 and 47 to 51 million | 5,000,000 | 0. The new case of former holders below excused none of them. |
| edcb2ce, 9400000001 likewise | 5,000,000 | 1 refusal, 9401253440. With all slots believed slow, 14 votes left at once without verifying. An outdated map and five probes then left one of two write-backs. Such votes now verify, as at a hedge. |
| 86413aa, 9400500001 likewise | 2,873,171, stopped early | No refusal, but the two failures at the end of this page |

In 8400209803 the confirmed version had nine reachable fragments, and any of 7 former holders could have had the tenth, so promise 3 made the read ask them all. That left 7 requests.
The only readable version was an unfinished one with one marker, which needs 9 write-backs. No planner can do both, and promise 4 permits the refusal. The check already accepted it
whenever one of the queries happened to verify. It now also does if more than 4 went to former holders.

In 8400764490 the proxy resumed 423 ms before the deadline of a header update. The reply to a write-back was then lost, 388 ms before the deadline, and so within the 400 ms in which a server
still counts as reachable. The check allowed for one round after a pause, and an update has up to three. It now also accepts a pause that ends within 1.2 s of the deadline, if from then on the request
always awaited a reply that was not yet late. Aimed pauses still fail it about 6 times in 100,000 seeds with a million pauses, in which a lost message or a silent former holder had to be replaced in the last half second.
Ordinary seeds have an estimated 600 such pauses per million, which makes that about one failure in 300 million seeds.

Two more changes of the check came with these. An update is no longer excused by its number of requests, since it may send 84. And a former holder that had got a slot back counted as reachable even
when that slot was silent, because the read rightly never asks its second source. That was three of the failures of the searches.

A read's pings are none of its calls, so the check did not see a lost one. That failed 2 of 8,000 seeds with aimed pauses (6619 and 7205), in which a ping was lost about 420 ms before the deadline.
The check now treats it as a fault late in the read, but only if the read ends at its deadline, and the ping left after the first 2 s and had no outcome for 400 ms.

Seed 6000238766 failed `convergence` at cluster version 3. A move ended 10 s after the last fault, and took the fifth vote against a fenced version. That is a [limit of fences](../docs/formats/fences.md#limits),
for which the end of a run overwrites the key. The simulator had looked for that state only once, before the move, and now looks again after its wait for convergence.

## Two failures with proposals

These are the first diagnoses. `open-ballots.md` has the fixes, neither of which is the one suggested here.

**9448655023, `durability`.** A conditional PUT's proxy died after its accept had reached a few servers. All of those lost their slots, so the 14 voters showed the version as abandoned, and a former
holder dropped its fragment. Three acceptors then got their slots back with the proposal, and repair committed it with 13 fragments. The check had promised 4 tolerated losses. Nothing was lost, but more drops
could leave as few as the 10 that the adoption verifies. Not tried: a returning server discards its proposal, like a leftover marker.

**9449637935, `convergence`.** A key has a proposal without fragments, and three markers of a failed PUT that a conditional version has overtaken. Every 6 s a resolution accepts the proposal again instead of cancelling it.
The likely cycle is that the markers prevent the cancellation, and each accept renews the records, so `forgetAbandoned` never finds them aged. Not tried: an expired fragment of the marker's version counts as its age.

## A million seeds at 448a247

Of a million fresh seeds at commit 448a247 (`ecstore simulate --first-seed 970000001 --seeds 1000000`), five failed. Seed 970346888 was a
[fault of the simulator](bugs/simulator-overwrites-upload-record.md), and passes now. Three needed [fences](../docs/formats/fences.md), which version 4 does not create. At version 3 the checks permit those cases. The last, 970999619, was an [expiry that did not wait for a slow slot](bugs/expiry-skips-a-slow-promise.md).

The [searches](../docs/development/simulator.md#search-for-refusals) still find avoidable refusals:
`SplittingFinds` about one in 5 core-hours, `PausesNear` 6 in 100,000 seeds, and `SearchFinds` 9 in 5,000.

`go test ./internal/tools/sim -run FourCrashes -script-orders 300` crashes 4 servers during a move in 7,200 schedules, without a refusal.

## How often each permitted refusal occurred

These counts are per million requests, in five million seeds with 182 million requests, before cluster version 4. The simulator's faults are far denser than
any cluster's, so the counts only rank the [cases](../docs/design/refusals.md). The other cases were not counted or not simulated.

| Case | Per million |
|---|---|
| Fewer than 10 slots are reachable | 78,000 |
| A conditional change is outbid, loses its decision, or meets a proposal with too few fragments | 8,700 |
| Neither 5 voters nor 10 non-empty replicas are reachable | 6,800 |
| No current version has 10 reachable fragments, or a tombstone is partly reclaimed | 1,800 |
| A metadata update races with an expiry | 1,500 |
| The proxy is paused until shortly before the deadline | 130 |
| A fault occurs late in a read | 11 |
| An unfinished version needs too many probes | 0.04 |
| More than 4 former holders were asked for an older version | 0 |

## An open refusal at cluster version 4

Two more seeds failed the refusal check by its own fault, both with a paused proxy. In seed 9100730447, one of 778,023, the proxy was paused for 8 s after the accept of a
conditional PUT. The check permitted that only with `ErrDeadline`, and a proposer reports its deadline as `ErrUndecided`. In seed 21088 of the search for pauses, a PUT resumed 444 ms before its deadline
and waited 400 ms of that for lost replies. The check took the few nanoseconds between that wait and the next request for idle time.

Seed 81000123495 failed the check of a refusal for an unsettled change, again by the check's fault. The fifth voter without the reservation was paused for 2.2 s, and promised after the prepare had timed out, during the read
that follows it. The check counted every promise up to the accept. It now ends the prepare at that read, as the check for missed promises already did.

Seed 731954303634 failed it for a refusal that no planner avoids. The committed version had nine reachable fragments, so the read had to ask all four former holders for the tenth. The unfinished version
then needed nine write-backs and two more requests to former holders, which makes 29 with the 14 votes. The check had assumed that ten follow-ups always suffice, because a write-back also fetches. A former holder takes no
write-back, so the check now adds the least number of requests for its fragments. `TestSearchOnFormerHoldersLeavesPartOfWriteBackForRetry` has the case.

## A million seeds at 38b2a56b

Two of the million seeds from 960000000000 failed, and neither gave an answer that the guarantees forbid. The next section has the first.

In seed 960000960335, a read with nine spare votes asked all 14 slots without fetching, beside four moving slots and two empty servers. Its other 14 requests found only nine fragments, so it got an avoidable 503.
The simulator had only just begun to draw nine spare votes, which a proxy uses for a contended tile. The planner should keep requests for the fetches when a partition has former holders. That is not built, and the seed is an expected failure.

## A completion between a fence and a failed change

Seed 960000703990, at cluster version 3, failed with "PUT#59 replaces the acknowledged PUT#67". PUT#59 had failed with one marker, and the conditional PUT#67 had fenced it. A retry of a completion, which overlapped PUT#67,
then sent the version of its first attempt, which sorts between the two and is no fence. A GET returned that version, and repair then committed PUT#59.

The check was wrong. PUT#59 replaced the completion, which no client had seen succeed and whose first attempt had preceded it. The [guarantees](../docs/user/guarantees.md#failed-changes) permit that order, and the history is linearizable.
`checkFence` now permits it only for a fence of version 3, and only if the completion is already committed, sorts between the two, began before the failure, and was sent by an attempt that had not ended when the conditional change began.

A conditional version of format 4 sorts above both, so the case needs a fence. With a stored one it also occurs at cluster version 4, where the retry gets 503 while the failed change is unsettled.
The tests are `TestFailedPutFollowsACompletionThatReplacedItsFence` and `TestRetriedCompletionThatReplacesAStoredFenceIsRefused`.
A second reader, also a model, compared that check with the guarantees and the limits of fences, and found that it permits no more than they do.

## Seeds with a bias

After the fix for [displaced reservations](bugs/displaced-tag-reservation.md), three temporary variants of `drawConfig` aimed at the conditions of earlier rare failures. None failed, and they were not kept.

| Bias | Seeds | Requests |
|---|---|---|
| One hot key, abandoned updates, clock steps, lost and slow messages | 96,589 | 5.6 million |
| Conditional changes and uploads beside moves, pauses and two other frequent faults | 76,679 | 3.6 million |
| A further focus profile, with every kind of request, duplicates and delays of up to 8 s | 69,395 | 3.6 million |

## Detailed rules

### The shares of the seeds

Half of the seeds run at cluster version 4, a quarter at version 3, and a quarter upgrade during the run.
In six of seven seeds the proxies [propose timestamps](../docs/design/writes.md#two-rounds), and in some they do so with a wrong clock.
