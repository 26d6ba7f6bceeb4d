# Tag updates of an object that had escaped expiry got 503

**Found by** a tester (a model). After a tag update had won a race with expiry, concurrent updates of that object took 5 to 24 times as long, and up to 9% got 503, with no fault.

**Cause.** The guard of a version is never cleared, so every later update ran a ballot to resolve it, and the proxies outbid each other.

**Fix.** The reply to a commit also reports a finished ballot. If 10 holders show the same one, the update needs no ballot ([rule 3](../docs/design/conditional-writes.md#conditions-on-tags)).
That adds one ballot pair to the commit replies of keys that have had a conditional change, in fields that version 2 already decodes.

**What remains.** An update that meets the open ballot of another's resolution runs its own, so updates that overlap without a pause from the race on can keep each other contending.
In the simulator, 400 updates at intervals of 1 ms after an abandoned expiry had a refusal at the deadline in 8 of 8 message orders. No fix of this remainder was tried.

**Tests:** `internal/tools/sim/guard_test.go`.
