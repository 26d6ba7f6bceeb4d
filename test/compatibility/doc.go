// Package compatibility tests that this build reads the data directories of every release.
//
// Each archive in testdata is a stopped dev cluster. Never regenerate or delete that of a released version.
// docs/formats/versions.md has the command that regenerates the archive of the unreleased one.
//
// The cluster secret and the access key in an archive are throw-away values that protect nothing.
package compatibility
