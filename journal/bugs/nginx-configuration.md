# nginx served old versions and wrong headers

**Found by** a tester (a model), with the shipped file.

| How it showed | Cause | Fix |
|---|---|---|
| A conditional range renewed an overwritten object, or a 404, indefinitely | nginx forwarded the viewer's validator, and took the 304 for its own entry | Ranges pass the cache by |
| A range had the checksum of the whole object; concurrent ranges stalled for seconds | They were served from the cache, or waited for its lock | The same, and the checksum mode is in the key |
| A date that two versions share validated the older | nginx compared the dates itself | A condition on a date alone passes the cache by |
| A presigned HEAD got 403 | HEAD was sent as GET | It stays HEAD, and the method is in the key |
| `Content-Encoding` and the CORS headers stayed stale | nginx keeps its headers after a 304 | No revalidation |
| A silent proxy held requests for 60 s | The default read timeout | 12 s |
| A long key with much metadata got 502 | The default buffer of 4 KiB | 32 KiB |
| A second tester: GetObjectAttributes got another request's answer, and a signed ETag condition 403 | Their headers were not in the key, or were removed | They pass the cache by |
| The same: readers of an uncacheable tile stalled for seconds | They took the cache's lock one by one | It times out after 500 ms; 200 ms sent every viewer to a store that lagged by 300. Only the tester's script checks that |
| By reading: an overwritten object with `Expires` was served until that date | nginx takes it as the lifetime | It is ignored, so such an object is cached for 1 s |
| A third tester: GDAL returned 1,024 of 1,536 features, with status 0 | It had the length from a cached HEAD, and the ranges of the new version | Only GET uses the cache |
| The same: a range of 1.1 GiB ended early at 1.7 MB/s | nginx buffered 1 GiB on disk, and then read nothing for longer than the proxy's timeout | No such buffer, so a slow viewer keeps a connection to a proxy |
| The same: a download at 16 kB/s ended after 4 MB | The default send timeout of 60 s | 8 minutes, also in HAProxy |

Cost: an expired entry is fetched whole instead of getting a 304, and ranges always reach a proxy. `proxy_cache_bypass` for ranges failed: the tester still saw the wrong checksum and date.
Hiding `Last-Modified` was rejected, because clients lose the date.

**Tests.** `TestGuides/cdn`, `TestGuides/cdn-silent` and `TestCDNReadsARangeAtTheRateOfItsClient`. `TestClientTimeoutsEqualTheLongestStallTimeout` only reads the send timeout from the files.
