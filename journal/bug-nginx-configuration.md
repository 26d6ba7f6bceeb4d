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

Cost: an expired entry is fetched whole instead of getting a 304, and ranges always reach a proxy. `proxy_cache_bypass` for ranges failed: the tester still saw the wrong checksum and date.
Hiding `Last-Modified` was rejected, because clients lose the date.

**Tests.** `TestGuides/cdn` and `TestGuides/cdn-silent`.
