# The runbook stopped disks that repair still needed

**Found by** a tester (a model), on real processes.

**Symptom.** Six of 20 disks failed writes and stayed readable. `repair accept-loss` counted no unreadable object, and said that the removed servers must never run again. Once they were stopped, 128 of 2,000 objects were unreadable.

**Cause.** The instruction did not distinguish such disks from lost ones, although the count relied on their fragments.

**Fix.** `accept-loss` counts the objects that have fewer than 10 fragments without the running, removed servers. It names those servers and the first 20 objects, also with `--yes`.
The command and the runbook say to keep the servers until `safe-to-destroy` approves them. That command already refused them, because they stay former holders until repair has finished.
An operator who stops them earlier has to [start them again](failing-disk-cannot-start.md). The count includes small objects that a whole copy would save.

**Cost.** By reasoning, five such servers can answer a proxy in the old epoch until it has the new map, which it gets from the control plane or from any server.

**Tests.** `TestScanFindsTheKeysThatDependOnRemovedServers`, `TestAcceptLossKeepsTheObjectsOfDisksThatFailWrites`.
