// Package statelog holds the stored state of every key. The states are records of an append-only log, and in-memory hash
// tables locate the latest record of a key, so that a lookup takes at most one read. Records are appended in memory. A checkpoint
// writes them as a Batch, which also compacts the oldest records. docs/formats/disk.md specifies the bytes.
package statelog
