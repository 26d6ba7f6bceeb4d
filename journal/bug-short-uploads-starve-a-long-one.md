# Short uploads starved a long one

**Found by** a tester (a model), as a regression of the send windows.

**How it showed.** Three servers began to lag during a long PUT, while other clients sent PUTs of 1 MiB. The long one got no answer until its client's timeout.

**Cause.** Its next piece needed room at one of the three. First pieces need only 10 servers, so they passed it, and were still sent to the three, whose windows never had room.

**Fix.** Once a piece has waited a second, first pieces that pass it hand off the fragments of its servers that have no room. That lasts while pieces keep waiting: without it each piece starved anew, and 48 MiB took 27 to 37 s.
It now takes 7 s at a lag of 900 ms, but still 25 s at 1.5 s, against 8 s without send windows.
Cost: those handoffs.

**Test.** `TestFirstPiecesDoNotStarveALaterOne`.
