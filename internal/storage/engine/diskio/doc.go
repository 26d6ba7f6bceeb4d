// Package diskio has the file operations of a store: durable writes and renames, reads that do not wait for the disk,
// injected faults, and the errors that the store's packages share. It knows nothing about the contents of the files.
package diskio
