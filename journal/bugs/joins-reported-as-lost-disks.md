# `node replace --wait` recommended `accept-loss` with one disk lost

**Found by** a tester (a model), who replaced six servers of a partition at once, of which one was down.

**Cause.** Four new holders had not joined yet, so 9 slots counted, and `IsBlocked` took any listed server that was down as proof that they never would. An `accept-loss` in that window
would have ended the joins early.

**Fix.** A partition is not blocked while a working new holder has yet to join and enough servers work to establish its epoch. It has no cost.

**Test:** `TestPartitionThatOnlyAwaitsJoinsIsNotBlocked`.
