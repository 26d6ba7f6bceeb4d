# What a write-back must know, and the budget that pays for it

## Problem

A read or a repair could commit the version of a dead writer although three of its fragments were corrupt.
The older version was then retired, and a readable object became a permanent error. Inventories list fragments
that nobody has read since they landed, and the slot list also names those that a scrub has dropped. The
simulator did not object, because its check counted corrupt fragments too.

Two refusals had the same root, the limit of two requests per slot: there was no room to look before writing
back, so a fragment that landed after the first replies could not be used, and a failed second request was final.

## Options

| Option | Outcome |
|---|---|
| Every server verifies non-durable fragments before listing them | Not built. Abandoned fragments stay while any slot is down, so each read of a hot key would verify up to 256 of them on each server, and a large one would delay reads of the older version. |
| A server accepts a write-back only with an intact fragment | Not built, and unsound: 6 original holders, 3 of them corrupt, and 6 that accept make a quorum with 9 fragments. |
| Always probe before a write-back | Not built. It adds a round trip to the read that overlaps a write while servers lag, which is the main job. |
| Probe unless the write is under a second old, out of one budget of 28 (chosen) | Below |

The promise is 28 requests, not two per slot. A write-back is needed only while slots are unreachable or do not
vote, and those leave requests over. With *H* reachable holders, the older version lacks its votes only if at most 4
reachable voters lack the marker: 14 + (*H* + 4) probes + (10 − *H*) write-backs = 28. Non-voters break that count,
since there can be 9 without the marker (33 requests). They therefore verify in their first reply, up to 1 MiB.
Reads avoid non-voters anyway, and only keys with an old unconfirmed fragment cost anything.

Repair has no deadline to respect, so it reads the whole version through the code of a rebuild, and surveys again.

## Cost to the hot key

- **Simulated**, one key at 1,000 operations/s with 0, 3 or 4 lagging servers and fsyncs of 1 or 30 ms: the 13,382 GETs of
  each case had the same latency percentiles, to the nanosecond, and the same mean request count as at 65959e1.
- **Real processes**, `contended` with 300 keys at 800 operations/s and 3 servers lagging by 200 ms, with a counter patched in:
  907 write-backs and no probe in 25 s.
- **Alternating runs** on 4 shared cores did not resolve a difference. GET p99 in ms, before and at 99e6a4f:

  | Load | Before | After |
  |---|---|---|
  | `tiles`, 1,500/s | 78, 166, 73 | 95, 46, 226 |
  | `contended` with lag, 1,500/s, near saturation | 171, 340, 202 | 473, 676, 430 |
  | The same with 300 keys, 600/s | 10, 18, 85, 34 | 549, 18, 17, 40 |

  The second row and the 549 look like a regression, which is why the first two measurements were made. They were not
  explained, and not repeated on a quiet machine. CPU per operation in that row was 2,044 to 2,153 µs before and 2,019 to 2,129 after.

## What remains, and why

**Losses in the first second.** Take two runs in which V2 lands on 12 servers, and in one of them 3 fragments are
corrupted just after their last check, be that the landing or a verification. Every message is the same in both. The
writer must commit in the intact run, so it commits in both. Any rule leaves such a window; this one makes that of a
read no more than a second longer than the writer's own.

**An unrebuildable current version beside a newer unfinished one with few markers.** The newer one needs 10 probes and
up to 9 write-backs. Skipping the probes could destroy an older version whose servers are merely away. No durable
version can be rebuilt, so promise 4 applies. The read writes back as far as its budget goes, and the next succeeds.
It occurred in 1 or 2 of 12,000 seeds, and is a new refusal: it used to be an unverified write-back.

**A fault late in a read.** A conditional GET has spent 14 first requests and 10 fetches when 3 of the 10 turn out
corrupt, and only a newer version is intact. Until those replies the run equals one without corruption, in which the
fetches were right, and 4 requests cannot fetch 10 fragments. The 14 first requests are not always needed, so this bounds
our plan, and is no proof about every plan.

## What failed

- **Probing as soon as a target looked verifiable.** 13 of 10,000 seeds spent the budget on V2 just before a late first
  reply made V1 current. Probes now wait until no first reply can come. A read of such a key can therefore take 2 s
  once, if a slot is silent and not yet known to be.
- **Recency from slot-listed fragments only.** It is the tighter bound, but the only reporter of a marker may be
  the 13th slot to land. `TestSlotListNamesDroppedHandoffFragment` failed. Any fragment of the marker now counts.
