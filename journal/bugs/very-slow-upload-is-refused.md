# An upload below 2.9 kB/s got 503

**Found:** by two testers (models), with all servers healthy.

**Cause:** A server drops an unfinished fragment 15 minutes after its latest piece, and a piece needs 2.5 MiB of the body.

**Fix:** The proxy sends an empty piece every 5 minutes while it waits for the body. The format already allows that.

**Test:** `TestSlowClientKeepsItsPiecesAlive`.
