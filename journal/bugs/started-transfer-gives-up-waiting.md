# A started transfer gave up in a queue that was advancing

**Found:** by a tester (a model): `TestStalledUploadsBlockNoTransfer` failed under the race detector on a loaded machine. It failed in 2 of 2 runs with the race detector on two processors.

**Cause:** a transfer that had made progress waited a fixed 20 s for buffer memory, although the transfers ahead of it kept finishing.

**Fix:** it waits again, for about 2 minutes in all, while other transfers release memory. New transfers are still refused after 10 s.

**Test:** `TestStartedTransfersWaitWhileTheQueueForMemoryAdvances`.
