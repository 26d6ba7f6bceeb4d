# A conditional change got 503 after 64 others

**Found by** reading the code, as the remainder of [an earlier fix](conditional-race-gets-503.md), and shown in the simulator with a delayed accept.

**Cause.** The decisions listed every conditional version, and evicted the oldest of 64 while its proposer could still be running.

**Fix.** Only a proposer that may not know its outcome needs an entry. A version that is committed, and that no other proposer has adopted, was committed by its own, so the next ballot removes it.
Any number of those can now succeed. An entry stays if it was adopted, is a completion, or was overwritten by a plain PUT before the next ballot. The list holds 1,024 of these.

**Cost.** A key without contention has one entry instead of 8. One with plain and conditional writers at a high rate can have a list of 26 KiB in every accept and record, until a change that follows a pause of 5 s.

**Limit.** More than 1,024 such entries during one request still give it 503. That takes over 200 a second on one key, while it wins no ballot for 5 s.
A bounded record has some such limit: each adopted proposal can have a proposer that has yet to ask.

**Test.** `TestOutbidProposerLearnsItsOutcomeAfter100Successors`, with two mutants. It also fails with a list of 64.
