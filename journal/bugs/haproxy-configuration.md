# HAProxy committed abandoned changes, and failed valid requests

**Found by** a tester (a model), with HAProxy 2.6 and the shipped file.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a proxy paused, an abandoned PUT replaced a later one | HAProxy kept its connection to the proxy after the client had left | `option abortonclose` | `TestHAProxyPassesOnTheCloseOfAClient` |
| The request after a refused upload got 400, or hung | HAProxy dropped `Connection: close`, and discarded that request as the unsent body | It closes after an error for a request with `Expect` | `TestHAProxyClosesAfterARefusalBeforeTheBody` |
| An object with 100 entries of metadata got 502 | The default limit of 101 headers | Higher limits | `TestHAProxyPassesManyHeaders` |
| A GET got 400 if its client then shut down its sending side, as netcat does | `option abortonclose` also applied to reads, and cannot depend on the request | Each group has a second backend for reads, without that option | `TestHAProxyAnswersAReadAfterAHalfClose` |

Cost: buffers of 48 KiB instead of 16, twice the health checks, and a new connection after a refused upload.
