//go:build ecstore_invariants || race

package invariants

// Enabled is a constant, so that a disabled check costs nothing.
const Enabled = true
