# `copy` gave up keys that waited behind its own uploads

**Found by** a tester (a model). With default settings and no fault, 27 of 64 objects of 24 MiB failed with `SlowDown` at 100 Mbit/s. The run exited with 1.

**Cause.** 37 uploads occupied the proxy's buffers for longer than the six attempts of the other keys took.

**Fix.** A key whose attempts fail after a `SlowDown` gets six more once another key has succeeded. It fails if no other key is left in progress, so a run
against a destination that refuses everything still ends. A lower concurrency or more attempts would only move the threshold.
Reads of other stores are excluded, because older versions of MinIO answer `SlowDown` for missing drives.

The first attempt required the header that identifies ecstore. It passed its unit test and failed on real servers, which send that header only for reads.

**Cost.** A waiting key counts toward `--concurrency`.

**Test.** `TestSlowDownFailsAKeyOnlyIfNoOtherKeySucceeds`.
