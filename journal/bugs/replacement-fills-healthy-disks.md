# Replacing a host filled the healthy disks

**Found by** a tester (a model), before a release. With disks at 79%, a failed host was replaced by an empty one. That got a fifth of the lost slots, the others reached 90%, and PUTs got 507.

**Cause.** The rule that spreads a rebuild over six hosts had no bound on the load of a destination.

**Fix.** It passes over a server that is 3% above both the mean load and its own previous one, unless the first choice is as full. A like-for-like replacement is therefore mostly rebuilt on the new host, over its one link.

**Test:** `TestReplacementOfAHostPrefersItsEmptySuccessor`.
