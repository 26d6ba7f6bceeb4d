# One hung disk stopped all servers of a storage host

**Found by** a tester (a model), with a loop device on a frozen file system.

**Cause.** `preadv2` with `RWF_NOWAIT` starts the I/O of a miss, and blocks once the queue of the device is full. It ran on the goroutine that reads a
connection for all disks, as a raw system call.

**Fix.** `callMonitor` admits such reads only while the store's blocking calls keep returning, so a hung disk gets about 48 more misses, over at most
150 ms. Later reads go to the server's own workers. The call is an ordinary system call, which cannot stop the garbage collector.

**Cost.** A clock read and the scheduler's bookkeeping per cached read; not measured. If other I/O fills the queue of the device within that time, one read can still block.

**Tests:** `TestStalledDiskGetsNoNonBlockingReads`, `TestStalledCallBoundsTheMissesOfThePageCache`.
