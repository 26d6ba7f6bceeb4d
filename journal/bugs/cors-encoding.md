# A CORS document in another encoding was stored corrupted

**Found by** a tester (a model).

**How it showed.** After a PutBucketCors in ISO-8859-1, GetBucketCors returned replacement characters for `ü`.

**Cause.** The raw bytes went into the catalog's JSON, which replaces invalid UTF-8.

**Fix.** The proxy stores the parsed rules in UTF-8, as it does for lifecycle rules. A document that is already corrupted has to be sent again.

**Test.** `TestCORSDocumentInAnotherEncodingIsStoredAsUTF8`.
