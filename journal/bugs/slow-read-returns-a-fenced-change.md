# A slow read returned a fenced change

**Found by** a fresh seed of the simulator. It was not shown on real processes.

**How it showed.** A PUT failed with its marker on 4 servers. A HEAD took its 5 votes, and then waited for further replies. Meanwhile a conditional PUT fenced the failed one, and a plain PUT replaced both.
The HEAD returned the failed PUT, which thus took effect after a write that began after its failure.

**Cause.** The read took the newer markers as proof that the failed version was committed. They had replaced every fence, so it saw none.

**First fix.** A read skips an unconditional version that no slot has confirmed and fewer than 10 hold, if it has the marker of a committed version that is over 2 s later.
It returns the skipped version only instead of a refusal, or if it lacks the later bytes at its second reply timeout, since that version is usually valid.

**Cost.** Such a read also fetches the newer version. No format changes.

**Failed attempts.** Each wider rule refused reads of objects that were readable:

| Skip such a version | Seeds with an avoidable 503 |
|---|---|
| Whenever only newer markers prove it committed | 4 of 5,000 |
| Beside any version over 2 s later, committed or not | 2 of 25,000 |
| Beside a confirm over 2 s later, even without its marker | 1 of 5,000 |
| As the fix, but also if the later version cannot be fetched | 2 among the first 42,015, with all servers up: the read had spent its requests on the older version |
| As the fix, but until no request is outstanding | 2 of 240,000: the read waited for a lost reply until its deadline |

**What that left.** The same wrong answer remained if the overwrite is not committed yet, or, by reasoning, cannot be fetched within 28 requests or has a timestamp within 2 s of the failed change.
One of 240,000 seeds also fails the same check because repair confirms the failed version, below an overwrite that was already acknowledged. No client saw it there.

Two of a million seeds fail that check:

- In 970982776 a GET learns of the committed overwrite only from the reply to a write-back, which has no marker, so the rule does not apply.
  Applying it without the marker did not help: the read spent its 28 requests before it had 10 fragments of the overwrite, and then returned the skipped version.
  A refusal there is the fourth failed attempt above.
- In 970166914 the proxy of an abandoned PUT counts the markers of a later DELETE for its commit, and confirms the PUT. No read returned it.

**Fix.** [Settlement](../settlement.md) removes the cause at cluster version 4: no conditional write succeeds while the failed change may have a marker. Its cost is a 503 for that write.
The first fix stays for stored fences.

**Tests.** `TestSlowReadReturnsNoChangeThatAConditionalPutHasPassed`, and `TestSlowReadSkipsFencedChangeAfterAnOverwrite` at version 3.
