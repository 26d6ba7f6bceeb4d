# Switching off drained servers aborted a download

**Found by** a tester (a model). A slow download ended early when 5 of its servers had been drained and stopped after `node safe-to-destroy`.

**Cause.** A download knew only the servers of its first read.

**Fix** (`internal/proxy/transfer/reopen.go`). Before it aborts for lack of chunks, a download whose partition has a later epoch reads the key again, and continues at its offset if the
version is the same. The checksum of the whole object spans both parts.

**Cost.** Up to 28 further requests per such epoch, only where the download would have failed.

**Test:** `TestDownloadOutlivesTheServersThatADrainHasRemoved`.
