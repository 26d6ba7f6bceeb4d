# `copy` still reverted headers from Swift

**Found by** a tester (a model) of [the previous fix](copy-trusts-stale-swift-replicas.md). One of four object servers of a real Swift missed a POST, no replicator ran, and the final run exited with 0.

| How it showed | Cause | Fix and cost | Test under `TestGuides` |
|---|---|---|---|
| 6 of 50 objects of a versioned container got their old metadata | Each is a symbolic link, and links were exempt from the comparison with the listing | The response is compared with the latest of 16 more HEAD requests. Ordinary symbolic links are covered too | `swift-headers/link` |
| 7 of 50 objects got their old `Content-Type`, after a later POST had reached all replicas | The type has its own timestamp, so `X-Timestamp` was current | A response with another type than the listing's is requested again | `swift-headers/content-type` |

The stale object server also sends its old type to one replica of the container, with the current time. Clients cannot read the type's timestamp, so a key whose
samples differ in that way fails until the replicators have run (`swift-type-conflict`). The tester's case thus ends with status 1 and no stale header.

If 31 responses lack the listed type, the next one is accepted, because a middleware that rewrites the header would otherwise fail every run (`swift-headers/rewritten-type`).
All of this assumes that Swift selects replicas at random. With read affinity, only the replicators' passes that the guide requires help.
