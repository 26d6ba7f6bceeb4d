# A process could miss the changes of a restored control plane

**Found by** reading the code, while looking for the cause of a stall in `TestRestoresKeepOneHistory`.

**Symptom.** A process keeps its map, and `control resume` names it as a server that does not use the current one.

**Cause.** A load consists of several reads. The first supplies the revision, and a later one can wait for a connection to a restored
or rolled-back control plane. The watch then began at a revision which that control plane had not reached, and waited silently.

**Fix.** A watch ends if the member that creates it is behind the revision of the load. A member that merely lags costs one more load.

**Test.** `TestWatchEndsIfTheControlPlaneWasReplacedAfterTheLoad`.

## The stall had another cause

With this fix, 7 of 256 seeds still stalled. The stalled client had an open connection to a member that the test had stopped: etcd can
leave a connection open that it accepts during its shutdown. A real member's exit closes it, but the tests run members in their own
process. They now shut those sockets down, and seeds 1 to 400 with 25 steps pass. Any test that restarts a member had this exposure.
