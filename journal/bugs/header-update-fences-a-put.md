# A self-copy fenced an unfinished PUT, and one restart then blocked the key

**Found by** a tester (a model), on real processes. An object had been written conditionally. A plain PUT failed with its marker on 9 servers, and a self-copy succeeded before repair
had committed that. After a restart of one of the other 5, the key answered 503 until it was overwritten.

**Cause.** A [fence](failed-change-above-conditional-write.md) took the time of the conditional write from the header timestamp, which a self-copy advances. Unlike a conditional write, a self-copy commits no unfinished version first.

**Fix.** The first update of the headers of a conditional version saves that time in the unused writer of the date's timestamp, and fences use the saved one. The marker was no option, because confirms carry only the state's ID.

**Cost.** 16 bytes in such a state until it has a date. It needs cluster version 3, as the servers' refusal of a fenced commit does.

**Test:** `TestHeaderUpdateFencesNoChange`.
