# An accepted loss outvoted the writes whose confirms were not stored

**Found by** a tester (a model).

**How it showed.** All servers crashed 50 ms after an acknowledged PUT, and ten disks were lost. After `repair accept-loss` the key answered 404, `list-unreadable` was empty, and every change of the versioned key got 503.
The same state in the catalog's log made a later `control resume` fail. With five lost disks, the DELETE by the listed version ID got 503 for the writes that had been in flight.

**Cause.** The remaining servers had the marker without its confirm. With at most four of them, the promoted empty replicas were ten votes against it, so the write counted as failed, and its proposal refused conditional changes.
With five or more, no read could establish the state, and a versioned change needs it.

The report called the first refusal permanent. In the simulator it ended after 130 s, because repair removes the four markers in turn, at about 30 s each. The acknowledged write was then gone without a trace.

**Options.**

- Cancel the pending proposals, and list each key whose newest marker lacks fragments. The list would then name readable objects beside a failed write, and the operator deletes what it names. Repair also removes those markers, so the list would shrink by itself.
- Print the outvoted keys in `accept-loss`. An interrupted run would lose the list, and reads would still return an older state.
- Confirm the write before the promotion. This was chosen, since it leaves the state of an ordinary lost object, which every later step already handles.

**Fix.** For each unreadable key, the command confirms the newest state that at most four non-empty replicas lack. Only such a state can have been committed. It uses the confirms that repair sends, so the formats are unchanged.

**Cost.** One scan of the backlog of each affected partition. A write that had failed is confirmed too if no vote can prove that, which gives up a whole copy of its predecessor. Reads had refused that copy before the promotion.
A write that five remaining servers lack is still removed by repair, and refuses the conditional changes of its key until then.

**Tests.** `TestAcceptLossKeepsAWriteWithoutConfirms`, and the three scripts in the simulator's `loss_test.go` with two mutants.
