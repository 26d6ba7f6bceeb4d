# Every hedged read verified an unfinished upload in full

**Found by** a tester (a model). Beside an unfinished upload of 1 GiB, 30 clients that sent HEAD made the servers read 314 GiB in 25 s, and GETs of another key got 503.

**Cause.** A hedge asks for verification, and each such request read the whole fragment on one of the 64 workers.

**Fix.** Requests share the verification of a fragment above 64 KiB, and wait for it without a worker. Its result stands for 1 s per MiB. Above 1 MiB it
runs at bulk priority. The same load now reads 2.3 GiB.

**Cost.** A write-back can rely on a verification that is up to 256 s old, for a fragment of 256 MiB. A writer's evidence of its first pieces is no fresher.

**Test:** `TestReadsShareTheVerificationOfALargeFragment`.
