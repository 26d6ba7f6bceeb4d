# The date of a conditional PUT validated the upload that replaced it

**Found by** a tester (a model), who paused a proxy for 0.4 s during a Complete.

**How it showed.** A conditional PUT succeeded meanwhile, and the Complete replaced it. The PUT's Last-Modified then got 304, and 206 with the upload's bytes.

**Cause.** A conditional write dates itself a second before the landing of an unfinished one, because a PUT takes its timestamp after landing. A completion takes it from its claim, before its last landing.
With a whole second between the two, both versions had one date.

**Fix.** The conditional write goes back 8 s more, which also covers a retry. A completion that lands even longer after its date is ambiguous.
The second rule alone would have made every Complete that crosses a whole second ambiguous.

**Cost.** A conditional write that overlaps another write can be dated up to 15 s early instead of 7, but still not before its predecessor.

**Test.** `TestDateOfConditionalWriteValidatesNoCompletionThatHasLanded`, with two mutants.
