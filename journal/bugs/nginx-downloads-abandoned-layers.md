# Abandoned downloads filled nginx's disk

**Found by** a tester (a model), with 8 anonymous GETs per second of a 64 MiB layer, each closed after the head, and a cache disk of 384 MiB.

**How it showed.** The disk was full, and 386 of 1,444 tile reads of other viewers failed.

**Cause.** nginx completes a cacheable download after its client has left. `proxy_max_temp_file_size` does not apply to it,
and `max_size` does not count its temporary file. Both servers of `cdn.conf` wrote one.

**Fix.** Neither server caches a response of 10 MB or more, so it is read at the viewer's rate and ends with the viewer's connection.
In the same run, 0 of 1,608 reads failed, and the cache used at most 91 MiB.

**Cost.** Every download of such an object reaches a proxy. Smaller responses still take temporary space beyond `max_size`, and nginx enforces `max_size` only periodically: one client with a 9.9 MB object filled that small disk before and after the fix.
A restart of the proxy now truncates an uncached download.

**Open.** A second tester found that 6 of 10 downloads of 64 MiB at 8 to 12 kB/s now end early. None did directly, before the fix, or at 16 kB/s and more.
Probably the further socket buffers drain in bursts, so that the proxy sees a stall. Two smaller `sndbuf` settings did not prevent it.
The fix stays, because the old bug failed the requests of other viewers. That takes 7 minutes to show, and has no test.

**Test.** `TestCDNAbortsAnAbandonedLayerDownload`.
