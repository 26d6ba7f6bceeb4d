# The probe of a distant client starves its conditional change (open)

**Found:** by a tester (a model). A client with a round trip of 300 ms sent CopyObject with `If-Match: *`, beside about 7 such PUTs a second of the same key. 6 of 7 copies got 503 in each of two runs,
and none of 38 before changes probed their client. Nothing is lost.

**Cause:** A proposer waits for the [probe](../../docs/design/client-liveness.md) between its prepare and its accept, and any other prepare meanwhile outbids it. A proof [holds for one base](../one-probe.md), so each change of the key requires a new one, and a response has bytes for four.
A condition with an ETag fails instead, so only one that survives the other changes starves.

**Not fixed:** No fix was built. A bound on the probes, or the reuse of an earlier base's proof, would let the change of a client that has left [replace a later write](client-leaves-unseen.md), which is worse than a refusal.
Proposers could instead wait for a recent promise. That is safe, but limits a key to one change per round trip of its clients. The queue of one proxy had that effect
with a probe in every ballot, and [caused more 503s](recent-proof-hides-a-departure.md).

**Test:** `TestKnownIssueProbeStarvesAConditionalChange`, an expected failure.
