# Another fetch ended the wait of a purge, and Varnish kept the old tile for an hour

**Found by** a tester (a model) of [the earlier fixes](varnish-repeats-the-mistakes-of-nginx.md), with Varnish 7.1 and `ecstore notify --purge` in front of real proxies.

**How it showed.** A slow fetch has read the old version, and the purge waits for it. A viewer with another `Origin` misses meanwhile. Afterwards 3 of 3 tiles were old hits, and none without that viewer.

**Cause.** The purge avoided hits by an age limit, which does not exclude an entry that is younger than the purge. The other fetch woke the purge, its entry was a hit, and `purge.hard()` skipped the fetch in progress.

**Options.**

- A ban does not apply to a fetch in progress either.
- Repeating the lookup until it is a plain miss may never end for a busy URL, and a failed purge holds back all later events.
- A delay before every purge, with a short lifetime for slow fetches, needs no waiting. It would limit `notify` to a few purges a second.

**Fix.** The purge repeats its lookup after a hit or an uncacheable entry. After four lookups it sleeps for 1.5 s and purges once more. A response that has taken over 1 s is cached for only 1 s, so a fetch that outlasts this delay leaves no old tile for long.

**Cost.** While the proxies take over 1 s, their responses stay in the cache for only 1 s. The file imports `vtc`, which is part of Varnish, for its `sleep`.

**Tests.** `TestFeeds/purge-race` and `TestFeeds/purge-busy`.
