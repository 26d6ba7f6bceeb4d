# Replacing all control members disconnected the running processes

**Found by** a tester (a model), on real processes.

**Symptom.** After each member had been replaced on a new address and servers were added, a proxy that had not restarted answered 503, while health was `ok`.

**Cause.** A process knew only the addresses of its flag.

**Fix.** It adds those of the members that join while it runs. The flag must still be updated for the next start.
`status` is `degraded`, with the problem `outdated-map`, once a running holder has lacked a map for one to two minutes. It does not examine the maps of proxies, and the metrics do not have this check.

**Cost.** One request per process every 5 s, which a member answers from memory.

**Tests.** `TestClientLearnsTheAddressOfANewMember`, `TestHealthReportsAHolderWithAnOutdatedMap`.
