# Large uploads filled the flash, and tile PUTs were refused

**Found by** a test on 16 emulated hard disks with a quota of 64 MiB, with 300 tile operations a second beside 48 connections that uploaded 8 MiB each.

**How it showed.** 193 of 668 tile PUTs failed, most of them after 10 s. With a quota of 2 GiB none did.

**Cause.** Only the first piece of a large fragment was refused, and only by the live bytes that had yet to move. The further pieces of admitted uploads could take the last byte. So could segments whose large records had moved,
which wait for a checkpoint and for the grace period of an overwritten tile.

**Fix.** A piece must leave a sixteenth of the quota free, and a new large fragment an eighth. The same run then refused no tile. The uploads fell from 8 to 6 a second, against 37 with the larger quota; these rates are from single runs on a busy machine.
A store above its quota also no longer counts its free files as spare space.

**What remains.** With that quota a segment has 256 KiB, and a group of 4 MiB outgrows a recycled file before the other free files are deleted. A flash directory thus briefly took up to 89 MiB.
From a quota of 1 GiB on, a segment is at least as long as a group.

**Tests.** `TestAdmittedUploadLeavesFlashForSmallFragments` and `TestFreeFilesAboveTheQuotaAreNoSpareSpace`.
