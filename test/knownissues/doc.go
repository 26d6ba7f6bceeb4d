// Package knownissues has an expected-failure test for each known issue of the README. Each is a Python
// script in testdata that shows its bug on the processes of an `ecstore dev` cluster.
package knownissues
