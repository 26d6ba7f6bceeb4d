# Waiting pieces delayed the acknowledgements of admitted ones

**Found by** CI on a loaded machine. With the race detector, 43 of the 300 uploads of `TestSmallUploadsWaitOnASaturatedLink`
failed with "the deadline passed".

**Cause.** Every waiting piece scanned up to 64 others eight times per second, under the mutex of the piece queue, which every
acknowledgement also needs. On that link an admitted write takes up to 3 s of its 5 s, so a proxy that was short of CPU missed the deadline.

**Fix.** A piece that arrives, or whose timer fires, checks its own windows first, and scans the queue only if it has room.
Acknowledgements scan as before. The cost: a piece that gains room only by the passage of time waits for its own timer, up to 125 ms.

With the race detector and four copies of the test on one processor, 4 of 8 runs failed before, and 0 of 12 after. A
[faster in-memory disk](proxy-tests-starve-under-the-race-detector.md) alone did not help: four of those eight runs had it, and three of them failed.

**Test.** `TestBlockedPieceDoesNotScanTheQueue` fails without the fix.
