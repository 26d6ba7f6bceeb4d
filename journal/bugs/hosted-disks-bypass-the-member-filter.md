# The disks of a storage host could write to the control plane of another cluster

**Found by** a tester (a model) who read the change that gave a host [one control connection](../storage-host.md#one-control-connection). No release has the bug.

**Symptom.** A disk stored its incarnation in a control plane with another cluster ID, such as that of a rehearsal. A member of an earlier
generation also accepted its requests, including the claim of a first start.

**Cause.** A member refuses a process by the map in the headers of a request. On the shared connection that map came from the client's own
context, so a request with the caller's context had no such headers, and passed as an operator's.

**Fix.** The map belongs to the `Database` value of each disk, which adds the headers to every read and transaction. It has no cost.

**Test.** `TestDiskOfAHostWritesNothingToTheControlPlaneOfAnotherCluster`.
