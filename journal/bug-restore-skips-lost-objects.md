# A restore skipped the objects that were lost

**Found by** a tester (a model).

**How it showed.** After five lost disks and `accept-loss`, `ecstore copy` from the backup printed `0 copied, 20 unchanged` and exited with 0. About 15 of the 20 objects still answered 503.

**Cause.** It judged the destination by HEAD, which needs no fragment.

**Fix.** It reads the first byte of an equal object, and replaces the object after a 503 other than `SlowDown`. Cost: one GET for each unchanged key, and a transfer after a transient 503.
Reading whole objects was rejected, because every run would read the whole bucket. Damage to later stripes only, or an object in a proxy's cache, is therefore found by `object list-unreadable`, not by `copy`.

**Test.** `TestGuides/unreadable`.
