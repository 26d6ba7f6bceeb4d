// Package logrecord encodes and decodes the segment log of a store. A record is one change, and a group is the records
// of one write and sync. docs/formats/disk.md specifies the bytes.
package logrecord
