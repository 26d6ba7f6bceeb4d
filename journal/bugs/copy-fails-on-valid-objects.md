# `copy` failed on valid objects

**Found by** a tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A first key with a control character stopped every later run | The access check listed without URL encoding | It uses the encoding |
| A multipart object with 2 KiB of metadata got `MetadataTooLarge` | The recorded ETag counted toward the limit | 256 bytes of `x-amz-meta-ecstore-*` do not count |
| Long tags got 431 | They were sent as a header | Above 3 KiB they follow in a second request, so the object has no tags for a moment |
| A tab in metadata got 403 | The Go SDK signs it unchanged, and botocore as a space | The proxy accepts both forms |
| A source that stalled for 30 s failed the key at once | `RequestTimeout` has status 400, which counted as permanent | It is retried, and an attempt ends after a minute without progress |
| A second tester: the new self-copy got 431 for a long key with large headers | Its head has the key twice | The copy stays without the record, and is transferred in every run |
| A third tester: that object was transferred twice in each run | The comparison after a write also needed the record | It uses the ETags that the run remembers |
| A fourth tester: short tags got 431 beside 200 metadata entries | The signature repeats every name | The 3 KiB include the stored headers. |
| The same tester: about 245 entries got 431 | With the command's own headers they exceeded the 256 of a request, and the signature's list of names can exceed 16 KiB | The limits of a head follow from those of an object: 544 headers and 24 KiB. That let 16,000 connections take 1,006 MiB, so only 256 requests at a time may exceed the old limits |
| The documented restore got 403 | Its key was the read-only one | The guide creates another |

**Tests.** `TestGuides/limits`, `TestGuides/entries` and `TestGuides/retry`.
