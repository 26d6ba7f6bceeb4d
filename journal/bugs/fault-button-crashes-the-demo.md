# A fault button crashed the demo once it had more than 14 servers

**Found by** a tester in Chromium, after `ecstore dev add-node`.

**Cause.** Above 14 servers the fault injector reads the placement of the benchmark's dataset, to classify refusals. The demo has no dataset, and passed nil.

**Fix.** Without a dataset the injector reads no placement, since it has no operation to classify. The page still shows only the servers that it has started with.

**Test.** `TestFaultRunsWithMoreThan14Servers`.
