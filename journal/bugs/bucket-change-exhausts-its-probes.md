# A change of a contended bucket exhausted its probes

**Found by** a tester (a model), on real processes. It was a regression of the [probes of bucket changes](recent-proof-hides-a-departure.md).

**How it showed.** Without a fault, a distant client's DeleteBucketPolicy got 503 while a local client set the tags of that bucket every 100 ms. The message blamed unavailable servers.

**Cause.** Each change of the bucket during a probe required another probe, and a response has bytes for four.

**Fix.** From cluster version 3, a repeated probe runs while its author holds the reservation of the catalog, so no change can outdate it. That reservation has an empty change until the client
has answered, so a takeover applies nothing. No format changes. The later changes of that request, such as the second step of DeleteBucket, omit their first probe. The 503 of an unanswered probe has its own message.
Rejected: probing again only if the same setting has changed. Comparing values misses a later change that stores the present value, and changes of one setting would still starve.

**Cost.** All other changes of the catalog, except the commit of a revocation, wait for a repeated probe: one round trip to its client, and at most 1 s.
These are single runs through two proxies, on a machine that other work saturated.

| Requests | Round trip | 503s before | With the fix |
|---|---|---|---|
| 10 DeleteBucketPolicy beside the tag updates | 200 ms | 9 | 0 |
| 10 DeleteBucket beside them | 200 ms | 9 | 0 |
| 100 PutBucketTagging of one bucket by 4 clients | 50 ms | 2, in 17 s | 0, in 19 s |
| 80 by 16 clients, with 4 servers down | 200 ms | 8, in 24 s | 0, in 29 s |

**Still open.** Both are refusals without an effect.

- Below cluster version 3 the probes can still run out. Older proxies have no reservations, so nothing can block their changes, and going on without a probe could undo a later change.
- A repeated probe fails at a round trip above 1 s. Some limit is needed, because the proxy cannot tell a slow client from one that has left, and each of those blocks the catalog for that time.

**Tests.** `TestContendedBucketIsMarkedAndDeletedWithThreeProbes`, `TestTakeoverDuringARepeatedProbeOutdatesIt`, `TestClientIsCheckedAfterARepeatedProbe`.
The case of cluster version 2 ended with the operation at that version. Expected failure: `TestKnownIssueContendedBucketChangeNeedsARoundTripBelowOneSecond`.
