// Package knownissues has the expected-failure tests that need real processes and the permission to mount a file
// system. The other known issues have their tests in the packages that they concern.
package knownissues
