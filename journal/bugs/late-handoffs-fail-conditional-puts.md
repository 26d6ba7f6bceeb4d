# Late handoffs failed uncontended conditional PUTs

**Found by** a tester (a model). It was a regression of the fix for [last pieces](uploads-fail-on-a-saturated-link.md#last-pieces).

**How it showed.** With all replies 900 ms late and 2 servers paused, the first 2 of 6 conditional PUTs of 2 MB got 503. So did the first at 12 Mbit/s with 4 paused.

**Cause.** A piece in transit postponed the reply timeout, and so the handoffs, by up to half of its latency after the latest acknowledgement.
A conditional change then still needs three rounds. Unlike a plain PUT it is not repeated, because it sends its first ballot with the piece.

**Fix.** The first reply timeout is not postponed once a request has carried the deadline. All 6 PUTs then succeeded in one run of each case, with 1 server paused, and at 10 Mbit/s with none paused.
Cost: a conditional PUT whose piece takes over 2 s can again send up to 20 unnecessary handoff fragments.

**Test.** `TestPieceInTransitPostponesAllButTheFirstReplyTimeoutAfterADeadlineWasSent`.
A test with real servers also failed only without the fix, but was not kept: it ended 0.5 s before the deadline, too little for a loaded machine.
