# The restore of a current backup revived an unlogged revocation

**Found by** a tester (a model), on real processes.

**Symptom.** A key was revoked while 7 servers were down, and got 403. After a restore beside running proxies, it worked again.

**Cause.** A proxy uploaded its unlogged revocations only with a catalog of a higher sequence, which a revocation does not raise.

**Fix.** At each load, a proxy repeats those whose keys etcd has again. That costs no request otherwise.

**Test.** `TestProxyUploadsAnUnloggedRevocationAfterTheRestoreOfACurrentBackup`.
