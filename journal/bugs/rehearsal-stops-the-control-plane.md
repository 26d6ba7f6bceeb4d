# A proxy's directory from a rehearsed restore stopped the real control plane

**Found by** a tester (a model) who read the code.

**Symptoms.** One request of such a proxy made each member exit for good. After a forced resume in the rehearsal, the proxy also served the backup's catalog, with its revoked keys.

**Causes.** A rehearsal's `control resume` raises the generation too, and any process counted as evidence of a restore. The proxy's copy was in a series of the log that had never begun, so no entry followed it.

**Fix.** Only a storage server supersedes a member; a proxy is refused. A probe requires that the log has the series of the proxy's copy.

**Cost.** A member that has missed a real restore runs until it reaches a server of the later generation. One gRPC header, and one more read per probe after a forced resume.

**Tests.** `TestDirectoryOfAVersion3RehearsalIsDiscarded`, `TestCatalogOfARehearsalIsNotConfirmedAtVersion3`.

## During a real restore

Another tester (a model) showed this on real processes, and that the next restore adopted the rehearsal's catalog, because its number was higher: a revoked key worked, and a bucket was lost.
A member now refuses such a proxy during a restore too, and a copy whose series the log lacks is discarded instead of uploaded. `TestCacheOfVersion3IsNotUploaded` shows it.

Such a proxy could also [upload its map](diverged-map-replaces-the-real-one.md).
