# The test of late replies failed once under load

**Found by** a run of `TestLateRepliesDoNotCorruptOtherObjects` at a load average of 71. Nobody recorded its output, and the test then reported an error and wrong bytes by the same assertion. It guards against a late reply that writes into a reused buffer.

**Attempts to reproduce it.** Both used the build with invariants, which overwrites each released buffer. The test now tells an error from wrong bytes.

| Condition | Runs | Errors | Wrong bytes |
|---|---|---|---|
| A load average of 81 to 143 on 32 cores, every second run at the lowest priority | 60 | 0 | 0 |
| The same, and the process with the proxy is stopped for 0.2 to 6 s after every 0.1 to 0.6 s | 23 | 2 | 0 |

Both errors were a PUT with "the deadline passed", which is the documented answer when a proxy is paused for longer than a deadline. One further run ended without any output, for an unknown reason.

**Conclusion.** The failure was probably such a timeout. That is inferred, since its output is lost. No code has changed.
