# A change of the map left a proxy without a lease

**Found by** a test of restores, under the race detector on a loaded machine. The cause was then found by reading the code.

**Symptom.** A proxy discarded its copy of the catalog after a restore, and had no lease 60 s later.

**Cause.** A proxy whose catalog is not from etcd asks for a reload, through the request that also verifies the watch of the map. That request was dropped if a new map arrived within a second, as at `control resume`.
Nothing repeated it until the catalog changed.

**Fix.** A new map cancels the request only if the catalog is from etcd. It has no cost.

**Test.** `TestChangeOfTheMapCancelsNoReloadOfTheCatalog`.
