# Waiting uploads kept buffers that the budget no longer counted

**Found by** a test with 200 uploads of 21 MiB and 400 ranged downloads at once on one proxy, half of them slow, while three servers were killed.

**How it showed.** The proxy, with a cache of 64 MiB, reached 1,080 and 1,189 MiB of resident memory in two runs. Its heap profile had 896 MiB of runs of the encoder, whose budget is 192 MiB.

**Cause.** An upload releases its runs before it waits for its client or for memory. It kept the slices of its previous piece, though, which has up to 14 MiB since the block layout. Those kept the buffers from the collector after the pool had dropped them.
The pipeline's last request, and the Run of its first piece, each referred to one more run.

**Fix.** The three references end with the release. The same run then peaked at 482 MiB.

**Test.** `TestUploadThatWaitsForItsClientRetainsNoPiece` covers the encoder's reference.
