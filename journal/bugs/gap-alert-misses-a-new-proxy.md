# `FeedGap` stayed silent in the case that it exists for

**Found by** a model, while it wrote a test for the nine alerts that none had fired.

**How it showed.** A feed had a gap and all cursors had expired, but Prometheus raised no alert.

**Cause.** The rule used `increase()` of a counter, which ignores the value of a series' first sample. A gap follows an outage of all proxies of more than an hour, and a proxy finds it within a second of its start. Its
first sample thus had the whole count, and the range had no earlier one. `CorruptFragments` had the same flaw for damage that a new or long stopped server finds at once.

**Fix.** Both rules also fire for a counter above 0 in a process that is less than an hour old. The usual `unless ... offset 1h` was rejected, because one failed scrape would repeat an old critical alert an hour later.

**Test.** `TestRareAlerts` fires all nine on one cluster. Two causes are written into the stores of stopped servers: a reclaim, which takes over an hour, and the fragment of a crashed proxy. A write that merely fails
leaves none, because its proxy discards them. `TombstonesRetained`, `OldNonDurableFragments` and `ExpiryStalled` fire with lower thresholds, so the test checks their series and labels, and not their limits.
