//go:build !ecstore_invariants && !race

// Package invariants switches on the run-time checks that are too slow for production. Builds with the
// race detector or the tag "ecstore_invariants" have them.
package invariants

// Enabled is a constant, so that a disabled check costs nothing.
const Enabled = false