- **Dropping the notion of a spent slot without a replacement.** A read turned to a version that its remaining 5
  requests could not fetch. A target must now be affordable, and a committed version that lacks listed fragments is first
  asked for only where the others could be.
- **Counting every fetched fragment as verified.** Seed 50890 of 7b057a0: a resent land had retired an intact copy, the
  new copy was corrupted and scrubbed, and the server sent the retired one. Only listed fragments count now.
- **Probing every slot with a fragment.** Seed 247798 of f9bc806 then lacked one request for its write-back. When the budget
  is short, a read now probes only as many slots as give 10 fragments.
- **Choosing sources by their number.** With a short budget, seed 324171 of fcd83ed chose two slots with the same index, and
  left out the tenth. They are now chosen by the indexes that they add.
- **Treating a failed verification as a failed rebuild.** That would have kept a joining server from ever reporting.

Four mutants went. "Repair counts the slot list" and "spent slots counted" patched code that no longer exists. "Fetch from
slots without fragments" and "slot list counts dropped handoff fragments" now only waste requests in their scripts, which stay.
The second audit restored these two, with scripts that check the requests.

## Two million seeds

Seeds 1 to 2,000,016 at b8643f8 had 10 failures, all of them refusals. Each fix has a script in `budget_test.go` and a mutant.

| Seeds | Cause | Fix |
|---|---|---|
| 894870, 868641 | Spare probes left requests only for the fewest write-backs, and those went to stalled disks | Spare probes only if a write-back to every lagging slot still fits. A first reply shows that a server answers probes, but not that it can sync. |
| 1312518 | Spare fetches used the requests of slots that still owed a probe, and so never got their write-back | Those requests are reserved |
| 1153691, 1827496 | A proxy paused for 3 s sent nine first requests and took the reply timeout in the same instant. It then spent its budget on what five replies suggested. | A timer that fires 500 ms late postpones the reply timeout by a quarter of the remaining time, in both drivers |
| 1252110 | The slot list named a lost fragment of a committed version, so the read fetched nine and could not afford the newer version | The slot list does not count for a version that is neither recent nor confirmed, since nothing of it is landing or retired |
| 969832 | The tenth fragment was on a joining slot, which is a last resort. The read preferred a version that needed 16 of its 15 requests. | Joining slots are asked before probes that the budget cannot finish |
| 1345639 | A slot replied as joining, joined 20 ms later, and was the only possible tenth holder | It is asked once more when all else has failed |
| 778691, 741674 | **The check was wrong.** A probe found the target corrupt with fewer than 10 requests left. The guarantees permit that, but the check knew corruption only from fetched bytes, and a probe withdraws the fragment instead. | A probe that withdraws a fragment of its own target counts as finding corruption |

Asking every joining slot again was wrong: its first reply can carry fragments, which then came twice, in 4% of the seeds.
A slot that sent fragments is therefore not asked again. Nor is any while a probe is outstanding: in seed 711382 of 0cd3460
three such requests used the budget of a write-back whose probes had only just been sent when the reply timeout fired.

The postponement first had no limit. In seed 2779234 of 42e196d it left a delete 376 ms for its commit, so it now ends 500 ms before the deadline.

Fresh seeds found two more at 42e196d. In 2292517 one of the fewest probes was late, although the budget had room for two
spare ones: a read now sends as many as leave every write-back. In 2394282 a joining slot was the tenth server, and was asked
only after the probes, with no request left for its write-back. It is now asked first when the quorum needs it.

Seeds 2,000,017 to 3,300,024 at 681c045 found three more:

| Seed | Cause | Fix |
|---|---|---|
| 2347291 | A first request after the reply timeout counts as timed out at once. The read therefore used the fallback of a plan that had been built to wait for it, and probed every slot. | The fallback needs a plan that expected no more replies. Spare probes also leave a write-back for a slot that has yet to reply, which alone did not fix the seed. |
| 2774862 | **Repair spread a version with 9 intact fragments.** Six servers had corrupt ones. One dropped its fragment between the survey and the verification, and sent a retired, intact copy. This is seed 50890 again, in repair. | A verification counts only if the next survey still lists all its sources |
| 2955301 | A former holder got another slot before it had dropped its keys, and brought back the marker of an unfinished version whose fragments had been collected | **Not fixed.** Reads are right, and the current version has 14 fragments, but that server keeps the key in its backlog until an overwrite. A joining server would have to forget its unconfirmed markers without retiring fragments that a committed version needs. |

