# An isolated member delayed `node add`

**Found by** a tester (a model), on real processes. It came with the [reservation of node IDs](two-control-planes-assign-one-node-id.md).

**Symptom.** With one of 3 members cut off from its peers, 6 of 12 commands took over 7 s. After an interrupted command, the next one took 14 s.

**Cause.** The command's lock needs a lease, and only reads and transactions avoided a member without a leader. The lease was revoked with the command's canceled context.

**Fix.** Granting and revoking a lease avoid such members too, in all processes. The revocation has its own timeout.

**Cost.** An interrupted command waits for that revocation, up to the timeout of one request.

**Tests.** `TestRequestsAvoidAMemberWithoutALeader`, `TestCanceledAdditionReleasesItsLock`.
