# A third failed server refused a long PUT

**Found by** the [audit](audit.md), which only documented it.

**How it showed.** A PUT or UploadPart above 2.5 MiB got 503 if three of its servers failed, restarted or were replaced while its body arrived.

**Cause.** Handoffs were decided with the first piece. Later the proxy no longer had the bytes to hand off, and 11 fragments do not survive two more losses.

**Fix.** The other servers have those bytes. The proxy ends their fragments at the current piece, reads the body back, verifies it against the checksum that it had on arrival, and lands it
as a new version with new handoffs. It then continues with the client's bytes. The first version never gets a marker, and is discarded. A Write that fails at the last piece without having sent a marker
or a proposal is repeated likewise. No message or rule of the protocol changes.

We rejected a spool of the whole body: up to 5 GiB of the proxy's disk per upload, and a disk write of every byte without any fault.

**Cost.** The client waits while the bytes so far are read and sent again, at most five times per upload. Servers that hang delay it by 5 to 12 s first. Until then the servers hold those bytes twice.

**Remains.** An upload that loses five different fragments between two pieces cannot be read back. A Complete that copies its parts still gets 503: other attempts share its version, so its fragments must not be truncated.

**Tests.** `TestUploadOutlastsTheFailureOfFourServers`, `TestUploadThatLosesFiveServersIsRefused`.
