// Package indexdb wraps the Pebble database in which a checkpoint commits. It holds the order of the keys, the blobs, the
// named records and the counters, whose values package engine encodes. Unlike Pebble alone, it survives a failed write.
package indexdb
