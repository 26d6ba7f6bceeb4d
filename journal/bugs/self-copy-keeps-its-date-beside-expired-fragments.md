# A self-copy does not advance Last-Modified after an interrupted PUT

**Found by** a tester, which is a model. With one server down, a proxy was killed between the landing and the commit of a PUT. Three later self-copies got 200 and kept dates that were 16 to 47 s old.

**Cause.** A header update reports no new date if a reply shows the fragments of another write, which could commit with an earlier one. Repair collects such fragments only with all 14 servers.

**Fix.** The reply to a commit omits expired fragments, as that to a prepare already did. Their writer has ended, and the update has [settled](failed-change-replaces-later-update.md) its reservation. It costs nothing.

**Test.** `TestSelfCopyAdvancesItsDateBesideTheFragmentsOfAFailedWrite`.
