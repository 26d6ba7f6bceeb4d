# A failed probe, or a lost entry, confirmed an old catalog

**Found by** a tester (a model) who read the code. `TestProxyAcceptsNoRevokedKeyWhileItsProbesTimeOut` then showed it on real processes.

**Symptom.** A proxy that had missed a revocation, and reached neither the control plane nor the servers of the log's next entry, answered 200 to the revoked key.

**Causes.** The probe asked whether any holder had a marker of the next entry, so a timeout counted as "no". It also counted the replies of empty servers, and ignored the snapshot.
Only a replay looked beyond a missing entry, so a proxy or an outdated control plane stopped at a lost one until `repair accept-loss` had stored a snapshot.

**Fix.** A probe consists of ordinary quorum reads, and only a successful one confirms the catalog. `Log.FindLaterSequence`, which all readers use, searches past a gap.

**Cost.** Without the control plane, a proxy answers 503 to every request while one of three partitions has no read quorum. It makes 6 metadata reads per second meanwhile.
A reader that has not seen the end of the log for 5 s makes 64 more, once. The fix made an expired confirmation [fail changes](expired-confirmation-fails-changes.md).

**Tests.** That one, `TestFailedProbeConfirmsNoCatalog`, `TestProbeDoesNotEndAtALostEntry`, `TestRolledBackControlPlaneIsDetectedAfterALostEntry`.
`TestWritesContinueWithLaggingServersAndNoControlPlane` guards the availability.
