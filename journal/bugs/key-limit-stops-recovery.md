# A server at its key limit stopped catch-up, reclamation and multipart overwrites

**Found by** three testers (models), on real processes.

**Symptoms**

- A server at `--max-keys` whose peers had accepted more objects never voted again after a restart.
- It also stopped the reclamation of tombstones on all servers, so an emptied cluster refused every new object for good.
- At the limit, an overwrite by multipart upload got 507.

**Causes.** The limit and its slack of 1/32 applied to the changes of recovery too. Catch-up failed on the first refused marker. A refused
tombstone never became complete, and a backlog above one page of 512 keys failed both the survey of the floors and the check for
unconfirmed first writes. The records and parts of uploads counted as new objects.

**Fix.** `Store.SubmitRequired` exempts catch-up, and the tombstones that repair spreads. Both walks over the backlog continue page by page,
which also covers a server whose disk is full. The keys of uploads get an allowance of 1/16.

**Cost.** A server that catches up can exceed its limit, up to the keys that its peers have, at 38 bytes of memory each. Skipping keys instead is
unsafe: a stale server cannot tell which markers it has acknowledged and lost, and an abstention takes a key too.

**Tests:** `TestServerAtItsKeyLimitCatchesUp`, `TestServerAtItsKeyLimitDoesNotStopReclamation`, `TestUploadsHaveAnAllowanceBeyondTheKeyLimit`.
