// Package e2e holds the tests that run a multi-process cluster and use it through S3 clients.
package e2e
