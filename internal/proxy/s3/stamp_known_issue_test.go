package s3_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/object"
	"ecstore/internal/testutil/knownissue"
)

func TestKnownIssueDelayedWriteUndoesADeletionOnFullDisks(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(200, f.putStamped(newStamp(1, 0), "first", ""))
	f.injectError("Put", object.ErrNoSpace)
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a?"+formatStampQuery(newStamp(3, 0)), ""))
	f.injectError("", nil)
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.Equal(t, 412, f.putStamped(newStamp(2, 0), "delayed", "").StatusCode)
	})
}
