# An unreachable client held memory that the others needed

**Found by** a tester (a model).

**How it showed.** A host with 64 copies in progress lost its network. For about 20 s, other clients' PUTs to that bucket waited 10 s and got `SlowDown`. With DeleteObjects in place of copies, listings did.

**Cause.** The probe of a client waits up to 30 s. It followed the last read of the body, when the memory was no longer pinned, so it did not count toward the share of slow clients. The wait for the trailer of an `aws-chunked` body had the same flaw.

**Fix.** Both waits are part of the last read. A large document is probed before it reserves its working memory.

**Cost.** An upload that then waits for memory is probed again only before its marker, within the deadline. A client that disappears between the two probes holds memory until the second ends.

**Since then.** The probe after the last input [has been removed](../one-probe.md), with its two tests. An unreachable client now holds memory only until the deadline of its change, which is 5 s.
The wait for the trailer is still a part of the last read.
