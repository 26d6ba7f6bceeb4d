# nginx omitted 304s, and kept tiles beyond their lifetime

**Found by** a tester (a model), with the shipped file and no fault.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A tile with `no-cache` or `max-age=0` never got 304 | nginx removes `If-None-Match`, and evaluates it only for a cacheable response | It is forwarded, and a 304 is never cached. Cost: such a request does not renew an expired entry | `TestCDNAnswers304OnlyToAMatchingETag` |
| A hit had a new `Date` and no `Age`, so a browser would add a second lifetime | nginx replaces `Date` | It is passed on | `TestCDNKeepsTheDateOfTheOrigin` |
| With a lifetime of 1 s, an old tile was served for 1.9 s | An entry is valid through the whole second in which it expires | A second server in the same nginx sends `X-Accel-Expires` with the lifetime minus 1 s, or for 1 s with the current second | `TestCDNServesNoTileBeyondItsLifetime`, `TestCDNSubtractsOneSecondFromEveryLifetime` |
| 20 viewers fetched an expired tile 20 times | The cache's lock covers only new entries | That server has a cache whose key includes the current second, so every fetch is for a new entry | `TestCDNFetchesAnExpiredTileOnce` |

**Cost of the second server.** A miss passes one more loopback connection and is written to disk twice. An entry expires up to 1 s early.
A viewer that arrives during the fetch of an expired tile waits 500 ms, which is nginx's polling interval.

**Failed attempt.** With the current second in the key of the only cache, the tester's script passes. But the key is computed before the response is known,
so every `max-age` becomes at most 1 s, and a layer is stored again in each second in which it is requested.
`proxy_cache_use_stale updating` was rejected, because it serves an entry of any age during the fetch.
