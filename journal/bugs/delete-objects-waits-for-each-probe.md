# DeleteObjects of an unreachable client blocked listings

**Found:** by a tester (a model). A host with 16 DeleteObjects of 1,000 keys in progress lost its network. For at least 60 s, other clients' listings and large DeleteObjects of that bucket got `SlowDown`.

**Cause:** Each batch of 64 keys waited a whole deadline for the same unanswered probe, while the request held its working memory.

**Fix:** Once a key has ended with an unanswered probe, the keys that have not started get the same `ServiceUnavailable` at once.

**Cost:** A reachable client must repeat those keys too if slow servers have left one key no time for its probe.

**Test:** `TestDeleteObjectsStartsNoKeyAfterAnUnansweredProbe`.
