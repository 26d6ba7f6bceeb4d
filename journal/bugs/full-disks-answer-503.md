# Full disks answered 503 instead of 507

**Found by** a tester (a model).

**How it showed.** With 16 servers on full file systems of 96 MiB, about 30% of the refused PUTs of 1 MiB got 503.

**Cause.** About half of the servers were full. The others had room only after compacting the fragments of the refused PUTs, and answered `StatusOverloaded` meanwhile.
A write ended at its fifth failure, and chose its error by the majority of those five replies, although the full servers alone made every retry useless.

**Failed attempt.** The pipeline inherited the failed and full slots of the first piece. That was a wrong guess: an object of 1 MiB is one piece.

**Fix.** Five full servers always give 507, and a write that a server has refused waits for the replies that can still show them. Answering `StatusNoSpace` during
compaction was rejected, because clients would then not retry overwrites on a disk that has room. The same load had 1,946 503s in 9,748 refusals before, and none in 7,222 after.

**Cost.** The 503 of overloaded servers waits for ten replies instead of five, at most until the reply timeout.

**Test.** `TestLandingFailureDoesNotDependOnTheOrderOfReplies`.

## Open: refused PUTs keep nearly full disks without room

**Found by** a tester (a model), as a lead. Twelve clients wrote objects of 150 KB to 14 disks of 24 MiB without a pause. After the first refusals, every PUT got 503 for the 25 s of the run.

**Cause.** The disks were not full: one had 81% live data, and 11 to 16% garbage. A server refuses fragments while it waits for compaction. What that frees goes to the fragments and handoffs of PUTs that
other servers refuse, and becomes garbage again.

**Failed attempt.** Freeing a discarded fragment without its 6 s of retention left the result unchanged in two runs. A build without any retention answered 507 in one run, but reads need the retention.
Refusing fragments until compaction had restored three quarters of the headroom did not help either: every PUT got 503 in two runs.
Reserving space on all servers before any of them writes would remove the cause, at the cost of a round trip. That was not built.

**Test.** `TestKnownIssueRefusedPutsKeepDisksFull` in `test/knownissues` is an expected failure.
