# A fault run did not restart a server that it had stopped

**Found by** the 25-minute fault run, on a machine with 32,768 PIDs and other work.

**How it showed.** After the generator had seen a server exit, its restart failed with "the previous process is still running". The server stayed down, and the run failed.

**Cause**, by reading. The generator took any process or thread with the server's PID for the server, and also a process in state `X`, which is being reaped. The run does not show which of the two occurred.

**Fix.** It compares the start time too, and counts `X` as exited. The servers are unchanged.

**Test.** `TestReusedPIDIsNotTheStoppedProcess`. State `X` is too brief for a test.
