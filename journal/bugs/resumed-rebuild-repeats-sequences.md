# A resumed index rebuild hid objects from repair

**Found by** a tester (a model), in a test of the [resumed rebuild](rebuild-on-a-full-disk.md). A server with an empty disk caught up without some fragments, while health was `ok`. After 4 more lost disks, 13 to 18 of 600 objects were lost.

**Cause.** The resumed rebuild reset its sequence to that of the replaced checkpoint, so two keys could get the same one. A scan returns only one of them.

**Fix.** The sequence never decreases. **Cost:** none.

**Test:** `TestSalvagedCheckpointDoesNotLowerTheSequence`.
