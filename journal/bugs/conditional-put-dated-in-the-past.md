# A conditional PUT was dated at an old failed PUT

**Found by** two testers (models), on real processes.

**How it showed.** While one server was down, every conditional PUT of a key had the Last-Modified of a PUT that had failed earlier in the outage, before that of the version it replaced.

**Cause.** A conditional version is dated before every unfinished write that may sort after it. The servers reported the age of any non-durable fragment, and those stay until all 14 slots vote.

**Fix.** A server reports only fragments within their writer's deadline. An older write either has a marker, which the promises show, or is overtaken. The proxy caps the age that an older server reports,
and never dates a version before its base: whatever sorts after the version also sorts after the base, so that date validates nothing new.

**Cost.** Where a failed write still replaces a later conditional one, it can now have the earlier date, so a client that holds the conditional version can get 304.

**Tests.** `TestPromiseReportsOnlyWritesInProgress` and `TestConditionalDateBesideAnUnfinishedWrite`, each with its mutant.
