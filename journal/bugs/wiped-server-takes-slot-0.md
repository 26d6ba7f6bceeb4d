# A dead server that returned wiped took slot 0 from healthy holders

**Found by** a tester (a model). Up to 11 of 15 healthy servers lost a slot without a copy step.

**Cause.** A view that a server adopts without a slot has `Slot` 0. The health report sent that as the lost slot, and the planner gave it back.

**Fix.** A server without a slot reports one only if it is known as its predecessor or has records, which for slot 0 must show that fragment. A first attempt checked only slot 0:
a server that started from an outdated map then still displaced the new holders of its own slots, with an empty disk. The leader therefore also ignores an empty holder without keys. It costs one listing of 16 records per report and such partition.
Balance moves then took the same slots, whose copy step ends at once while their rebuild has not begun. They now skip a partition that lists the destination as a former holder.

**Tests:** `TestBalanceGivesNoSlotToAFormerHolder`, `TestFormerHolderReportsOnlyASlotThatItHasHeld`, `TestWipedServerWithAnOutdatedMapHasLostNoSlot`.
