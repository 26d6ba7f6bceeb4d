# A retired fragment failed a test of `accept-loss`

**Found by** a run of `test/health` on a loaded machine.

**Symptom.** `TestAcceptLossReplacesFiveRemovedHolders` killed five holders of an object, and `list-unreadable` omitted it.

**Cause.** The test was wrong. A PUT with a slow holder stores that holder's fragment on another server too. Health is `ok` once that copy is retired, but reads use it for another 6 s.
The object then had 10 readable fragments, and the command lists only objects whose GET fails.

**Fix.** The setup waits until the grace period has expired. The assertions are unchanged.

**Test.** A temporary variant blocked one of the five holders during the PUT, to force the extra fragment. It failed with the same message without the wait, and passed with it.

**Again in `test/versioning`.** `TestLostVersionsAreListedAndCanBeDeleted` failed in the same way, because its last PUT had further fragments when the disks were lost. Its setup now waits for a pass of repair and for the grace period.
A variant with three slow servers during that PUT failed without this wait, and passed three times with it.
