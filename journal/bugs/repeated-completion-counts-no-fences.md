# A failed DELETE replaced a repeated conditional completion

**Found by** reading the code, and then shown in the simulator.

**How it showed.** A failed DELETE had reached 6 slots, and an interrupted conditional Complete 4. The retry found its version current and succeeded. A read without those 4 slots then committed the DELETE.

**Cause.** A conditional change succeeds only with 5 [fences](../../docs/design/conditional-writes.md#failed-changes). Two paths took a current version as a success without them: the retry in
`protocol.Completion`, and the S3 handler, which looked the object up after any error, including the refusal for too few fences.

**Fix.** The retry commits a conditional version again, and counts the fences. After a refusal, the handler repeats the completion once instead of trusting its lookup.

**Cost.** One more round for such a retry. If the second completion is refused too, the client gets 503 although the object is readable.

**Tests.** `TestRepeatedConditionalCompletionFencesAFailedChange` in the simulator, with a mutant, and `TestCurrentVersionDoesNotMakeARefusedCompletionSucceed`.
