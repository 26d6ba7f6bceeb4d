# The date of a self-copy validated a later conditional PUT

**Found by** a tester (a model), without a fault.

**How it showed.** A self-copy updated an object while the fragments of a 2 MiB PUT with `If-Match` were on a 100 Mbit/s link. After that PUT, the self-copy's Last-Modified got 304, and 206 with the new bytes.

**Cause.** A conditional version is dated by its ballot, and a self-copy reports its date if it sees no fragment of another write. A ballot can overtake the fragments. A self-copy between the two
saw nothing, and the proposer took the key's latest time only from its promises.

**Fix.** The replies to the lands show such an update. The proposer then reads the key and takes another ballot, once. A conditional Complete shares that code. A DELETE has no date, and its tombstone inherits the time.
Marking the date as ambiguous would have saved the ballot, but Last-Modified would have gone back.

**Cost.** Two more rounds in that race.

**Test.** `TestConditionalWriteIsDatedAfterAHeaderUpdateDuringItsLanding`, with a mutant.
