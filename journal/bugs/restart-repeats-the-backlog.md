# Each restart during an outage examined the whole backlog again

**Found** by a model that stressed a running cluster. With one server down and a backlog of 20,000 keys, the restart of a second one made the others examine 40,000 keys, without any write.

**Cause.** Every peer that became ready counted as new, although it had been ready for the earlier examinations.

**Fix.** When a peer stops being ready, a server remembers how far it had examined, and its counts. The return of that peer rewinds only to there. The return of the last peer still repeats everything, because keys can then become complete.

**Cost.** One small record per partition. The restarted server's own catch-up still compares the backlogs of five sources, since any of them may hold the only acknowledged state.

**Test.** `TestRestartDuringAnOutageRepeatsNoExamination` counted 110 examinations for 55 keys before. On real processes the others now examine none.
