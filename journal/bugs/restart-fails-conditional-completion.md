# A restart fails a slow conditional completion

**Found by** a tester (a model), who restarted one server while 12 others replied 600 ms late.

**How it showed.** In 5 of 7 runs, 1 to 5 of 120 uncontended conditional completions got 503 with an unknown outcome. Nothing was lost.

**Cause.** `resendAfterRestart` clears the server's link and sends it again. The reply timeout has already passed, so the write ends before the reply.

**Open.** No fix was attempted. A restart after the proposal could count as [a move](move-fails-conditional-completion.md) does.

**Test.** `TestKnownIssueRestartFailsASlowConditionalCompletion`.
