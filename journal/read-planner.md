# A read planner with one selection rule

## Problem

The planner of [Write-backs](write-backs.md) had grown by one case per failing seed, to 951 lines over 17 slot masks, with six
routines that each chose slots for a short budget. Fresh seeds still failed at the same rate, and it could not ask a former holder.
Four refusals of readable objects were known at 47b30e3. Each now has a test that fails on the old code.

| Refusal | Cause | Rule now |
|---|---|---|
| Seed 30582462 | A conditional GET spent 14 requests on votes without bytes, 9 on one version and 5 on another | Only its first 5 or 6 requests go without bytes. A plan starts only if a cover of real indexes fits the budget. |
| Stale `If-None-Match` while 5 servers lag by 2.2 s or more | A vote and a fetch from a lagging server take two round trips | The same, and a late slot that was asked for no bytes gets its fetch without waiting for its vote |
| GET after a DELETE that failed on 5 full disks | The read tried to commit the tombstone before the fifth vote for the object had come, and gave up each slot that refused | Such a slot remains a source |
| Reads of healthy keys while 5 of 28 servers lag | Slow reads held all memory estimates | [Below](#memory) |

## Design

- Each source has one of eight states. Events only record evidence. `decideResult` and `planRequests` read it and change nothing.
- There is no stored target. A plan whose requests are all outstanding costs nothing and so wins again.
- One greedy set cover chooses fetches, write-backs, probes, resends and former holders. Only the offers differ.
- A source that delivers a whole object would offer ten indexes, and a vote without an inventory none. Neither needs a new kind of plan.

**The aim of half the size was missed.** Deciding and planning fell from 615 lines to about 530. With the recording of replies the
total rose from 951 to about 1,020, which now includes former holders, run-time invariants and the names of mutation rules. The wrong guess
was that verification in first replies would remove probes, and with them most of `readsearch.go`. Voters of the previous release and
fragments above 1 MiB still need them, and without them such a key would get 503 until repair.

`BenchmarkHealthyRead` took 3.4 to 4.9 µs against 6.7 to 9.4 before, in three runs each, not alternated, on shared cores. It allocates nothing.

## Verification in first replies

[Write-backs](write-backs.md#options) rejected it, because each read of a hot key would verify all its abandoned fragments. It is now bounded
by 1 MiB, and on a voter by 16 fragments, beyond which the reply says that it is unverified. A key without an old unconfirmed fragment pays nothing.
It needs no new message field. It removes one permitted refusal for objects up to 10 MiB: an unfinished version with one marker takes 23 requests instead of 33.
Its cost on a hot key that has abandoned fragments was not measured.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Each planning function limits itself to the budget | One did not, and 5 of 12,000 seeds sent 29 or 30 requests | The sender applies the limit, once |
| The cheapest search wins | Three guesses at lost fragments used the requests of a write-back that ten probes would have allowed | Searches rank by their least certain source, then by cost |
| A late probe lets another version's search begin | That took the budget of the probe's write-back | While follow-ups are outstanding, only their target is searched |
| Any slot may have an unlisted home fragment | It asked slots that had the version confirmed, and had thus lost theirs | Those are asked last of all |
| A read with ten replies spends what is left | When all connections fail one by one, four resends would have settled it | After five lost connections it waits for the others |
| The bound of 16 verified fragments applies to all servers | After a mass restart, a read needed 9 probes and 9 write-backs | It applies to voters |
| Early fetches go to late slots first | Seed 1027999 of fb8121b spent its spare requests on silent slots, and lacked one after three former holders | Former holders come first |
| A late source is replaced like a failed one | Seed 1055553 of fb8121b made five guesses while a former holder's reply was on its way | Only a source that has timed out is replaced by a guess |

The last two were the refusals in 500,000 seeds. No batch of that size has run since their fix.

A stale conditional GET still takes two round trips if fewer than five servers reply promptly, since it then knows no committed version to ask for.

## The last refusals

At 1fcda39, two million fresh seeds had 12 avoidable refusals. Of 16 failing seeds that were traced, most needed 29 to 32 requests: 14 first
ones, former holders, and both a probe and a write-back to several slots. No order of follow-ups could have served those, which is why
earlier fixes of the order had not lowered the rate. The requests had to be saved before the plan.

### Finding them

| Method | Result |
|---|---|
| Fork the cluster at each client request and read again with up to 3 more unreachable servers | No refusal in 341,000 reads |
| Add interrupted writes and random faults to the fork first | None in 876,000. A failure needs exactly 10 fragments in the wrong places. |
| Hill climbing on the number of requests that a read needs (kept) | 8 in 245 core-seconds, against 5 in 14,400 for seeds. It overshoots into states that no planner can serve, so it ranks designs but cannot reach zero. |
| Skip seeds with fewer than 3 faults a round, few interruptions, or neither spares nor probes, and skip the final checks (a local patch) | 3.5 times faster. It would have kept 15 of those 16 seeds. The rates below use it. |

### Where to verify

Refusals of the search in about 3,300 seeds:

| First requests that verify | Refusals | Verdict |
|---|---|---|
| None, except up to 1 MiB on a server of this release | 30 | |
| Those after an old uncommitted marker has been seen, or at a hedge without a reply | 10 | Kept |
| Also all, while any former holder is listed | 9 | Kept from three former holders on. Every rebuild has one, and its range reads of a large key would each verify a failed upload. |
| All, always | 5 | The only rule that makes probes impossible. Rejected: while one slot is down a failed upload is never collected, and each HEAD would read up to 256 MiB on each server. |

### Rules

| Rule | Seeds that it was made for |
|---|---|
| Later first requests verify, and joining slots are asked only when the plan needs them | Eight of the eleven that were open |
| Listed fragments with a write-back rank before a slot list without one | The read fetched 8 of a committed version, and could no longer afford the other |
| A stalled follow-up reserves the cost of its next step instead of stopping the read. Reserves end before the deadline. | Reads that reached the deadline with up to 12 requests left |
| Slots that replied a timer before the marker appeared are asked again before former holders | The version landed after their replies |
| An empty former holder yields to joining slots | Deferring them was wrong when the version followed the move |
| Beside three former holders every vote verifies | One marker, and four probes too many |
| The second reply timeout asks all former holders | Six silent ones took 500 ms each |
| The query for a version that only a write-back has shown names that version | A slot that was rolled back sent a fragment twice, in one seed per million |

| Code | Fresh seeds | Avoidable refusals of reads |
|---|---|---|
| 1fcda39 | 2,000,000, unfiltered | 12 |
| With the first three rules | 4,600,000 | 7 |
| With the fourth | 4,300,000 | 5 |
| 47293a9 | 3,300,000, and 1,000,000 unfiltered | 1, and 3 |
| b4bc29d | 4,800,000 | 3 |
| With every vote verifying beside three former holders | 1,800,000 | 1 |
| fcafe1f | 1,000,000, unfiltered | 0 |
| 70ca2d4 and 61d92a5 | Over 2,800,000 | 0. Another batch had one: with all slots believed slow, a conditional GET sent 14 votes without bytes. |
| 0c48ef7, which fixes that | 2,323,315, unfiltered | 0 |

The search found 7 in 3,300 seeds at 0c48ef7. It had by then gained writes and faults during the read, so that does not compare with the 30 above.

The rules were not measured apart beyond that. Wrong guesses: treating every slot that the slot list names as a likely source asked slots whose fragments had
just failed verification; alternating between former holders and joining slots by their misses asked all four empty joining slots.

**The planner grew from 1,103 lines to 1,175,** or 943 without comments and blank lines. Only verifying always would have removed probes and their search.
Unanimous votes are no longer sorted: `BenchmarkHealthyRead` took 2.2 to 3.1 µs against 2.7 to 4.0, in five alternating runs on shared cores.

### Real processes

`test/audit/refusal_test.go`, at 70ca2d4 on a busy machine:

| Case | GETs | Refused |
|---|---|---|
| Stale `If-None-Match`, 5 of 14 servers lag by 2.2 and 2.6 s, objects of 1 and 200 KB | About 28,000 | 0 |
| 5 of 28 lag by 3 s, 300 clients, 600 KB, keys with up to 4 lagging servers | 69,169 | 0 |
| The same, keys with all 5 | 2,092 | 1,323, shed because slow reads get a quarter of the memory |
| After a DELETE that failed on 5 full disks | About 59,000 | 0. It was 7 of 19,000. |

Those 7 had spent 2 or 3 requests on digests and 5 on refused write-backs. First requests beside a tombstone now fetch, and a late write-back yields to a committed target.
No seed could show this, because the check counts a server that refuses a write-back as unreachable. A stricter check was tried. With full disks in most rounds it failed one of about
40,000 seeds, in which a live version was written back while the last votes were late. Waiting for them is what a write-back exists to avoid, so the check was not kept.
A later one counts such a server as a voter and a source, and its refusal as a fault during the read, which excuses only a read with fewer than 10 requests left or past its first 2 s. 20,000 seeds passed it.

**Two checks changed.** A request for a vote that verifies does not count as a probe, so it excuses no refusal. The redundancy check now remembers that ten slots have held a
newer version: after 4 wipes and 2 replacements it had required the fragments of a version that all 14 had superseded.

## Two failures in later seeds

**8004396405: one server, two sources.** The proxy's map was four epochs old, and listed three former holders that had since got a slot again. After following the epoch, the
read asked each of them both as a slot and as a former holder. It then lacked exactly three requests for its write-back. An unasked former holder that holds a slot is now
in `sourceDuplicate` until it loses that slot. The seed passes with 28 requests. `TestReturnedFormerHolderIsAskedOnlyAsSlot` keeps the rule.

**8004692998: the refusal was unavoidable, and the check was wrong.** With one voter, a header update had to wait for two silent slots until the reply timeout. Its proxy was paused
before that, and sent the commits 399.46 ms before its deadline. By then five more servers were paused, so 7 could answer. The check has two windows of 400 ms that must adjoin: a server
is unreachable once a request to it is older than that, and a proxy is excused if its pause ends later than that before the deadline. The second window used the nominal 5 s, but
this proxy's clock was 0.5% fast. The pause ended in the 25 ms between the windows. A slow clock had the opposite error, and was excused for 25 ms too long.
The window now ends at the deadline on the proxy's clock, and is 400 ms for every clock (`TestPauseIsMeasuredAgainstDeadlineOfProxyClock`).

The seeds that verified these fixes found another error in a check. In 8200004461 a completion inherited a tolerated loss count of −1 from its part, and the search for fatal losses, which
stops at 0, then removed any number of servers. It would also have accepted 9 fragments. A negative count now means 0: the version must be rebuildable.

In 8101677359 all 14 slots held an unconfirmed tombstone, and a server that had seen that decided to drop its fragment of the older version. Five disks were restored before the drop was
applied. The redundancy check counted newer markers only at a drop, found 9, and required the older version. It now also counts after each commit.

## Permitted refusals

`ecstore simulate --first-seed 1000001 --seeds 120000` at d4041db, with invariants, sent 3,885,949 requests and found no avoidable refusal.
Its faults are far denser than any cluster's, so the counts only rank the cases.

| Case | Refusals | Why it stays |
|---|---|---|
| Fewer than 10 servers | 382,274 | Nothing can be committed |
| Neither 5 voters nor 10 disks | 29,162 | Promise 1 |
| No current version can be rebuilt | 7,582 | Promise 1 |
| The proxy was paused | 367 | The deadline |
| A fault late in a read | 159 | The bound of 28 |
| Probes and write-backs exceed the budget | 1 | The bound of 28 |

[The protocol](../docs/design/refusals.md) has the present counts. The simulator has no large uploads, so their refusals were not counted, nor were those of contending completions.

## Memory

A read reserves an estimate before it starts. One that waits 3 s holds it a thousand times longer than the others, so closed-loop clients
soon fill the budget with slow reads. The refusal of unresponsive partitions did not apply, because a lagging server is never silent.

| Option | Outcome |
|---|---|
| The hint that a server is slow selects a second pool | Not built. A prompt ping clears that hint beside a slow disk. |
| A server that has owed a reply for 100 ms counts as lagging for 5 s, and selects the pool (014b26f) | On a starved machine, one pause sent a healthy key to the full pool for those 5 s |
| The same, for twice the time that it has owed the reply, and only if others have answered (chosen) | Reads that began before that give their estimate back at their next timer, and waiting ones choose again |

The test then still failed: the first estimate was the object's size, and a stripe with its parity takes 1.4 times that. Lagging reads
get a quarter of the memory, about 55 reads of 640 KiB, and further ones get 503 after 2 s.

## Held replies and client prefetching

[The proxy's hot path](proxy-hot-path.md) added both without timing them apart. `contended` with 2,000 keys at 8,000 operations/s for 6 s, one proxy with
4 processors, alternating, on a machine with a load of about 24. CPU-µs per operation of the proxy, and in brackets of the unchanged storage servers:

| Code | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Old planner, with both (3eece8d) | 126 (171) | 122 (160) | 125 (172) | 152 (226) |
| New planner, with both (014b26f) | 186 (308) | 126 (143) | 126 (162) | 144 (205) |
| New planner, with neither | 203 (327) | 127 (141) | 139 (188) | 154 (224) |

The proxy was 1 to 11% dearer without them, but the servers moved by −2 to 17% in the same pairs, since batching follows the machine's load. That
resolves no gain, and cannot exclude one of a few percent. Commit 17d3761 deleted both.

## A short pause of a fifth server

On a machine with a load average above 100, `TestLaggingPartitionsDoNotFailReadsOfOthers` refused 12 reads of keys with four lagging servers. Six runs on 12 busy cores did not
repeat that, but pausing one further server did: its keys join the queue of lagging reads, which grows and therefore sheds, and its mark outlasts the pause.

| Pause, nine times | Refused before | A refused read waits up to 1 s for the marks to end |
|---|---|---|
| 0.2 s | 0 | 0 |
| 0.3 s | 98 | 0 |
| 0.4 s | 95 | 11 |
| 0.7 s | 148 | 208 |

One run each. The wait is now 1.5 s, which covers the 0.5 s after which a server counts as silent; a longer pause is a fifth lagging server. A read does not wait if the
marks already outlast that. `-long` adds the pauses of 0.3 s to the test, which then failed in one of three runs before and in none of three after. A test inside the proxy's package did not fail without the change, because 16 readers never make the queue grow.

## Spooling lagging reads

The wait above, and the shedding of 63% of the reads with five lagging servers, had one cause: 300 reads of 600 KB need 252 MB for 3 s, and the budget is 192 MiB. Promise 3
does not permit those refusals, since a server that answers within the deadline is reachable.

| Option | Outcome |
|---|---|
| Ask the lagging servers first, and the others only when one has answered | Not built. The late replies come in a burst, all reads claim their memory at once, and a reply handler cannot wait. |
| Keep single fragments instead of a whole stripe | Not built. Nine prompt fragments are still 540 of the 840 KB. |
| A read beyond the lagging share writes its verified chunks to an unlinked file, and waits for ordinary memory only to decode (ed558f7, chosen) | No refusal in 1,346 and in 861 reads of keys with five lagging servers, nor in 47,825 others |

Nothing queues for the lagging share any more, so the poll after a refusal is gone. A wrong mark now costs a file, and a mark ends at the server's next prompt reply.
The test always pauses further servers, for 0.3 to 1.8 s, and checks every read. Its closed-loop clients make fewer reads than before, because they now wait for the slow ones.
The files are bounded at ten times the memory, about 2,200 reads. They are written by the goroutine that delivers replies, and a slow disk under them was not measured.

## One ranking, and four more wastes

Five million seeds had left [two refusals](simulator.md#runs-of-five-million-seeds). At that rate seeds cannot compare two planners, so finding failures came first.

| Method | Failures of the old planner | Verdict |
|---|---|---|
| Seeds with dense faults and no final checks | 1 in about a million | Hardly better than ordinary seeds |
| The same with a budget of 24 | 15 in about 250,000 | Mostly reads that use 25 to 28 requests by design |
| Count the refusals that a fault during the read excuses | 250 times as many | Mostly corruption. Of eight variants of the planner, only verifying always changed the count by over 3%. |
| Importance splitting on the number of requests | 0 in 150,000 seeds | Spares make easy reads look hard |
| The same on requests, former holders, rounds, silent slots and time (kept) | 4 in under 120,000 seeds, about 4,700 core-seconds | Seeds take about 36,000 for one. The four were all different. |

| Waste | Rule now |
|---|---|
| A conditional PUT's read stopped at 28 requests, one write-back short | The promise is about reads. The read of a change gets 84. |
| A conditional GET spent five votes without bytes before seven former holders | Beside three former holders every vote fetches, as it already verified |
| Without a plan, a read asked 13 slots for a lost version at once, and all showed a newer one | Such rounds begin with two slots and double |
| A late vote showed an old marker, and every empty slot was asked again | Only if no earlier reply has listed a fragment of it. If none has, early fetches skip the former holders. |

Completions and searches had separate rankings. `choosePlan` now ranks both by cost plus risk, and the files follow the three stages. The rules were not measured apart, but each has a script that fails without it.

| Planner | Hill climbing, 5,000 seeds | Scripts |
|---|---|---|
| Old | 14 refusals | |
| A search of 38 lines without costs or tiers (912d8b4) | 36, although a fifth of its seeds ended early on a fragment that it fetched twice | 11 fail |
| New | 11, of which two were an error of the check | |

So hill climbing shows no clear gain. Seven of the other nine need probes of an unfinished large version during a move, with four slots silent. Verifying every vote while a slot is joining would serve six,
but a hot layer with a failed upload would then read up to 256 MiB per server for each range. That was judged the greater risk.

Splitting does show one: 2 failures in about 35,000 core-seconds at 15073b0, and five million fresh seeds passed on their first run. In 9300068250 five probes were out when a newer version appeared, and the vote
of a joining slot then fetched the oldest target instead of that one, so the read was one request short. Seed 9348045102 has an outdated map, nine former holders and an unfinished write. Both are open.

Wrong guesses: ranking a former holder at a risk of 2 requests put it before probes that nearly always succeed. Asking joining slots only on demand saved 1.6 requests per hard read and no refusal.
Doubling the rounds of every search, and distrusting the slot list of a confirmed version, gained nothing. A stricter test for guesses changed no script once guesses ranked last, and was removed.

**The aim of half the size was missed again.** The nine files have 1,257 lines, or 997 without comments and blank lines. Recording replies, following epochs and the safety rules take 715 before any
planning, which is already above the 475 that were asked. Planning is 542: 71 for the top level, 143 for votes, 165 for completions and the cover, and 163 for the search.
`BenchmarkHealthyRead` took 1.9 to 2.6 µs against 1.8 to 2.3, in five alternating runs on shared cores, with medians of 2.0 for both. Its requests are unchanged.
