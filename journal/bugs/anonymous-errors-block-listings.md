# Errors for anonymous clients used up the document budget

**Found:** by a tester (a model). 5,500 connections that did not read their errors made the listings of a private bucket fail.

**Cause:** An error repeated a path of 16 KiB as 80 KB of XML, which was charged to a bucket name of the client's choice.

**Fix:** `Resource` and `Message` are cut to 1,280 bytes, more than any valid path, and a document of up to 16 KiB never takes a pin. An error therefore uses no budget.

**Test:** `TestErrorDocumentNeedsNoBudget`, `TestShortDocumentTakesNoPin`.
