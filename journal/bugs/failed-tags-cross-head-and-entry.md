# A failed tag update outranked a later one at the other key of its version

**Found by** a model, while it checked whether the fix for [displaced reservations](displaced-tag-reservation.md) was complete. The seeded test of versioning then reproduced it, once
its clock could go back and its clients could leave. No release had versioning.

**Cause.** A reservation orders the updates of one store key, but a version has two: the head and its entry. Their tags are merged by timestamp, so only the clocks ordered a failed update at
one key before a later update at the other. If the servers' clocks went back, the failed tags stayed. They could arrive in three ways.

| The failed tags | Fix | Cost |
|---|---|---|
| An abandoned request merges them into the other key late. | That merge checks the client after its reservation. | One probe for each merge, which only a race or a promoted head needs |
| A paused writer has read them at the head, and merges them into the entry after another writer has replaced the head. | That merge reads the head again after its reservation, and ends if it has changed. | One read, only if the entry has older tags |
| They are at the entry, and the version has been promoted without them. | An update of a promoted head first reads the stored and reserved timestamps of the entry, and exceeds them. | Two reads for each tag update of such a head |

All three apply the rule of a single key: whoever moves a timestamp reserves it first, and then checks that no later update can have begun.

**Rejected.**

| Option | Why |
|---|---|
| The replacement of the head is conditional on its tags | A failed update would refuse the writes of its key for a minute. |
| Each update reserves at both keys | The entry usually does not exist, and every update would pay another fsync. |
| Updates of the entry get timestamps of a higher generation | Timestamps have no bits left for repeated promotions, and ceilings and replicas read them as times. |
| A separate operation reserves, and another commits after the check | It takes three more rounds in the writes of a hot key. |

An abandoned update can now stay at one of the two keys, as it already could after a crash of its proxy.

**Tests.** `internal/protocol/history/failed_update_test.go` has a script and a mutant for each way, and `TestRandomSchedules` checks the order after every step. `internal/proxy/history_failed_tags_test.go` runs the
steps on real servers. 160,000 seeds with a bias toward such updates passed, and that bias finds the mutant of the second way within 15,000.
