# A spare from an earlier rehearsal removed a real server

**Found by** a tester (a model), on real processes.

**Symptom.** A rehearsal adds a spare and replaces a server. The real control plane is restored later, and the spare is then added on its directory from the rehearsal. The real server becomes `removed`, and membership pauses.

**Cause.** The rehearsal's generation is now the lower one, so the members accept the spare. `mergeMaps` takes the epochs and removals of a lower generation from any server.

**Attempt.** Two fixes were examined in the code, and neither was implemented.
Merging only from a server with slots in the stored map would ignore a real server that joined after the backup and missed a forced resume, although its epochs are real.
Merging only from an ancestor generation needs the ancestry in the map, which is a change of its format.

**Fix.** A rehearsal has another cluster ID, and version 4 discards the maps of earlier rehearsals. See [One history](../one-history.md), also for the cost.

**Tests.** `TestRehearsalIsAnotherCluster`, `TestDirectoryOfAVersion3RehearsalIsDiscarded`, `TestRehearsalOfVersion3DoesNotAffectTheUpgradedCluster`.
