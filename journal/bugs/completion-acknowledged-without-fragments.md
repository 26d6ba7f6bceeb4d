# A completion succeeded although its object had lost its fragments

**Found by** a tester (a model), from reading the code, and shown on real processes.

**How it showed.** With 2 servers down, 3 more restarted with empty disks between the landing and the commit. Complete answered 200 and deleted its intact part, and the object answered 503 for good.

**Cause.** The write had failed, but 12 markers made its version current. Both the protocol and the S3 layer took a metadata read that showed the version as success.

**Fix.** A request that finds its version current lists the fragments on all slots, and lands them again from the parts unless they survive two losses. After a failed write, the S3 layer
succeeds only if it can open the object's bytes. A step that is shed after the outcome now answers `ServiceUnavailable`, since `SlowDown` says that nothing was done.

**Cost.** One round of 14 requests in a repeated Complete whose record still exists, and a read of the object's first bytes in one whose record is gone.

**Tests.** `TestRepeatedCompletionRestoresLostFragments` in the simulator, with its mutant; `TestCompletionOfAnUnreadableObjectKeepsItsParts`; `TestShedStepAfterAnOutcomeIsNotSlowDown`.
