# A completion with many parts and a long key marked its servers as down

**Found by** three testers (models), from reading the code. On real processes it needs about 38 GB of parts, so it was shown only in a Go test.

**Cause.** A link request names each part by its whole key. With about 7,600 parts and a key of 1,024 bytes it exceeds the 8 MiB of a message, and the proxy takes a failed send for a dead server.

**Fix.** Such an upload goes straight to the copy, which it fell back to anyway. There is no further cost.

**Test.** `TestLinkRequestAboveTheMessageLimitMarksNoServerDown`.
