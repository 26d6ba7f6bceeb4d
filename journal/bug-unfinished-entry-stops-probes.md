# An unfinished entry of the catalog's log stops all probes (open)

**Found by** a tester (a model), on real processes.

**Symptom.** Five servers are killed while a change of the catalog is stored, and the control plane stops later. Every request then gets 503, also a HEAD for which 9 voters suffice.

**Cause.** A probe's read of the entry has to write it back, which needs 10 servers.

**Why it is open.** The five servers may have completed the write, so the entry may be a revocation that has returned. Nine fragments do not decode it, so unless its whole copy is on a running server,
a proxy cannot tell which key it revokes, and serving any would be unsafe. A proxy that has seen the entry's reservation, or reaches its whole copy, could serve the keys and buckets that it does not name.
That would only narrow the case, and was not attempted.

**Test.** `test/knownissues/testdata/issue_unfinished_entry_stops_probes.py`.
