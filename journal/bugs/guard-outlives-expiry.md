# Tag updates of an object that had escaped expiry got 503

**Found by** a tester (a model). After a tag update had won a race with expiry, concurrent updates of that object took 5 to 24 times as long, and up to 9% got 503, with no fault.

**Cause.** The guard of a version is never cleared, so every later update ran a ballot to resolve it, and the proxies outbid each other.

**Fix.** The reply to a commit also reports a finished ballot. If 10 holders show the same one, the update needs no ballot ([rule 3](../../docs/design/conditional-writes.md#conditions-on-tags)).
That adds one ballot pair to the commit replies of keys that have had a conditional change, in fields that version 2 already decodes.

**The first fix was incomplete.** An update that met the open ballot of another's resolution still ran its own, so updates that overlapped without a pause kept outbidding each other.
In the simulator, 400 updates at intervals of 1 ms after an abandoned expiry took seconds. An update now probes the key, and outbids a ballot only if that has not changed for 32 ms.
Each of the 400 then takes under 250 ms. The first update after an abandoned expiry takes those 32 ms and three round trips more.

| Rejected, by reasoning | Why |
|---|---|
| Accept 10 finished ballots that differ | A proposal that was adopted between two of them can still be chosen |
| A server clears the guard at an empty accept | That accept need not be chosen |

On real processes the tester's script passed with the second fix, with 0 of 5,857 updates refused. In that one run it also passed without it, so only the simulator shows the difference.

**Tests:** `internal/tools/sim/guard_test.go`, with a mutant for each rule.
