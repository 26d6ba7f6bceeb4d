# A promoted version was unreadable for the previous release

**Found by** a model's review of 34d3e10a, and confirmed on real processes. A proxy of 2edddcdd answered ListObjectVersions with 500 or an empty list once a newer proxy had made a version current again.

**Cause.** That commit added the envelope flag 16 to format 4, which it took for unreleased.

**Fix.** The flag is written only from cluster version 5 on, so until then such a version counts twice in the usage. Tag updates recognize a promoted head by its stored time instead, which every release sets.

**Test.** `TestPromotedFlagNeedsClusterVersion5`.
