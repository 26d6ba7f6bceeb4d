# A node command reported a change that a minority had just undone

**Found by** a tester (a model) who checked the argument for the [command sequence](../one-history.md#a-minority-with-a-higher-version).

**Symptom.** The control plane runs on an old directory, and a stopped minority has the later map of a failed command. That minority returns
while `node update` waits for its confirmations. The command exits with 0, and the map has the old address.

**Cause.** A command outranks the minority's map only after its second step. An upload before that replaced the command's map, and the
remaining steps raised the sequence of the replacement.

**Fix.** An upload pauses membership in the same transaction, so each step fails if membership is paused. That costs two reads for each command.

**Test.** `TestCommandFailsIfAMinorityUndoesItBeforeItsConfirmation`.
