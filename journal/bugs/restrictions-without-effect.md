# A signature and some denials restricted less than they seemed to

**Found by** a test of presigned URLs and session policies on a running cluster.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The holder of a presigned URL could add `X-Ecstore-Discard-Current` to a deletion, or `X-Ecstore-History-Interval` to a PutBucketVersioning. | Each extension header had to be listed to need a signature. | Every `x-ecstore-` header needs one, except the four that a balancer or a CDN adds. | `TestHolderOfASignatureCannotAddAnExtensionHeader` |
| A denial of `s3:ListBucket` and `s3:GetObject` on `arn:aws:s3:::tiles` was accepted, and left the objects readable. So was one with an invalid bucket name, or without a value for `s3:prefix`. | One applicable pair of an action and a resource sufficed. | Each denied action must apply to a resource, and the other two are refused. | `TestSessionPolicyRefusesADenialThatCanMatchNothing` |

A resource to which no action applies is still accepted, because many policies name both `BUCKET` and `BUCKET/*` in every statement. The first fix costs one more comparison of a prefix for each header.
