# Two delayed writes of `copy` reverted an overlapping run

**Found by** reading the code.

**How it showed.** A relay delayed two tag updates of one run, and a whole second run passed during each. All runs exited with 0, and the backup had the tags from before the last one.

**Cause.** A key was compared once more after a write, but not after the write that this comparison caused. Comparing until both sides are equal would never end for a tile that changes constantly.

**Fix.** A run waits 2 s before its first comparison. A write that ends within 2 s of its read of the source is therefore seen by every run that started after that read, and is new enough
for every other. The comparisons of a key end with one that finds no difference, or after such a write if the destination has exactly what it wrote. That needs no stored state and no common clock.

**Cost.** 2 s for each run, and one HEAD after a second write. An object that changes during each of six successive writes of over 2 s now fails the run, which used to succeed after two.

**What that left.** The key was old between a delayed write and its run's next comparison, and stayed old until the next run if that run fails or is killed there. No condition on the write can prevent it:
if the source has returned to the destination's state, the later run writes nothing, and the destination is exactly as the earlier run has read it.
A lock would not stop a request that is already sent. It would take a destination that refuses the writes of superseded runs, for which S3 has no call.

**Failed attempt: writes that expire.** A prototype dated each write's signature so that the destination refused it from 2 s after the read of the source, which any S3 store does at an age of 15 minutes.

| A relay | Result |
|---|---|
| Delayed the whole request past a later run | Refused; the backup stayed current |
| Forwarded the head, and delayed the body | Applied; the backup was reverted. A store checks the date only when the head arrives |
| Delayed every write by 2.1 s | All six attempts were refused, and the key was never copied |

A check at the commit would close the second case, but extend the third to every object whose upload takes over 2 s. So no time limit is both safe and live, and the later run has to fence.

**Second fix: the destination fences earlier runs.** A run appends a random token and its prefix to one hidden record of the destination bucket. A write carries a token
that its run held before it read the source, and the proxy refuses it if a later entry covers its key. The proxy's last check before a commit cannot block, so it relies on a read of
the record that began within the last second, and renews that read as it renews the confirmation of an access key. A run waits for that second and one deadline.

| Option | Why it was not chosen |
|---|---|
| One token for each bucket and prefix | A run on `14/` would not fence a run on the whole bucket |
| One token for each bucket | Runs that divide a bucket by prefix would restart each other's uploads |
| A superseded run exits with 1 | If a run outlasts the interval of its timer, no run would ever reach the last keys. It now adopts the newest token, and reads the key again |
| Generation numbers instead of random tokens | A lost record would start again at 1 and accept old writes. An unknown token is refused, so dropping old entries and replacing an unreadable record are both safe |
| The token in the catalog | Each run would need the control plane, and a change of the bucket |
| Refusing when the request's head arrives | A client that is still sending its body can miss the response, and the check at the commit is needed anyway |

**Cost.** A run starts after 6 s instead of 2 s. Each write reads the record once, which is 5 requests unless it shares a round, and again every 750 ms in which it checks its client.
The start of a run repeats the uploads that other runs have in progress under its prefix.

**Limits.** Another store cannot fence. A write that passed its check and then failed inside the destination can take effect later, as any failed change can.

**Tests.** `TestGuides/delayed-writes`, `TestGuides/changing`, `TestGuides/superseded`, `TestEveryWriteOfASupersededCopyRunIsRefused`, and those of `internal/proxy/s3/copyrun`.
