# nginx failed downloads that a proxy on a slow link completes

**Found by** a tester (a model), with 24 downloads of 6 MiB and proxies at 20 Mbit/s.

**How it showed.** Over 20 of them got 504 or a truncated body through `cdn.conf`, and none at the proxies.

**Cause.** A stripe waits behind the prefetches of all other downloads, before the head and within the body. nginx has one read timeout
for both, and its 12 s cannot distinguish that wait from a stopped proxy. A longer one would delay every failover.

**Fix.** nginx sends `X-Ecstore-Heartbeat`. The proxy then withholds the last 64 verified bytes of each write but the final one, and sends one of them
every 5 s of a pause. The head cannot be sent early, because the status may still become 503. So after two failed attempts nginx makes two more, with a timeout of 90 s.
All of 24, and of 48, downloads now complete.

**Cost.** With that header, one more system call for each write of a streamed body. If all proxies are silent, the 504 takes 204 s instead of 24 s.

**Tests.** `TestPausedDownloadSendsHeartbeats` and `TestCDNWaitsForASlowResponseHead`.
