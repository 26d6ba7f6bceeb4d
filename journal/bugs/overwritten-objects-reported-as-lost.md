# `list-unreadable` named objects that were being overwritten

**Found by** a tester (a model). With one server down, the command listed intact objects that clients were overwriting, and the runbook says to delete what it lists.
`accept-loss` and the commands that wait use the same scan.

**Cause.** The servers' replies are of different instants. One late reply had the new version confirmed, so `AssessKey` skipped the old version, and counted the new one's
fragments in replies from before the PUT. Only keys with damaged fragments or a whole copy were verified by a read.

**Fix.** `list-unreadable` and `accept-loss` report a key only after a GET has failed. The leader, which reads no objects, queries the key again, and reports it only if all replies are unchanged.

**Cost.** One failed GET for each listed key, or three if they time out, 16 keys at a time.

**Test:** `TestKeyThatIsOverwrittenDuringTheScanIsNotUnreadable`.
