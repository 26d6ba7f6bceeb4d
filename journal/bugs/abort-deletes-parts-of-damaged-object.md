# An Abort deleted the parts of an object that lacked fragments

**Found by** a tester (a model) who read the code, and shown in the simulator.

**How it showed.** A Complete can fail for lost fragments while its marker becomes current. Its retry lands them again from the parts. An Abort instead took the upload as published,
answered `NoSuchUpload` and deleted the parts, which left an object with 9 fragments.

**Cause.** Only a completion checked the fragments before it ended the upload. The collector of expired uploads shared the Abort's code.
A repeated Complete that had failed early, as with `SlowDown` or a wrong checksum, succeeded and deleted the parts if the object had just 10 fragments.

**Fix.** All three keep the record and the parts, and answer 503, until the slots list fragments that survive four losses.
An Abort acknowledges no write, so it needs no fences. [The retry that follows it](failed-change-replaces-retried-completion.md) now sets them. The collector of claims deletes nothing, and is unchanged.

**Cost.** With a server down, an Abort after an interrupted Complete can get 503 instead of `NoSuchUpload`. Their return, repair, a retry of the Complete or an overwrite ends that.

**Test.** `TestAbortKeepsThePartsOfAnObjectWithLostFragments`, with a mutant.
