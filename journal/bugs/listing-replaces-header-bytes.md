# A listing with `metadata=true` replaced bytes of headers

**Found by** a tester (a model), reading the code.

**How it showed.** An object with `x-amz-meta-latin: caf\xe9` was listed with U+FFFD as its last character, although HEAD returned the byte.

**Cause.** A header may hold any bytes above 127, and `encoding/xml` replaces those that are no XML character in UTF-8.

**Fix.** Such a value is listed as an RFC 2047 encoded word in ISO-8859-1, which keeps every byte. Omitting the header would have hidden it from a client that copies by the listing.

**Test.** `TestListingWithMetadataEncodesBytesThatXMLCannotHold`.
