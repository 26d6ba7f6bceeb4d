# A stalled HTTPS download kept its connection for two timeouts

**Found:** by a tester (a model). It was closed after 62 s instead of 30 s.

**Cause:** The alert that closes a TLS connection waited for a whole stall timeout again.

**Fix:** After a failed write, a socket fails all later ones at once.

**Test:** `TestWriteAfterAStallFailsAtOnce`.
