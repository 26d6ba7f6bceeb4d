# A restart fails a slow conditional completion

**Found by** a tester (a model), who restarted one server while 12 others replied 600 ms late.

**How it showed.** In 5 of 7 runs, 1 to 5 of 120 uncontended conditional completions got 503 with an unknown outcome. Nothing was lost.

**Cause.** `resendAfterRestart` clears the server's link and sends it again. The reply timeout has already passed, so the write ends before the reply.

**Fix.** A restart after the proposal counts as [a move](move-fails-conditional-completion.md) does: the write sends the link again, but goes on while 12 current holders have theirs.

**Cost.** The completion can be acknowledged before the restarted server has answered. That server normally still has its link, and otherwise repair supplies it.

**Wrong guess.** The expected-failure test delayed the other servers by 1.2 s each way, so its completion missed the deadline even with the fix. Its replacement delays only the repeated link, and fails without the fix.

**Test.** `TestSlowConditionalCompletionSucceedsAfterARestart`, with its mutant.
