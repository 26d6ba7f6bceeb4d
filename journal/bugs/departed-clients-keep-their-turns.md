# Requests kept their turns after their clients had left

**Found by** reading the code; not shown on real processes.

**Cause.** Listings and large uploads wait for their bucket's rate limit without a timeout. One whose client had left was still charged and executed, so each retry lengthened the queue.

**Fix.** The oldest waiter checks its client, and leaves without a charge. That costs a system call per wait.

**Test.** `TestWaitersWhoseClientsHaveLeftDelayNoOther`.
