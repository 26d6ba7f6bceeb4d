// Package clients tests a running cluster with third-party clients: the aws CLI, boto3, rclone, mc
// and GDAL.
package clients

import (
	"os"
	"testing"
)

// RequireInstalled ends the test if err, the result of a check for program, is not nil. The test
// fails if CI=true, and is skipped otherwise.
func RequireInstalled(t testing.TB, program string, err error) {
	t.Helper()
	if err == nil {
		return
	}
	report := t.Skipf
	if os.Getenv("CI") == "true" {
		report = t.Fatalf
	}
	report("install %s and add it to PATH to run this test (see docs/user/clients.md): %v", program, err)
}
