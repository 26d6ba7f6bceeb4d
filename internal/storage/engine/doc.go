// Package engine keeps the data of one storage server: one protocol.KeyState per key, the bytes of
// the fragments, and small named records.
//
// Every change is appended to a segment log, which also is the first location of fragment bytes.
// Changes are synced in groups and then applied, in log order, to a cache of key states. An evicted state
// is appended to the state log, whose tail is in memory, and where in-memory hash tables find the state of any
// key with at most one read. A checkpoint writes that tail, and commits by a write to a Pebble index, which has
// the order of the keys, the blobs and the counters.
// A restart replays only the segment log after the last checkpoint. A segment is
// recycled once a checkpoint has recorded that nothing refers to it. docs/formats/disk.md describes the
// files.
//
// With a flash directory, all of that is on flash, and compaction moves the large records to the segments of a second tier.
//
// The subpackages diskio, logrecord, indexdb and statelog implement the files. This package coordinates them, with one
// type for each job: the committer, the checkpointer, the compactor, the capacityAccount, the watchdog and the opener.
//
// All methods are safe for concurrent use. No method retains a key, a name or a byte slice of its
// caller.
package engine
