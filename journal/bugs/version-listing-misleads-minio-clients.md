# MinIO's clients found no versions, or no tags of versions

A tester (a model) found each.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| minio-py listed 0 of 11 versions, without an error. The checksums in the results of copies and completions had the same defect. | Below a root whose name has a namespace, `encoding/xml` gives each element with an `XMLName` the attribute `xmlns=""`. boto3 ignores namespaces. | The root has its namespace as a plain attribute. Naming it in each such element would add 48 bytes to each, and miss the next one. | The S3 fixture fails every response with `xmlns=""` |
| `mc find --versions --tags` found nothing, and exited with 0 | Only the listing of an unversioned bucket honored `metadata=true` | Each listed version is read, and a noncurrent one needs the actions for versions. Such a page has up to 100 versions. | `TestListingOfVersionsHasTheMetadataThatItsCallerMayRead` |
