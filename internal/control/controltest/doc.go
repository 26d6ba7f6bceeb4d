// Package controltest provides the credentials and the in-memory stores that the tests of the control plane share.
package controltest
