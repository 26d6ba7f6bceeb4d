# Racing updates kept the health of a versioned bucket at `degraded`

**Found by** the audit, whose first versioned scenario waited 3 minutes for repair without any fault being left.

**Symptom.** With hot keys that three proxies overwrote and re-tagged, `ecstore status` said `degraded` in 25 of 25 polls, although no server had failed. `repair status --wait` would not have ended.

**Cause.** A writer renews the entry of a version while another request merges tags into it. The two change different registers, so the servers hold the merged state, and neither confirm names that. The record
then stays in the backlog until repair examines it, about 6 s later. The next change of an unversioned hot key would make it complete, but an entry gets none, and each overwrite makes a new one.
A health report counted every record of the backlog from before its start.

**Options.**

| Option | Verdict |
|---|---|
| A committer confirms the least state that all 14 replies cover | It changes every commit, and fails if the two commits reach the servers in different orders |
| A record remembers the states that were confirmed as complete | It changes the disk format |
| The report asks the other slots about such records, as it does for [constantly re-tagged keys](tag-updates-hide-incomplete-versions.md) | Chosen, for up to 64 confirmed objects of a partition |

**The first fix was incomplete.** `repair status --wait` and `scrub --wait` also wait for the gauge `unsettled_keys`, which still counted those records, so a soak of 60 servers timed out in its first versioned round.
The gauge now counts a confirmed entry with its fragment only after 20 s. If another slot lacks its fragment, the health report shows that earlier.

**Cost.** A report that finds such records waits for its poll intervals of 0.4 s, and sends one inventory query for their partition. Reading 65 records of every lasting backlog took a sixth of a server behind a slow host, so a report now stops at an overdue record.

**Tests.** `TestRacingUpdatesLeaveTheSlotSettled`, `TestEntryWhoseUpdatesHaveRacedCountsOnlyOnceRepairIsOverdue`.
