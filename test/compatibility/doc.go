// Package compatibility tests that this build reads the data directories of every release.
//
// Each archive in testdata is a stopped dev cluster. Never regenerate or delete a released one.
// After a change of any stored format, add another:
//
//	go test ./test/compatibility -run TestGenerateArchive -generate testdata/NAME.tar.gz
//
// The cluster secret and the access key in an archive are throw-away values that protect nothing.
package compatibility
