# A failed DELETE removes an object that was re-tagged or completed again afterwards

**Found by** a tester, which is a model, on real processes. The guarantees stated both cases as exceptions.

**Symptom.** A partition cut a proxy and two servers off during the commit of a DELETE, which got 503. Three seconds later a tag update got 200 and was read back. When the partition ended, 8 of 8 objects were gone.
In a second case, the retry of a completion got 200 after a failed DELETE whose only marker was on a replaced disk. That disk returned while ten servers restarted, and the object was gone.

**Cause.** An update and a repeated completion keep the position of their version, which is below the failed change. The update ignored the reservation that its votes showed. The completion relied on the write watermark, which
holds only while five servers vote.

## Updates

| Option | Verdict |
|---|---|
| Settle the change as a conditional write does | Updates would be refused for as long as one server is down. |
| Commit the failed DELETE | A reservation does not show that its client was checked, so this could remove a later PUT. |
| Rewrite the object above the reservation with 10 servers | A tag update would move bytes and need space. A read could also return the failed change just before the old bytes come back. |
| Give the version a higher timestamp without new fragments | If the failed change is committed meanwhile, the servers free the fragments of the version that then becomes current. |
| Let servers refuse the marker for good | It changes the commit, and an unfinished change could then block reads. See [settlement](../settlement.md#the-disk-that-returns). |
| Wait for every reservation | Each update that overlaps a PUT of a hot tile would wait for it. |
| Store the write watermark on 10 servers, for a change that is over 1 s old | Chosen. |

The watermark refuses no commit and hides no version that may be committed, so linearizability does not depend on how many servers have replied. It only decides that a marker which the votes prove uncommitted is removed
instead of spread. The first prepare shows a marker on any of the servers that reply, and the update then commits that. Any other is on at most four.

A failed conditional write has a proposal instead of a reservation, and had the same effect until repair finished it. The reply to the read of a change now shows an open ballot, and the update finishes one that is over 1 s old.

**Still open.** The failed change can still follow an update in three cases.

- The update comes within 1 s of the start of the change. `TestKnownIssueFailedChangeReplacesAnUpdateWithinASecond` shows it.
- A read that reaches the hidden marker has begun its write-back before the watermark.
- Fewer than five servers without the marker vote when it returns. A [restart of four servers](restart-spreads-a-settled-change.md) used to suffice.

**Cost.** An update without such a change sends the same messages as before. The first update after one takes up to six more rounds, and waits until its 5 s have passed. An update also waits for a PUT that has been reserved for over 1 s.
If an update passes the claim of an interrupted completion, the retry of that takes 10 s. It gets 503 until all 14 servers are up and repair has removed the markers, which took 20 s for each in the simulator.

A first form took the age of a reservation from its timestamp alone. After a step of the clocks, updates then waited for running writes, which three tests showed. An age above two deadlines now counts only if the server reports the reservation as expired.

## Completions

A retry that has settled a change now replaces its object by a conditional copy, which sorts above that change. It inherits the tags, and links the fragments of a large object. The change feed reports it as another write.

**Tests.** `update_settlement_test.go` in the simulator has a mutant for each rule. `TestRepeatedCompletionMovesItsObjectAboveAFailedDelete` covers the copy, which the simulator does not model.
`TestRetryPublishesACompletionThatAHeaderUpdateHasInvalidated` now withholds the ballot of its update, which would otherwise remove the state that it tests. `TestOpenPromiseIsClosedDuringTagUpdates` sets the clocks back for the same reason.
