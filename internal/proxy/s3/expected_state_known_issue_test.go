package s3_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/object"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/testutil/knownissue"
)

// overlappingStore calls beforeCommit once, between the last check of a Put and its commit.
type overlappingStore struct {
	object.Store
	beforeCommit *atomic.Pointer[func()]
}

func (s overlappingStore) Put(request object.PutRequest) (object.Info, error) {
	if beforeCommit := s.beforeCommit.Swap(nil); beforeCommit != nil {
		finish := request.Finish
		request.Finish = func(checksum uint64) (string, error) {
			defer (*beforeCommit)()
			return finish(checksum)
		}
	}
	return s.Store.Put(request)
}

func newOverlappingFixture(t *testing.T) (_ *fixture, beforeCommit *atomic.Pointer[func()]) {
	beforeCommit = new(atomic.Pointer[func()])
	return newFixture(t, func(config *s3.Config) { config.Store = overlappingStore{config.Store, beforeCommit} }), beforeCommit
}

func TestKnownIssueRestoreUndoesAnOverlappingDeletionOfALostKey(t *testing.T) {
	f, beforeCommit := newOverlappingFixture(t)
	absent := f.readStamps().Header.Get(stamp.Header)
	var deletionStatus atomic.Int64
	beforeCommit.Store(new(func() { deletionStatus.Store(int64(f.sendSigned("DELETE", "/tiles/a", "").StatusCode)) }))
	f.sendSigned("PUT", "/tiles/a?"+stamp.ExpectedParameter+"="+absent, "restored")
	assert.EqualValues(t, 204, deletionStatus.Load())
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, 404, f.sendSigned("GET", "/tiles/a", "").StatusCode) })
}

func TestKnownIssueRestoreUndoesAnOverlappingWriteOfAnUnreadableKey(t *testing.T) {
	f, beforeCommit := newOverlappingFixture(t)
	f.injectError("Get", object.ErrUnavailable)
	var writeStatus atomic.Int64
	beforeCommit.Store(new(func() {
		writeStatus.Store(int64(f.sendSigned("PUT", "/tiles/a", "client").StatusCode))
		f.injectError("", nil)
	}))
	f.sendSigned("PUT", "/tiles/a?"+stamp.ExpectedParameter+"="+stamp.Unreadable, "restored")
	assert.EqualValues(t, 200, writeStatus.Load())
	content := f.requireStatus(200, f.sendSigned("GET", "/tiles/a", "")).body
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "client", content) })
}
