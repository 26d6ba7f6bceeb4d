# CreateBucket uses up its probes beside deletions

**Found by** a tester (a model), on real processes. It came with the fix that lets CreateBucket outdate an abandoned DeleteBucket.

**How it shows.** While another client deleted the bucket every 20 ms, 11 of 77 creations got 503 without a fault. Half of the clients had a round trip of 200 ms.

**Cause.** Each time the bucket disappears, the creation starts again with a new probe of its client. A response has bytes for four.

**Open.** No fix was built. A retry could probe only under the catalog's reservation, as other contended changes do. That probe depends on the record of the deletion, whose comparison omits buckets from cluster version 1, so an abandoned creation could then undo a later deletion.

**Test.** The expected failure `TestKnownIssueCreationBesideDeletionsExhaustsProbes`.
