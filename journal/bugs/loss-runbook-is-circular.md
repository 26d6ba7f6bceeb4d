# Two steps of the runbook for lost disks waited for each other

**Found by** a tester (a model), on real processes.

**Symptom.** With five lost disks and a failing one, `repair accept-loss` said to delete no lost object until `node safe-to-destroy` approved the failing server. The approval came only after the deletion.

**Cause.** An object with fewer than 10 fragments keeps its partition's former holders listed. The instruction had the steps in the wrong order.

**Fix.** The command and the runbook say to delete while the removed servers run, and to stop them after the approval. `object list-unreadable` counts the fragments of running, removed servers, so it names no object that they can serve.
`safe-to-destroy` is unchanged: until the deletion, the failing disk has fragments that a returning disk could complete.

**Cost.** The operator has to check that no readable, removed server is down while the list is taken. The list [names those that are](runbook-deletes-recoverable-objects.md).

**Test.** `TestAcceptLossAdvisesDeletionBeforeSafeToDestroy`.
