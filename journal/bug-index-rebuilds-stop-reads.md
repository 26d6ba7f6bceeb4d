# Index rebuilds on five servers in a full restart stop all reads

**Found by** a tester (a model). **Open,** with no attempt yet.

**How it showed.** All 14 servers were stopped, and five or more got a `REBUILD` file. After the start every GET got 503 for the 30 s that were polled, and with 14 `status` named `accept-loss`.

**Probable cause.** A rebuilt server counts as an empty disk even if it has read its whole state log, so too few witnesses remain.

**Test.** The expected failure `index_rebuilds_stop_reads`.
