# The shipped caches refused reads that a proxy serves

**Found by** a tester (a model), who sent the same requests to a proxy and to the caches.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| `partNumber`, several ranges, or a range of an empty object | 503 from Varnish | It checks `Content-Range` against `Range`. | The guide's command turns its range support off. The file adds `Accept-Ranges` to cached tiles. |
| An object of two gzip members | A truncated body | Varnish verifies gzip data even without `http_gzip_support`. | The file sets an empty list of filters. |
| HEAD of a gzip tile | No `Content-Encoding` | Varnish removes it from a response without a body. | The file restores it. |
| One proxy is cut off from the servers | 5 of 10 layers of 10 MB got 503. | The retry succeeded on the other proxy, but the pipe chose the first one again. | The pipe goes to the proxy that has answered. |
| A viewer signs with temporary credentials | 400 `InvalidToken` through nginx | The file removed the signature, but not the token. | It removes both. |

**Option that was rejected.** A pipe for every range would avoid the first row without a parameter, but would cost each range a connection and its retry.

**Cost.** None was measured.

**Tests.** `TestCDNLeavesRangesToTheProxy`, `TestCDNDoesNotInterpretTheContentEncoding`, `TestCDNServesLayersBesideAnIsolatedProxy` and `TestCDNWaitsForASlowResponseHead`.
