# A change of the catalog succeeded although a restore had discarded its reservation

**Found by** a tester (a model) who read the code.

**Symptom.** An author that was paused across a restore stored its entry after the replay, and reported success. The catalog lacked the change until the next comparison with the log.

**Cause.** A reservation that had ended counted as applied by another process.

**Fix.** The author compares the catalog's number with its entry, and otherwise starts the replay again and fails.

**Test.** `TestAuthorThatIsPausedAcrossARestoreReportsNoSuccess`.
