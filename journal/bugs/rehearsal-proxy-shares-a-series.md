# A rehearsal's proxy accepted a revoked key if the real log had its series

**Found by** a tester (a model), on real processes.

**Symptoms.** A backup preceded a revocation and a real forced resume. It was rehearsed, and a real proxy started on the rehearsal's directory. That proxy accepted the revoked key.

**Cause.** Both restores began the same series with different contents, and a probe compared only numbers.

**First fix.** While a proxy's copy is at the start of a later series and not from the current control plane, each probe first applies the log's checkpoint, or the snapshot after a trim. The proxy's unlogged revocations stay in effect.

**Its cost.** In that state each probe reads the whole checkpoint, the lookahead is off, and the proxy answers 503 while the checkpoint is unreadable.

**Fix.** That special case was deleted with [the rules against a second history](../catalog-log.md#one-history). A rehearsal has another cluster ID, and the number and the unlogged revocations in a file of an earlier release are ignored.

**Test.** `TestProxyWithoutTheControlPlaneRebuildsACacheOfVersion3`.
