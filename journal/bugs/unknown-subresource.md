# The subresource metadataAnnotationTable ran CreateBucket

**Found by** a tester (a model), who compared the proxy's subresources with botocore's model.

**How it showed.** `PUT /bucket?metadataAnnotationTable` created the bucket instead of getting 501.

**Cause and fix.** The list of subresources lacked the name, and now has it. Refusing every unknown parameter was rejected, because the documented API ignores them.

**Test.** `TestAnnotationTableDoesNotCreateABucket`.
