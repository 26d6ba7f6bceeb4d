# An empty listing leaked listing memory

**Found:** by a tester (a model). After 44 million listings with `max-keys=0`, an idle proxy refused every listing of the bucket.

**Cause:** The semaphore charges 1 for a size of 0, and `Reservation.Release` returned nothing for it.

**Fix:** A reservation is released whatever its size. No cost.

**Test:** `TestReservationOfAnySizeIsReturnedOnce`.
