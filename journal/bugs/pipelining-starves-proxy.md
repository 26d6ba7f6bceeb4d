# Pipelining connections stopped a proxy

**Found:** by a tester (a model). Beside 1,000 connections with pipelined 403s, GETs timed out after 30 s.

**Cause:** A connection with buffered input never blocked, so each ran for a whole time slice of the scheduler.

**Fix:** A worker yields before each pipelined request, and before each further read of a head or of discarded input. Other requests pay nothing.

**Test:** `TestPipeliningConnectionsTakeTurns`, `TestEndlessHeadYieldsItsProcessor`.
