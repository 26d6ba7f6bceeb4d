package proxy

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// crashingJoiner ends its goroutine between the claim of a conditional completion and the write.
type crashingJoiner struct{ change.PartJoiner }

func (crashingJoiner) LinkParts(change.WriteOptions) error {
	runtime.Goexit()
	return nil
}

// retryAfterOverwrite interrupts a completion, overwrites its key, and repeats it. It returns the ID of the overwrite and the listed IDs.
func retryAfterOverwrite(t *testing.T, versioning, overwriteVersioning object.Versioning) (laterID object.HistoryID, listedIDs []object.HistoryID) {
	p, _ := newSmallProxy(t, t.TempDir())
	request, _ := putParts(t, p, 100)
	request.Versioning, request.ReportID = &versioning, func(object.HistoryID) {}
	joiner, err := p.newPartJoiner(&request)
	require.NoError(t, err)
	completion := change.Completion{UploadRecord: p.newUploadRecord(request.Key, nil, func() {}), Joiner: crashingJoiner{}, Version: protocol.VersionID{15: 1}}
	completion.RecordKey = request.RecordKey
	var firstAttempt sync.WaitGroup
	firstAttempt.Go(func() { _ = p.composeVersion(&request, completion) })
	firstAttempt.Wait()

	laterID, err = putVersion(p, request.Key, bytes.NewReader([]byte("later")), len("later"), overwriteVersioning)
	require.NoError(t, err)
	completion.Joiner = joiner
	require.NoError(t, p.composeVersion(&request, completion))
	require.ErrorIs(t, p.CancelCompose(request.RecordKey, nil), object.ErrOtherCompletion)
	return laterID, listVersionIDs(t, p, "b/")
}

func TestRetriedCompletionLeavesALaterPutThatDropsVersions(t *testing.T) {
	for _, versioning := range []object.Versioning{{Interval: time.Hour}, {WritesNull: true}} {
		virtualtime.Test(t, func(t *testing.T) {
			laterID, listedIDs := retryAfterOverwrite(t, versioning, versioning)
			require.Equal(t, []object.HistoryID{laterID}, listedIDs)
		})
	}
}

func TestRetriedCompletionKeepsALaterVersionThatItFollows(t *testing.T) {
	for _, versioning := range []object.Versioning{{Interval: time.Hour}, {}} {
		virtualtime.Test(t, func(t *testing.T) {
			laterID, listedIDs := retryAfterOverwrite(t, versioning, object.Versioning{})
			require.Len(t, listedIDs, 2)
			require.Contains(t, listedIDs, laterID)
		})
	}
}

// The first attempt has stored nothing, and a version cannot be inserted below the head.
func TestKnownIssueRetriedCompletionFollowsALaterVersion(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		laterID, listedIDs := retryAfterOverwrite(t, object.Versioning{}, object.Versioning{})
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, laterID, listedIDs[0]) })
	})
}
