# A control member could panic while it stopped

**Found by** one run of the control tests, in which `TestOldClientHoldsTheUpgrade` crashed on a nil transaction of etcd's database.

**Cause.** A member calls `HardStop` before `Close`, so that it stops without a quorum. `HardStop` closes the database while the gRPC server still runs.
A serializable read needs no quorum, so it reached the closed database. No data was affected, because the member was stopping anyway.

**A wrong guess** was `grpc.WaitForHandlers`. It acts when the gRPC server stops, which is after the database has closed.

**Fix.** A gate in front of every unary request cancels those in progress and refuses new ones before etcd stops. It costs a read lock and a context per request.

**Test.** `TestMemberStopsWhileClientsRead` panicked in three runs of three without the gate.

**A second cause.** etcd also stops by itself when its member is removed. The member's comparison of hashes with its peers could then read the closed database, which crashed `TestMemberOfAnOlderReleaseIsRemoved` once under the race detector.
The comparison now runs through etcd's `GoAttach`, whose goroutines end before the database closes.
