# A restore skipped the objects that were lost

**Found by** a tester (a model).

**How it showed.** After five lost disks and `accept-loss`, `ecstore copy` from the backup printed `0 copied, 20 unchanged` and exited with 0. About 15 of the 20 objects still answered 503.

**Cause.** It judged the destination by HEAD, which needs no fragment.

**First fix.** It read the first byte of an equal object, and replaced the object after a 503 other than `SlowDown`. That missed damage to later stripes or parts, an object in a proxy's cache,
and with `--delete` a key that the source's listing omitted.

**Fix.** It reads every byte, in ranges of 16 MiB with the parameter `x-ecstore-verify`. A proxy then bypasses its cache, and answers 204 instead of sending the bytes.
Asking the servers' indexes would be cheaper, but they do not know of damage that nobody has read.

**Cost.** Each run reads the whole destination from its disks, and downloads it from a store that ignores the parameter. A transient 503 costs a transfer.
With `--delete` the second pass verifies, so new copies are read too, and a replaced key counts as both unchanged and copied.

**Tests.** `TestGuides/unreadable`, and `TestGuides/damage`, which flips bits in the servers' files.
