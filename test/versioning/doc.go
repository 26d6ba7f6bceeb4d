// Package versioning tests versioned buckets on clusters of real processes.
package versioning
