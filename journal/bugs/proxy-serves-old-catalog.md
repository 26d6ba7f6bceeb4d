# A proxy without the control plane served an old catalog, map or cluster version

**Found by** a tester (a model); the delay of revocations by reading the code.

**Symptoms.** A proxy that had been stopped while servers were added and a key was revoked accepted that key for a whole outage of the control plane. One that had missed the rise to
version 2 let Complete and Abort both succeed. A proxy that was cut off accepted a key for 5 s after its revocation.

**Cause.** Addresses and the cluster version came only from the control plane, a failed read of the log was ignored, and a revocation waited for no proxy.

**Fix.** Without a lease a proxy asks five servers per second for a newer map. If it cannot read the log, it asks each holder of the next entry, and answers 503 while one has a marker.
It does the same if it has a log but a map of version 1. A revocation and a change of a policy or ACL wait for the proxies, and a proxy reads the log 1.5 s before its lease ends.

**Cost.** A new message. Those changes take 5 s once after a proxy was killed or cut off.

**Remainder.** A proxy that stayed cut off was awaited only once, and learned of later changes up to a second after they had returned. A revocation and a change of a policy or ACL now always
take 2 s, and a proxy without a lease holds its requests until it has looked for the next entry within the last 2 s. A shorter wait while all known proxies confirm would miss one that has started from its cache.
A read of the log per request would put one partition on the path of every read during an outage.

**Tests.** `TestProxyRefusesWhileItCannotReadAKnownChangeOfTheCatalog`, `TestProxyWithoutTheControlPlaneGetsTheMapFromTheServers`, `TestProxyRefusesLookupsBelowVersion3`,
`TestRevocationWaitsForTheProxies`, `TestRevocationHoldsAtOnceOnAProxyThatStaysCutOff`, `TestResumedProxyLooksAtTheLogBeforeItAcceptsAKey`.
