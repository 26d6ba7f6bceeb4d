# A change that failed before version 3 replaced a conditional write of version 4

**Found by** reading the rules of settlement against the states that an offline upgrade leaves (a model), and reproduced in the simulator.

**Symptom.** A PUT or DELETE failed at cluster version 1 or 2 with its marker on four servers. After the upgrade, a conditional change succeeded while those servers were down. When they returned, repair committed the failed change above it.

**Cause.** A settlement finds failed changes by their reservations, which exist only from version 3. At version 3 the rule for overtaken versions covered the others, but a version of format 4 is no fence, and so overtook nothing.

**Fix.** A conditional version of format 4 overtakes an uncommitted version above it whose timestamp is more than one deadline older. Reads and repair then do not spread that version. A restart into another release takes longer than a deadline, since every server must catch up.

That rule was not enough, as a second reader (a model) showed in the simulator. It needs five voters without the marker. If the other servers have restarted when the four return, a read cannot prove the failed change uncommitted, and commits it. The fences of version 3 prevent that, but an offline upgrade passed from version 2 to 4 within a second, before any repair.

The leader therefore holds a cluster that it has raised to version 3 until each partition has once had 14 voters and no unsettled key. The first rule stays for a server that was removed during the upgrade and returns later.

| Alternative | Fault |
|---|---|
| Let a version of format 4 fence | It brings back the permanent 503s that settlement has removed, and a header update would move the fence |
| Let every upgrade wait for repair | One unreadable object would also hold a cluster of version 3, whose changes have reservations |
| Serve no write until repair has run | It also covers wrong clocks, but one dead server would then stop all writes for its whole rebuild |

**Cost.** An offline upgrade from version 1 or 2 reaches version 4 only after repair, and an unreadable object holds it until that is overwritten or deleted. The first rule loses no acknowledged write, because it acts only on a version that the votes prove uncommitted, and every new timestamp exceeds the time of the conditional version.

**Wrong clocks.** Both rules rely on the clocks, as all ordering of failed changes did at version 2. A failed change with a timestamp in the future was not fenced, and also replaced an unconditional write. During the wait for repair, a change therefore needs a reply from all 14 slots, and counts every reported state as reserved. The rule sits where each change takes its time from the servers, so it covers all kinds. A server that is down then blocks the changes of its partitions until it is started or replaced, which is much shorter than its rebuild. Refusing all writes would also have kept the operator from overwriting an unreadable object, which holds the upgrade.

**Old directories.** A tester (a model) found that members which started on directories from before the rise lacked the setting, so the wait ended early. The upload of a map of version 3 to such a control plane now sets it.

**Tests.** `TestVersion4FollowsTheRepairOfVersion2`, `TestOldDirectoryOfAMemberDoesNotEndTheWaitForRepair` and those in `sim/unreserved_test.go`.
