# A restart of four servers commits a failed DELETE that an update has settled

**Found by** a tester, which is a model, on real processes.

**Symptom.** A DELETE failed with its marker on four servers, and a [later tag update](failed-change-replaces-later-update.md) succeeded. Four other servers restarted before repair had removed the markers.
In five runs, 36 of 144 objects were then deleted, and none without the restart.

**Cause.** A read proves such a marker uncommitted by five voters that lack it, and can write it back once ten servers have replied. Servers that have not caught up count only for the second.
With four of them, a read could begin the write-back while the voters that it needed were unasked or slightly late. The reads of catch-up did so too. The seeded test waited for all voters before each read.

| Option | Verdict |
|---|---|
| Never write back a version below the write watermark | A write-back that began before the watermark may have committed it, and the key would then be unreadable with four servers down. |
| Do not write it back while at most four servers report it | After a restart of all servers with one down, the key would be unreadable until that one returns. |
| Write it back only when all servers have replied, failed or timed out | Chosen. |

**Still open.** The failed change still takes effect if, before repair has removed its markers, fewer than five of the other servers vote within the reply timeout. That takes at least six servers that are down, late or catching up.

**Cost.** Only a read that sees an unconfirmed version below the write watermark of its key can wait for further votes.

**Tests.** `TestRestartOfFourServersSpreadsNoSettledChange`. `TestKnownIssueSixRestartsSpreadASettledChange` shows what remains.
