# The runbook stopped disks that repair still needed

**Found by** a tester (a model), on real processes.

**Symptom.** Six of 20 disks failed writes and stayed readable. `repair accept-loss` counted no unreadable object, and said that the removed servers must never run again. Once they were stopped, 128 of 2,000 objects were unreadable.

**Cause.** The instruction did not distinguish such disks from lost ones, although the count relied on their fragments.

**Fix.** The prompt and the runbook say to keep them running until `node wait` ends. The tester's script loses nothing with that procedure. No Go test covers the wording.

**Cost.** By reasoning, five such servers can answer a proxy in the old epoch until it has the new map, which it gets from the control plane or from any server.
