# After one abandoned PUT, conditional writes failed under a lag of 700 ms

**Found by** a tester (a model), on real processes: 6 of 6 attempts got 503 after 5 s, and took 2.8 s without the abandoned PUT.

**Cause.** A conditional change waits 340 ms even for a [reservation](failed-change-above-conditional-write.md#the-first-3-s) that looks old. It read the key four times meanwhile, which doubled its round trips.

**Fix.** It waits without reading, and then prepares. The promises show whether the reserved version was committed. **Cost:** with wrong clocks, a change beside a running PUT waits the whole 340 ms.

**Test:** `TestOldReservationCostsNoRoundTrip`.
