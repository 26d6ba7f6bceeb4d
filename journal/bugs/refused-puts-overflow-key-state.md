# Refused PUTs of one key put its servers into an endless index rebuild

**Found by** two testers (models), with a client that retried one PUT about 183,000 times while five servers were down.

**Symptom.** Each running server took its own state record for corrupt and rebuilt its index, which wrote the same record again.

**Cause.** A refused PUT left its fragments, which repair collects only while all 14 slots vote. The writer had no limit on a state record, and the reader one of 8 MiB.

**Fix**

- A PUT or a part that fails before it has sent a marker discards its fragments, with the message that conditional writes use. That needs cluster version 2.
- The reader accepts a record of any size, so a store that already has one opens. Repair drops at most 256 fragments of a key per pass.
- For discards that are lost, a key with 1,024 old non-durable fragments admits only 16 young ones at a time.

**Cost.** One more one-way message per fragment of a failed write. A key whose discards are all lost can still grow by 16 fragments per 6 s.
A rebuild that an earlier release has requested still replays such a key in quadratic time, once: 6 minutes for 187,000 fragments.

**Rejected.** A fixed limit keeps the key unwritable while any slot is down. Dropping the oldest fragments can lose an acknowledged version whose commit the server has missed.

**Tests:** `TestRefusedPutLeavesNoFragment`, `TestPutWithoutCommitRepliesKeepsItsFragments`, `TestStateRecordAboveTheLargestSizeClassIsRead`,
`TestFailedWritesOfAKeyAreThrottledAndLeaveItWritable`.
