# An event loop for the storage server

## Problem

About 45% of a server's time followed the number of wake-ups, and not of messages. Each connection, the committer and the flusher had a goroutine, and the Go scheduler
wakes a second thread whenever one of them becomes runnable. A server made 12,000 context switches a second for about 2,000 batches and syncs.
