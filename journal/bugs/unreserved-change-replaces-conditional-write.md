# A change that failed before version 3 replaced a conditional write of version 4

**Found by** reading the rules of settlement against the states that an offline upgrade leaves (a model), and reproduced in the simulator.

**Symptom.** A PUT or DELETE failed at cluster version 1 or 2 with its marker on four servers. After the upgrade, a conditional change succeeded while those servers were down. When they returned, repair committed the failed change above it.

**Cause.** A settlement finds failed changes by their reservations, which exist only from version 3. At version 3 the rule for overtaken versions covered the others, but a version of format 4 is no fence, and so overtook nothing.

**Fix.** A conditional version of format 4 overtakes an uncommitted version above it whose timestamp is more than one deadline older. Reads and repair then do not spread that version. A restart into another release takes longer than a deadline, since every server must catch up.

Holding the cluster at version 3 until repair is idle would not cover a server that was removed during the upgrade and returns later.

**Cost.** None without such a marker. The rule relies on the clocks, as all ordering of failed changes did at version 2.

**Test.** `TestFailedChangeOfVersion2ReplacesNoConditionalChange`.
