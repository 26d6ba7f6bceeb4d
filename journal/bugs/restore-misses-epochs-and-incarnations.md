# A restore missed stored epochs and the servers' incarnations

**Found by** two testers (models).

**Symptoms.** After a power cut just after a move, `control resume` accepted an older map than the stores had, and repair never finished. After another restore, five
resumed copies of servers answered with old versions.

**Causes.** A server stored an epoch at once, and its map up to 10 ms per server later. Backups and caches had no incarnations, and a server publishes its own once per boot.

**Fix.** A server writes its cache before it publishes a map with a new epoch of one of its partitions. Backups and caches have the incarnations, and every process uploads those that etcd lacks.

**Cost.** One write of the cache per map version on each server whose partitions change. Proxies write theirs after each boot of a server. The field `incarnations` needs cluster version 3.

**Tests.** `TestServerStoresItsMapBeforeItUsesANewEpoch`, `TestRestoreKeepsTheIncarnations`.
