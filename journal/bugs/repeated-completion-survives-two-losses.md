# A repeated Complete acknowledged an object that survived only two losses

**Found by** reading the code after [writes began to survive four](three-lost-disks-destroy-a-write.md), and shown in the simulator.

**How it showed.** A Complete committed its marker but did not end the upload, and one or two fragments were lost. The retry succeeded with the remaining 13 or 12, after which the parts are deleted.

**Cause.** The survey of a retry still had the earlier condition of two losses.

**Fix.** It requires four, and otherwise lands the fragments again from the parts.

The commit of a long PUT or of linked parts also tests for two losses, and is right. It starts only once the fragments survive four, so it has lost at least as many disks while it ran as its tolerance has fallen.

**Cost.** The retry of a Complete that had linked its parts copies them if one of the servers is down or has lost its fragment.

**Test.** `TestRepeatedCompletionSurvivesFourLaterLosses`.
