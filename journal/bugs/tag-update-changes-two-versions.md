# One tag update changes two versions

**Found by** a tester, which is a model. A history checker saw it three times in 20 runs of 25 s with self-copies, and a script with one lagging server showed it for 23 of 24 updates.

**Symptom.** An update without a version ID reported the new current version, and the previous one had its tags too. If the new version was a delete marker, the update got 404 although it had taken effect.

**Cause.** An update [merges into an existing entry](tags-go-back-at-an-overwrite.md) between its reservation and its commit. A late reply to the reservation can show the guard of a self-copy. The update then starts over,
because it has sent no marker to the head, and finds the version that has replaced the first.

| Option | Verdict |
|---|---|
| Finish the update on the first version, and report that | A self-copy may have replaced it without the tags, so the current version would lack an acknowledged update. |
| Ignore guards after the merge | Those tags would be readable at the head, and then missing from the self-copy. |
| Refuse the update if it finds another version or none | Chosen. A failed change may take effect once. |

**Cost.** Such an update gets 503. No request is added.

**Test.** `TestUpdateThatStartsOverAfterItsEntryIsRefused`.
