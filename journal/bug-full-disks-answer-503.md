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
