# An abandoned change overwrote a later member of its shared round

**Found by** a tester (a model), in a review of the argument for changes without a probe.

**How it showed.** A slow round of a key is running. A client sends a PUT, gives up, and its FIN is lost. A later PUT reaches the same proxy and waits for the next
round. The first request then arrives, becomes the last member of that round, and runs for both. The later PUT got 200, and the key had the abandoned bytes. Tag updates had the same bug.

**Cause.** Both ways to omit a probe assume that a later write shows on the servers, as a previous arrival or as another base. A member of a shared round sends no request.
The variant with `If-Match: *`, whose client had received the base, is older than the previous arrivals, but was in no release. The simulator has no shared rounds.

**Fix.** A change that runs for others always probes. That costs next to nothing, because the previous round has nearly always made it contended.

**Test.** `TestAbandonedChangeReplacesNoLaterMemberOfItsRound`, with a mutant.
