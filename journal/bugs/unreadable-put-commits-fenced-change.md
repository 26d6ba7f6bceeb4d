# An unreadable PUT made repair commit a fenced change

**Found by** reading the design, and shown by a script in the simulator. It was not run on real processes.

**How it showed.** A change F failed on 4 slots, and a conditional PUT C was acknowledged by the other 10. A PUT P then failed on 6 of those, and lost 5 fragments. After repair, reads returned F.

**Cause.** 10 slots held F or a newer version, which counts as committed. A read does not apply that rule to a [fenced version](failed-change-above-conditional-write.md), but repair did.
It passed over P and confirmed F, and a confirm overrides every fence.
The same happened without a visible fence, if the confirms of C were lost and its last 4 holders were down.

**Fix.** An unconfirmed, unconditional version that has 10 holders only together with newer markers is undecidable if it is fenced or lacks a quorum of votes.
Unless it can take a newer version, repair then has no target and removes no marker. No format changes.

**Cost.** The key answers 503 until the fragments of P return, or it is overwritten. Repair meanwhile rebuilds no fragment of the key, and does not count it among the unfound objects.

**Why not return C.** The markers are the same if F was acknowledged by the first 10 slots, C failed on the other 4, and P replaced 6 markers of F.
The third test below builds that state, and requires that the markers of F stay.

**At cluster version 4** the state does not arise, because [settlement](../settlement.md) refuses C: `TestKeyIsReadableAfterAnUnreadablePutBesideAFailedChange`.

**Tests.** `TestUnreadablePutCommitsNoFencedChange`, `TestUnreadablePutCommitsNoChangeWithUnreachableFences` and `TestUnreadablePutRevertsNoAcknowledgedFencedChange`, each with a mutant.
