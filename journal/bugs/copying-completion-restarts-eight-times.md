# A Complete that copies its parts failed in a rolling restart

**Found by** a tester (a model) who read the code, and shown in the simulator with injected interruptions.

**Cause.** The copy starts again after each lost server. That counted among the 8 claims of a request, so the eighth gave 503.

**Fix.** Interruptions have their own bound, the 18 of a PUT.

**Test.** `TestCopyingCompletionOutlastsARollingRestart`, with a mutant.
