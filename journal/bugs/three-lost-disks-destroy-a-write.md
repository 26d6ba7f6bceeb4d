# Three lost disks destroyed a write

**Found by** reasoning on [write-backs](../write-backs.md) and by the [audit](../audit.md), which only documented it. Testers (models) showed it on real processes.

**How it showed.** With two servers stopped, 20 PUTs got 200. Three other disks were erased, all servers started, and all 20 objects were lost. If the disks were lost before the commit,
the PUT failed and its key answered 503 until an overwrite, beside an intact older version.

**Cause.** A write sent its marker once 12 fragments had landed, which survive two losses. From then on the older version can be retired or hidden.

**Fix.** It sends the marker once its fragments survive any four losses, as the code does. Four losses can leave as few as six home fragments, so each missing fragment goes to five other servers.
Conditional writes, parts and completions use the same `Write`. A [long upload](third-failure-refuses-long-put.md) lands again when it loses or gives up a server. No format changes.
The simulator now destroys four of a write's servers from its start, instead of two, before it exempts the key.

Rejected, without building them:
- Waiting for all 14 servers fails every write while one is down.
- Keeping the older version until the new one is complete cannot help, since no read may return it after the acknowledgement.
- With four servers down, 25 fragments in place of 30 would do, in a layout that each further fault breaks.

**Cost.** A write waits for the slowest of 14 servers instead of the twelfth, for at most a hedge delay and one more round. With 1, 2, 3 or 4 servers down it stores 18, 22, 26 or 30 fragments until they
have caught up, where it stored 13, 12, 14 or 14. A long upload sends its bytes so far again after one failed server instead of three.

At first a hedge marked every late slot, as before. If all servers were late, the last four to reply then got 20 handoffs, which add to the delay. A hedge now marks none while more than four are late.
Before that change the servers counted 14.1 to 14.4 lands per healthy PUT of 200 KiB and 15.7 per piece of one of 16 MiB; 29 with three servers lagging, 18 with one down and 30 with four down.

Median PUT latency in ms, in three alternating runs of the commit before 489e793 and of that one. The 14 servers shared one disk, and a machine of 32 cores with a load average near 100, so the runs vary more than the versions differ.

| Servers | PUT | Before | After |
|---|---|---|---|
| Healthy | 200 KiB, 1 client | 13, 11, 8 | 10, 17, 14 |
| Healthy | 200 KiB, 16 clients | 44, 45, 52 | 36, 54, 51 |
| Healthy | 16 MiB, 4 clients | 101, 140, 120 | 94, 178, 245 |
| 3 lag by 200 ms | 200 KiB, 1 client | 81, 86, 75 | 82, 90, 116 |
| 1 down | 200 KiB, 1 client | 15, 14, 6 | 33, 18, 28 |
| 4 down | 200 KiB, 1 client | 22, 24, 25 | 35, 19, 36 |
| 4 down | 16 MiB, 4 clients | 140, 359, 188 | 300, 208, 633 |

On an idle machine, a later commit with this and other fixes had unchanged latency and CPU under `tiles` at 20,000 operations/s. Its closed-loop preload of 20,000 keys took 3.8 s (2.9 to 5.9) instead of 2.2 s.
Handoffs for servers that are merely busy are the probable cause, which was not isolated.

**Timeouts under load.** One random fault run of 5056f26 had 26 refusals that no fault permits. The 10 in its report were PUTs that began within 0.2 s and reached their deadline. Its log was not kept, and that commit precedes the change of the hedge.
These attempts, on the shared machine at load averages of 200 to 400, did not reproduce it, so its cause is unknown:

| Attempt | Result |
|---|---|
| Three more runs of 7 minutes at 400 operations/s with seed 7, one of them of 5056f26 | No such refusal. Two failed because a recovery took over 120 s, and so had only 8 and 9 faults. Their PUTs took 1.1 s at the median, and up to 4.0 and 5.5 s |
| Eight outages of 4 servers in 4 minutes, on three commits at once | No refusal. The p99 of PUTs was 401 ms before this rule, 457 at 5056f26 and 500 with the change of the hedge. That of tag updates, which land nothing, was 334, 354 and 369 |
| 200,000 random schedules of one `Write`, with 1 to 4 silent servers and false suspicions | Each landed, and none had to wait for a reply timeout. The most fragments sent were 56, or 115 after reply timeouts |

**Tests.** `TestPutSurvivesFourLossesBeforeItsCommit`, `TestWriteLandsOnAnyTenServersDespiteFalseSuspicions`, `TestUploadOutlastsTheFailureOfFourServers`, and the simulator's `durability` check.
`TestRequestsSurviveTheLossOfAllConnections` no longer waits for 10 durable fragments, and passed 600 runs. Scripts that need a version with 12 fragments, as an earlier release leaves it, now acknowledge two fragments without storing them.
