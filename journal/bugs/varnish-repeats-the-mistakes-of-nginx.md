# The Varnish file served old tiles, refused readable ones, and held whole layers in memory

**Found by** three testers, with Varnish 7.1 in front of real proxies.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| A tile is overwritten while it is fetched for a second `Origin`. | The old tile was a hit for an hour. | A fetch gets its `Vary` in advance, so the purge did not wait for it. | The purge ignores `Vary`. |
| A viewer sends the date of a replaced version. | 304, or a range of the other version | Varnish evaluates dates and ranges again on a passed response. | Both headers are removed before the delivery. |
| One proxy is stopped. | 18 to 25 of 600 reads got 503. | The retry asked a round-robin director, whose position all fetches share. | The shard director gives the retry another proxy. |
| One proxy is paused. | Misses took 60 to over 90 s, and no purge passed for up to 114 s. | There was no probe, and the timeout was 60 s. | A probe, a timeout of 12 s, and the proxy's heartbeats |
| An object has 60 metadata entries. | 503 on every read | Varnish accepts 64 headers. | The guide's command raises that, and the workspaces. |
| Three viewers stop reading a layer of 128 MiB. | 384 MiB in memory | Varnish fetches an uncacheable response at full speed. | Such a request restarts as a pipe. |
| A viewer asks for the tags with `X-Amz-Tagging-Directive`. | The tags were cached for everyone. | Only the other tag headers were removed. | A cached fetch omits that header. |

**The common cause** was that the nginx file had learned each of these rules from its own bugs, and that its tests ran only against nginx. The tests that need no cluster now run against both caches. They take Varnish's parameters from the guide.

**Options that were rejected.**

- A probe of `/readyz` needs a second backend for each proxy, because a probe uses its backend's port. The probe asks the S3 port for an invalid path instead. It misses an isolated proxy, whose 503 the retry covers.
- `beresp.transit_buffer` would bound the memory of a fetch, but Debian's Varnish lacks it.
- A pipe for every uncached request would also end the second evaluation. It would cost each range of GDAL a connection and its retry.
- A lifetime for uncacheable entries would let their requests run in parallel. By Varnish's lookup, a purge might then pass a fetch without waiting; this was not tried.

**Costs.** A response of 10 MB or more is requested twice, has no retry, and ends its connection. Each proxy counts one `InvalidURI` a second for each cache. A purge can still wait 12 s for a proxy that has just hung, and holds back later pages of events meanwhile.

**Tests.** `cdn_common_test.go` in `test/guides`, and `TestFeeds/purge-race`.
