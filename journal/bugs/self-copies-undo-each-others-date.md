# Concurrent self-copies undid each other's date or checksum

**Found by** two testers (models): one with a history checker, one from reading the code. No fault is needed for the first two rows.

| Trigger | Effect |
|---|---|
| A self-copy with `REPLACE` overlapped one that only named a checksum algorithm | Last-Modified returned to that of the PUT for good, and `If-Modified-Since` got 304 |
| Two with `REPLACE` overlapped | One HEAD had the new date, and the next the old one |
| A failed self-copy on 4 servers surfaced after a later one had set a checksum | The checksum was lost |

**Cause.** Headers, checksum and date shared one register, so each update wrote back the parts that it had only read.

**Fix.** The checksum has its own register, the annex, which covers the third row. The date now has one too. Its timestamp is the date, so merging keeps the latest.
Readers apply it to the headers. Making both updates of a self-copy conditional was rejected by reasoning: it doubles their rounds, and lets self-copies refuse each other.

**Cost.** A new flag in the state ID on disk and on the wire, written from cluster version 3, and 16 bytes more in each state ID in memory. The number of rounds is unchanged.

**Tests.** `TestSelfCopyKeepsTheDateOfAConcurrentOne`, `TestSelfCopyKeepsTheChecksumRegisterOfAConcurrentOne` and `TestFailedSelfCopyUndoesNoLaterChecksumRegister` in the simulator, whose check of the voters now includes the date; `TestHeadersTakeTheLaterDateAndTheChecksumRegister`.
