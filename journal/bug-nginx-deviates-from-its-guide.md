# nginx omitted 304s, and kept tiles beyond their lifetime

**Found by** a tester (a model), with the shipped file and no fault.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A tile with `no-cache` or `max-age=0` never got 304 | nginx removes `If-None-Match`, and evaluates it only for a cacheable response | It is forwarded, and a 304 is never cached. Cost: such a request does not renew an expired entry | `TestCDNAnswers304OnlyToAMatchingETag` |
| A hit had a new `Date` and no `Age`, so a browser would add a second lifetime | nginx replaces `Date` | It is passed on | `TestCDNKeepsTheDateOfTheOrigin` |
| With a lifetime of 1 s, an old tile was served for 1.9 s | An entry is valid through the whole second in which it expires | Open | `TestKnownIssueCDNExceedsTheLifetime` |
| 20 viewers fetched an expired tile 20 times | The cache's lock covers only new entries | Open | `TestKnownIssueCDNFetchesAnExpiredTileForEachViewer` |

**Failed attempt.** With the current second in the cache key, the tester's script passes. But the key is computed before the response is known,
so every `max-age` becomes at most 1 s, and a layer is stored again in each second in which it is requested.
`proxy_cache_use_stale updating` was rejected, because it serves an entry of any age during the fetch.
