# The audit refused tag updates outside every fault, and reported a delete marker as missing

**Found by** CI, in `TestVersionsAndFeedUnderFaults/HistoryInterval` with `-seed=8096277870752627813`. One PutObjectTagging by ID got 503 after 13 ms, about 70 ms after seven killed servers were ready again.

**The cause of that refusal is unknown.** Its message was the one for every kind of refusal, and the output had only the last lines of each log. Its lines about fragments that were not found are from a fault 88 s earlier.

| Attempt, on the refused commit | Refusals outside a window |
|---|---|
| 100 restarts of seven servers and a proxy, half of them with four times the clients of versions | 0 |
| 60 restarts after longer outages, on two processors | 0 |
| 250 restarts after short outages | 0 |
| 150 restarts in virtual time, followed by about 900 tag updates by ID | 0 |

The backoff of refused connections, reclaimed tombstones and the budget of probes were read and explain nothing. That update could meet a placeholder, and then ran up to two ballots at the entry. [Placeholders](dropped-version-keeps-old-tags.md) no longer exist.
A 503 now names the refusal of the protocol, and a failed audit prints its violations after the logs.

The attempts and the later runs found two other bugs, either of which fails that test:

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A tag update of a delete marker got 404 at the start of an outage. | A second read tells a marker from a missing version, and its refusal was ignored. | That refusal is the answer. | `TestTagUpdateOfAnUnreadableDeleteMarkerDoesNotGet404` |
| A tag update got 503 beside a restore and a deletion, without a fault. | The restore had guarded the head and lost. The update found the guard and a replaced version, and could not tell that the successor had not depended on its tags. | Each conditional version counts its unguarded ancestors in the writer of its header timestamp, which costs no bytes. | `TestUpdateIsRefusedOnlyIfAGuardedChangeHasReplacedItsVersion` |

Repeating the refused update was rejected, because it would take effect on two versions.

With these fixes, `HistoryInterval` passed its seed and four fresh ones, and `EveryVersion` passed the seed of the second bug, `6909156761688475101`, and three fresh ones.
