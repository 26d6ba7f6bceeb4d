# Commands on an outdated control plane made its old map win

**Found by** a tester (a model), on real processes.

**Symptom.** The members started on copies from before a drain, and about 20 `node maintenance` commands ran before the servers started. The servers adopted the old map, nothing paused, and health was `unavailable`.

**Cause.** Maps were compared only by version, which every command raises.

**Fix.** A process also uploads its map if that has a later epoch and no earlier one. The upload gets the next version, and replaces the effects of those commands.

**Cost.** A process reads the whole map once after its start, even if its cache has that version.

**Limit.** Changes that began no epoch, such as a new address, still lose against a higher version.

**Test.** `TestCommandsOnARolledBackControlPlaneUndoNoEpoch`.
