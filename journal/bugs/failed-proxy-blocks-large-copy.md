# One failed proxy of a location prevented the copy of a large object

**Found by** a tester (a model).

**How it showed.** The destination named three proxies, of which one was killed or paused. An object of 40 parts failed all six attempts of `ecstore copy`, and the replicator still lacked it after 200 s.

**Cause.** A failed endpoint was avoided for 5 s, and then tested with the next request. That was a part, whose streamed body cannot be sent again, so the upload started over.

**Fix.** An endpoint returns only once it has answered a probe in the background. Repeating a part from a ranged read was not built, because it would not stop each later part from waiting for the paused proxy.

**Cost.** One HEAD request every 10 s for a failed endpoint.

**Test.** `TestFailedEndpointGetsNoRequestUntilItAnswersAProbe`.
