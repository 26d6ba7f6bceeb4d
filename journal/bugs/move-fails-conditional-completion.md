# A planned move failed an uncontended conditional completion

**Found by** a tester (a model), in a random run with moves, and repeated on real processes.

**How it showed.** During `node drain` of one of 16 healthy servers, with a reply delay of 30 ms, 4 of 546 completions with `If-None-Match: *` answered 503
"the outcome of the conditional write is unknown". Conditional PUTs and unconditional completions all succeeded. No loss was seen.

**Cause.** The epoch changed between the first accept and the commit. The write sent its link to the new holder, which does not count while it joins, and failed because links need
all 14 slots. Before the accept that failure starts a copy of the parts. After it the proposal may be chosen, so the error became `ErrUndecided`.

**Fix.** A proposal still needs links on all 14 slots. A slot that changes its server after the proposal counts as it does during the commit: the write goes on while 12 current holders
have their links. A new proposal, after the first has lost, needs all 14 again. No message or format changes.

A second attempt within the request was rejected without a trial. Its 412 or 507 would promise that the request had no effect, while the first proposal may have been chosen.

**Cost.** Such a completion is acknowledged with 12 or 13 fragments on current holders, and repair supplies the rest. The client's retry had the same threshold.
Three changes of holder in one partition between the accept and the commit still end with 503.

**Tests.** In the simulator: `TestConditionalCompletionSucceedsAfterMoveDuringAccept` at cluster versions 2 and 3, and `TestSecondProposalAfterMoveCopiesThePart`, each with its mutant;
`TestProposedCompletionNeedsTwelveLinksOnCurrentHolders`.