Seeds 1 to 1,000,000 pass at d0bbb62 and 0598c7d, but that proves less than it seems. A fresh million, from 4,000,001, had five
failures at 0598c7d, against five per million at b8643f8. The refusals among them fell from five to two, and the rest were of kinds that the
first two million had not shown. Two concern [earlier tenures](catch-up.md#records-of-an-earlier-tenure), and two the read plan:

| Seed | Cause | Fix |
|---|---|---|
| 4928704 | Two versions were committed. The read chose the older, which had 10 fragments only by its slot list. | Among committed versions, prefer one whose listed fragments suffice. It never trades a committed version for a write-back. |
| 4422828 | The only current version in the first replies proved corrupt. The replies to its write-back showed a newer one, without its marker. | When no candidate has enough fragments, one probe fetches that marker and a fragment. The marker in the reply to any probe makes a candidate. |
| 14012070, found after those fixes | The fix for 1252110 applied to the choice of a target, but not to that of its sources. A short budget relied on a lost fragment. | The whole plan asks one function what a slot will deliver |
| 14897993, likewise | Two probes left at the reply timeout and took 1.4 and 2.9 s. No later timer could mark them as stalled. | A second reply timeout at 3.5 s, in both drivers. The proxy needed it more than the simulator: beside a silent server its first fires within milliseconds. |
| 19048898 and 19498778, likewise | The reply timeout fired 5 ms after eight probes had left. The read then probed the six other slots, which could not verify the version. | Beside stalled probes, such requests leave the budget of the write-back |
| 21164229, caused by that fix | A probe was lost, and the read kept ten requests for a write-back that never came | The reserve ends at the second timeout. This read is still refused, as the guarantees permit, and can commit a part for its retry. |
| 20260985, 21661856 | After fetching a version that had lost fragments, the read could afford the newer one only through handoff fragments that had landed since the first replies | The plan uses the indexes in follow-up replies. A short budget prefers slots with two, and reserves a request for each source that owes another reply. |
| 21160296 | **The simulator's host was wrong.** Its verification took a retired copy that was not among `Rebuild.Sources`, and repair spread a version with 9 intact fragments. The real host reads only those sources. | The simulator's does too |

The first fix for 4422828 repeated the slot's first request, and let the reply replace its vote. That is safe, but four seeds failed before the batch
was stopped. In one, the newer vote made a version lose its fifth vote just before its tenth fragment arrived. In the others a server sent a fragment
twice, in both traces that were read because its disk had been rolled back in between.

`BenchmarkHealthyRead` took 4.9 to 6.1 µs before these changes and 5.2 to 5.8 µs after, in five alternating runs on shared cores.

**The fifth, 4130808, was an error of the check.** It sent the final reads while five idle servers were still paused. They now wait for the pauses to end.

## The rate on fresh seeds

| Code | Fresh seeds | Refusals | Other failures |
|---|---|---|---|
| 24cfdfd | 1,200,000 from 10,000,001 | 0 | 1 |
| b61a7ee | 2,100,000 from 13,000,001 | 2 | 0 |
| With the second reply timeout | 1,900,000 between 17 and 20 million | 2 | 0 |
| With the reserve beside stalled probes | 1,500,000 between 20 and 23 million | 3 | 1 |
| 8292ad0 | 1,000,000 from 30,000,001 | 1 | 1 |

Each fix closed its case, but these counts show no fall in the rate of avoidable refusals. The plan is a greedy heuristic, and each
batch finds another schedule in which it runs short. [The simulator's entry](simulator.md#a-million-seeds-at-448a247) lists the open failure. The last two were:

- 30582462, whose fix was not tried: keep a target while a pending first reply can still complete it.
- 30964271, a [defect of the write](simulator.md#fragments-lost-during-a-commit), fixed in 4b36618.

## Detailed rules

### When a fragment counts as intact

A fragment counts as intact if it has just passed its checksums. The exception is the first second after a fragment of the version has landed. A read
then trusts the servers' lists, as the writer does, so a read that overlaps a write verifies nothing. It also trusts the marker's **slot list**, which says which
server has acknowledged each fragment, as long as that server has not restarted.

A server verifies up to 1 MiB of older unconfirmed fragments before it replies, and a voter at most 16 of them. Anything more takes a **probe**, which is a query
that makes the server verify up to 256 MiB. A probe and a write-back are two follow-ups to one slot, which the budget cannot always afford. A read that expects to
need probes, or has more than two former holders, therefore lets its first requests verify.

A server lists at most 256 fragments of other versions of a key. A read finds any further one only by fetching it.
