# Full disks answer 503 instead of 507

**Found by** a tester (a model). **Open.**

**How it showed.** With 16 servers on full file systems of 96 MiB, about 30% of the refused PUTs of 1 MiB got 503.

**Cause,** by reading: the write of the last piece does not know which slots were full for an earlier piece.

**Failed attempt.** The pipeline inherited the failed and full slots of the first piece. Then 324 of 402 refusals were 503.
