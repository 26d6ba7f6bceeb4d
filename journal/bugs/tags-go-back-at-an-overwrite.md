# The tags of a version went back when it was overwritten

**Found by** a tester, which is a model. A client read the current version and then the same version by its ID, and 77 of 7,671 such pairs had older tags in the second read. No acknowledged update was lost.

**Cause.** An update committed at the head after a writer's last read of it, and reached the entry only afterwards. A promotion had the same window. The seeded test checked only acknowledged tags, and with the new check it failed 1,358 of 20,000 seeds.

**Options.**

| Option | Verdict |
|---|---|
| The replacement of the head is conditional on its tags | A prototype still failed 45 seeds, and one abandoned update refused 11 of 20 PUTs |
| Servers refuse the tags of a head that is being copied | They would refuse the write-backs of GETs too |
| Every update writes the key of the entry first | It doubles the writes of each update, although the entry usually does not exist |
| An update writes an existing entry between its reservation and its commit, and a copy waits for the updates that are already reserved | Chosen. It failed none of those seeds |

A first form of the chosen rule settled the key inside the update, whose promotion then waited for that same update. The update now ends, settles and starts over.

**What remains.** A copy cannot tell a slow update from a failed one. It waits only until the reservation is a second old, so the tags of an update that stalls for longer can still go back until it ends, and for good if its proxy crashes.
Waiting for the whole deadline would stall a write for 5 s after each abandoned update. Tags that replication merges, and the updates of a proxy of 2edddcdd, do not write the entry first.

**Cost.** One more read before the commit of each tag update in a versioned bucket, or two for a noncurrent version. A write waits for the running updates of its key, and up to a second after an abandoned one. Neither was timed.

**Tests.** `TestOverwriteKeepsTheTagsOfAnEarlierUpdate`, `TestOverwriteKeepsTheTagsOfALaterUpdate`, `TestTagsOfAnEntryDoNotGoBackAtItsPromotion` and `TestRandomSchedules`. `TestKnownIssueTagsOfAStalledUpdateGoBackAtAnOverwrite` shows what remains.
