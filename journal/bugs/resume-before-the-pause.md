# `control resume` succeeded before an outdated control plane had paused

**Found by** a tester (a model), on real processes.

**Symptom.** With the members on old directories and no server running, the command printed "Membership changes are allowed". The servers then uploaded their maps, and membership stayed paused.

**Cause.** Without a pause, the command checked nothing.

**Fix.** It always requires that every holder answers, and that none has a newer map. Without `--force`, a repeated command therefore fails while a holder is down.

**Test.** `TestResumeWithoutAPauseNeedsTheServers`.
