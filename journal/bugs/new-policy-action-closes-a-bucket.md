# During an upgrade from version 3, a new policy action closed a bucket

**Found by** a tester (a model), who compared the actions that ba600c4 and this release accept, and then showed it on real processes.

**How it showed.** During the rolling upgrade, a new proxy stored a bucket policy that added `s3:GetObjectVersionTagging`. A proxy of ba600c4 then answered every anonymous GET of that bucket with 403.

**Cause.** A proxy that cannot parse a stored policy grants nothing. Versioning added the action without a check of the cluster version. The check for [the same bug at version 1](mixed-versions-lose-policy-and-server.md) had been removed with that version.

**Fix.** PutBucketPolicy refuses the action below version 4. The parsers of CORS and lifecycle documents were compared too, and have no such element. The cost is one more field of a parsed policy.

**Tests.** `TestPolicyWithTheTagsOfVersionsRequiresClusterVersion4`. `TestReleaseAcceptsEachPolicyThatThisBuildAcceptsBesideIt` tests the rule for every action in the source, against the binaries of the releases.
