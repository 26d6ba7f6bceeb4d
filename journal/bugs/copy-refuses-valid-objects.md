# Three kinds of valid objects were never copied

**Found by** two testers (models). Each such key failed in every run, so a failover would have lost it.

| Object | Cause | Fix | Test |
|---|---|---|---|
| A multipart object whose part size changes 128 times | The copy needs the part sizes to keep the ETag, and the source does not store so many. | The copy has parts of 1 GiB, and its completion names the ETag. | `TestGuides/uneven-parts` |
| A multipart object whose key has a character that XML 1.0 lacks | The SDK refused the key in the response, and each attempt left an upload. | The key is removed from the response before the SDK decodes it. | `TestGuides/no-xml` |
| An object that MinIO serves with `Content-Encoding: gzip, aws-chunked` | The token was sent with a plain body. | It is removed when the source is read. | `TestGuides/framing` |

**Rejected.** Recording the source's ETag in the metadata, as a migration does, would have changed the ETag at a failover. Naming the ETag for every multipart object would save a HEAD for each part, but the
copy would then refuse `partNumber`. Sending the multipart calls without the SDK would have fixed only ecstore destinations, with more code.

**Cost.** None for other objects.
