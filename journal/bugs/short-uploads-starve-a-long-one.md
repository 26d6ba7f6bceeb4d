# Short uploads starved a long one

**Found by** a tester (a model), as a regression of the send windows.

**How it showed.** Three servers began to lag during a long PUT, while other clients sent PUTs of 1 MiB. The long one got no answer until its client's timeout.

**Cause.** Its next piece needed room at one of the three. First pieces need only 10 servers, so they passed it, and were still sent to the three, whose windows never had room.

**Fix.** Each server counts the bytes that passing pieces have sent beyond its window, and a piece that has waited 125 ms may send as many. The long PUT takes 6 s at a lag of 900 ms, and 8 s at 1.5 s.
Cost: a slow server's queue can be up to twice as long.

**Failed attempt.** First pieces handed off the fragments of the awaited servers instead. That took 25 s at a lag of 1.5 s, and another tester showed that on saturated links it skipped healthy servers, so
that one full disk failed 60% of the PUTs.

**Test.** `TestFirstPiecesDoNotStarveALaterOne`.
