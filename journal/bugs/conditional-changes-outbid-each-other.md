# Conditional changes of one key outbid each other until their deadline

**Found by** a tester (a model): 64 creates of one key all got 503 with a reply delay of 100 ms, and so did 31 to 39% of the PUTs of 64 clients with `If-Match: *`.

| Cause | Fix |
|---|---|
| An outbid proposer could prepare again after one read, before the highest ballot had its accept | It waited 15 ms more, which spans 4 reads. [A measured backoff](backoff-ignores-slow-fsync.md) has replaced that |
| The last prepare won, so a stream of new changes starved an older one | Its round leads the time by a sixteenth of its age, up to 250 ms, from cluster version 3 |
| A proxy released its whole queue of the key after 100 ms, which is less than one change takes on slow servers | After 2 s |

| Measurement | Before | After |
|---|---|---|
| Simulator, 32 clients in a loop, round trips of 20 ms; the second fix alone | 32 of 209 refused | 0 of 186 |
| Simulator, two bursts of 256 creates, round trips of 200 ms; the first fix added | 256 refused | 0 |
| Processes, four bursts of 64 creates, reply delay of 100 ms; all fixes | 192 refused | 0 |
| Processes, 64 clients with `If-Match: *`, reply delay of 5 ms; all fixes | 192 of 193 refused | 159 of 203 |

The last two rows are single runs, at a load average of 370 to 510.

**Cost.** A proposer that a dead one has outbid waits longer. In an outage, the 503 of a queued change comes up to 2 s later.

**What remains.** Every success takes its own ballot of about four round trips, so changes whose conditions all hold are refused once they exceed that rate. No backoff can change that.
Choosing several changes in one ballot would, and was not built. `TestKnownIssueConditionalChangesExceedTheRateOfTheirKey` shows it.

**Tests.** `TestBurstOfSwapsOnSlowServersHasAWinner` and `TestStreamOfConditionalPutsStarvesNoProposer`, each with a mutant. The queue's timeout has no test of its own.
