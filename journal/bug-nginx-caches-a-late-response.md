# nginx gave a late response a whole lifetime

**Found by** a tester (a model), who delayed one response by 9 s and overwrote the tile meanwhile.

**How it showed.** With `max-age=5`, viewers got the new version, and then the old one from 8.5 to 12.5 s after the overwrite.

**Cause.** For a lifetime above 1 s, `X-Accel-Expires` was relative, and nginx adds it to the time at which the head arrives.
A late body had the same effect, because the second server buffers the head until it has body bytes.

**Fix.** The first server stores a response with a relative expiry only in the second of its request. The second server gives a late response an absolute expiry.
nginx has no arithmetic, so that is the request's second with up to three last digits replaced by nines, which is always within the lifetime.
A late response can still replace a newer entry, but it expires at most one lifetime after its request.

**Cost.** A fetch that spans two seconds expires early, and is not cached if its lifetime is below 10 s or only its body is late.
While every fetch takes 1 s or more, tiles with such a lifetime therefore all reach a proxy.
Caching no late response was rejected, because that would hold for every lifetime.

**Tests.** `TestCDNCountsTheLifetimeFromTheRequest`, `TestCDNGivesALateResponseAnAbsoluteExpiry` and `TestCDNCachesALateResponseWithALongLifetime`.
