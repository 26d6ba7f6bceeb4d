# nginx gave a late response a whole lifetime

**Found by** a tester (a model), who delayed one response by 9 s and overwrote the tile meanwhile.

**How it showed.** With `max-age=5`, viewers got the new version, and then the old one from 8.5 to 12.5 s after the overwrite.

**Cause.** For a lifetime above 1 s, `X-Accel-Expires` was relative, and nginx adds it to the time at which the head arrives.
A late body had the same effect, because the second server buffers the head until it has body bytes.

**Fix.** The first server stores a response with a relative expiry only in the second of its request. The second server gives a late response an absolute expiry.
nginx has no arithmetic, so that is the request's second with up to three last digits replaced by nines, or rounded up within an interval of 2 or 5 s, which is always within the lifetime.
A late response can still replace a newer entry, but it expires at most one lifetime after its request.

**Cost.** A fetch that spans two seconds expires early, and is not cached if its lifetime is 1 s or only its body is late.

**Failed attempt.** The first version cached no late response with a lifetime below 10 s. A second tester paused the proxies for 6 s, with `max-age=5`, 300 viewers and a link of 40 Mbit/s.
The backlog made every fetch late, which sustained the backlog: 0 of 994 requests were hits. With the interval of 5 s that load recovers.

**Open.** A backlog that delays each fetch beyond the interval still sustains itself, as with 700 viewers. With a lifetime of 1 s it did so before the fix too.
A lock timeout of 5 s helps, but stalls the readers of uncacheable tiles. `TestKnownIssueSlowFetchIsNotCachedWithinItsLifetime` shows the cause.

**Tests.** `TestCDNCountsTheLifetimeFromTheRequest`, `TestCDNGivesALateResponseAnAbsoluteExpiry` and `TestCDNCachesALateResponseWithALongLifetime`.
