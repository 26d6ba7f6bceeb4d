# The handoffs of a first piece lasted for the whole upload

**Found by** a tester (a model) of the [four tolerated losses](three-lost-disks-destroy-a-write.md).

**How it showed.** Four servers lagged during the first second of a PUT that needed 47% of each disk, and it got 507. On healthy servers at 100 Mbit/s, a PUT of 100 MiB wrote 3.53 bytes per byte and took 29 s.

**Cause.** Later pieces went wherever the first had been sent, which includes up to 20 handoffs, even if every home slot then acknowledged its own.

**Fix.** The handoffs of a fragment end once its home slot has stored a piece and is no further behind than one of their hosts. Those of a slot that the upload has already given up once continue.
The first PUT now succeeded with 1.47 bytes per byte in 3 of 3 runs, and the second wrote 1.49 and 1.42 in 11.8 s.

**Cost.** If that slot then fails or holds up the upload, the bytes so far land again. A host keeps the unfinished fragment for 15 minutes, so handoffs continue if less than 20 MiB of the object remains.
Ending it with a last piece would give the committed version a truncated fragment. While a server stays down or slow, its five handoffs still need their space.

**Test.** `TestHandoffsEndOnceTheirHomeSlotsKeepUp`.
