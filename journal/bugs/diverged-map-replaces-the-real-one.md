# A diverged map replaced the real one

**Found by** reading the code, and shown by the tests below, with real etcd members.

**Symptoms.** After a real restore, a proxy from a rehearsal uploaded its map, in which a live server was removed. A control plane on an old directory, whose commands had raised the map's version,
made the servers forget added and removed nodes. If each map had an epoch that the other lacked, one epoch was dropped. A running process did not notice another map with its own version.

**Cause.** Every restore of a backup led to the same generation, and within one, whole maps were ordered by a version that both histories raise.

**Fix.** The generation is derived from the clock. A process compares the whole map at each load, and uploads the union of the irreversible changes. From cluster version 3 a storage server does so across generations too,
which brings back the epochs that a forced resume has missed.

**Cost.** One read of the whole map per process and reconnection. Two resumes share a generation if their clocks show the same second, or are both behind the backup's generation.
Reversible changes, such as a drain or an address, are still those of one map; membership is paused after each upload, so the operator can check them.

The distinction between proxies and servers ended with [One history](../one-history.md), under which a rehearsal has another cluster ID.

**Tests.** `TestDirectoryOfAVersion3RehearsalIsDiscarded`, `TestDivergedMapsKeepTheProgressOfBoth`.
