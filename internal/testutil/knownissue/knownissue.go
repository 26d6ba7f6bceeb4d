// Package knownissue marks a Go test as an expected failure. Such a test is named TestKnownIssue..., and shows a
// row of docs/known-issues.md.
package knownissue

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

// ExpectFailure calls assertPromise, and fails t unless one of its assertions fails. The setup of the
// trigger belongs outside assertPromise, so that a broken setup fails the test.
func ExpectFailure(t testing.TB, assertPromise func(t assert.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	assertPromise(&recorder)
	if len(recorder.messages) == 0 {
		t.Fatal("the known issue did not show; if it is fixed, make this an ordinary test and remove its row in docs/known-issues.md")
	}
	t.Log("expected failure:", strings.Join(recorder.messages, "\n"))
}
