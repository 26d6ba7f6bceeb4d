# A third failed server refused a long PUT

**Found by** the [audit](../audit.md), which only documented it.

**How it showed.** A PUT or UploadPart above 2.5 MiB got 503 if three of its servers failed, restarted or were replaced while its body arrived.

**Cause.** Handoffs were decided with the first piece. Later the proxy no longer had the bytes to hand off, and 11 fragments do not survive two more losses.

**Fix.** The other servers have those bytes. The proxy ends their fragments at the current piece, reads the body back, verifies it against the checksum that it had on arrival, and lands it
as a new version with new handoffs. It then continues with the client's bytes. The first version never gets a marker, and is discarded. A Write that fails at the last piece without having sent a marker
or a proposal is repeated likewise. No message or rule of the protocol changes.

We rejected a spool of the whole body: up to 5 GiB of the proxy's disk per upload, and a disk write of every byte without any fault.

**Cost.** The client waits while the bytes so far are read and sent again, at most five times per upload. Servers that hang delay it by 5 to 12 s first. Until then the servers hold those bytes twice.

**Three gaps** followed. Testers (models) found the first and suspected the second, and the third was known.

| Gap | Cause | Fix |
|---|---|---|
| Three restarts and then two stops during a PUT of 300 MiB gave 503 | The upload carried up to two losses along, so later ones added up to five | It lands again after the first loss, as [four tolerated losses](three-lost-disks-destroy-a-write.md) require anyway, up to 18 times |
| Three moved slots gave 503 | The piece that ends the fragments had the upload's first epoch, and all servers refused it | A `Write` sends that piece, and follows epochs |
| A Complete that copied its parts got 503 | Other attempts share its version, so its fragments must not be truncated | The completion starts again from the parts |

**Remains.** An upload that loses five different fragments between two pieces, or during the read back, gets 503. A server forgets unfinished fragments when it restarts, and refuses their pieces once it has lost its slot.
No rule in the proxy can then recover the bytes without the rejected spool. Servers that resume an upload after a restart were not tried.

**Tests.** `TestUploadOutlastsTheFailureOfFourServers`, `TestUploadOutlastsMovedSlots`, `TestCopyOfPartsOutlastsTheFailureOfThreeServers`, `TestUploadThatLosesFiveServersIsRefused`,
and the expected failure `TestKnownIssueUploadFailsAfterFiveRestartsBetweenTwoPieces`.
