# The cause of an index rebuild was not logged

**Found by** a tester (a model), on real processes.

**How it showed.** 14 servers went through 12 rounds of kills, most with index corruption, and logged only their start and their catch-up.

**Cause.** `Recovery.Damage` was only compared with nil.

**Fix.** Once its recovery has ended, the store logs the warning `the store was recovered from damage`, with the directory and the cause. That covers damaged logs too.

**Test.** `TestOpenLogsTheCauseOfAnIndexRebuild`.
