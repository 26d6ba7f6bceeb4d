# A rebuild on a slow link fetched ten times the bytes

**Found:** by a tester (a model). At 10 Mbit/s, 22 of 38 MiB were rebuilt after 91 s, with 87 MiB fetched.

**Cause:** A span had a fixed 5 s. Its timeout marked the healthy supplier as down, and the rebuild went on with stripes.

**Fix:** A span times out only after 5 s in which its connection delivers nothing, or after the transport's 60 s per call.

**Test:** `TestSpanOutlastsItsTimeoutWhileBytesArrive`.
