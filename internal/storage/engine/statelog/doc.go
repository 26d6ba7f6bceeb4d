// Package statelog holds the state of every key as of the last checkpoint. The states are records of an append-only log,
// and in-memory hash tables locate the latest record of a key, so that a lookup takes one read. A checkpoint appends a Batch,
// which also compacts the oldest records. docs/formats/disk.md specifies the bytes.
package statelog
