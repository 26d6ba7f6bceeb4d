# A history interval dropped the null version of a suspension

**Found by** a model's review, and confirmed on real processes. A PUT to a suspended bucket, `versioning enable --history-interval 24h` and a second PUT left only the second version.

**Cause.** An interval dropped every head whose ID was from the same interval, and the seeded test's model allowed that. Once a [null head hides the null entries](suspension-leaves-null-versions.md), such a drop also revives an older null version.

**Fix.** An interval never drops a null head, so the first write after a suspension copies it. A bit in the version ID also kept every version that was written without an interval, and was removed with the
[placeholders](dropped-version-keeps-old-tags.md) that needed it.

**Test.** `TestRandomSchedules`, with the mutant `an interval keeps a null head`.
