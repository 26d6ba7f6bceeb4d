# Two delayed writes of `copy` reverted an overlapping run

**Found by** reading the code.

**How it showed.** A relay delayed two tag updates of one run, and a whole second run passed during each. All runs exited with 0, and the backup had the tags from before the last one.

**Cause.** A key was compared once more after a write, but not after the write that this comparison caused. Comparing until both sides are equal would never end for a tile that changes constantly.

**Fix.** A run waits 2 s before its first comparison. A write that ends within 2 s of its read of the source is therefore seen by every run that started after that read, and is new enough
for every other. The comparisons of a key end with one that finds no difference, or after such a write if the destination has exactly what it wrote. That needs no stored state and no common clock.

**Cost.** 2 s for each run, and one HEAD after a second write. An object that changes during each of six successive writes of over 2 s now fails the run, which used to succeed after two.

**Open.** The key is old between a delayed write and its run's next comparison, and stays old until the next run if that run fails or is killed there. No condition on the write can prevent it:
if the source has returned to the destination's state, the later run writes nothing, and the destination is exactly as the earlier run has read it.
A lock would not stop a request that is already sent. It would take a destination that refuses the writes of superseded runs, for which S3 has no call.

**Failed attempt: writes that expire.** A prototype dated each write's signature so that the destination refused it from 2 s after the read of the source, which any S3 store does at an age of 15 minutes.

| A relay | Result |
|---|---|
| Delayed the whole request past a later run | Refused; the backup stayed current |
| Forwarded the head, and delayed the body | Applied; the backup was reverted. A store checks the date only when the head arrives |
| Delayed every write by 2.1 s | All six attempts were refused, and the key was never copied |

A check at the commit would close the second case, but extend the third to every object whose upload takes over 2 s. So no time limit is both safe and live, and the later run has to fence.
That needs a run token in the destination's bucket and a condition on another key, which is a new API. It was not built: each start of a run would also restart the long uploads of the previous one.

**Tests.** `TestGuides/delayed-writes`, `TestGuides/changing`, and the expected failure `TestKnownIssueCopyIsOlderThanItsRun`.
