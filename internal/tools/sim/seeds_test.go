package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A completion is still running when overwriteUnreadableKeys reaches the record of its upload.
func TestFinalOverwriteOfUploadRecordWaitsForCompletions(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		u.recordKey.mayBeUnreadable = true
		var completion *clientRequest
		defer s.hold(commitsOf(s.key)).discard()
		s.schedule(6*timing.Deadline-time.Millisecond, func() {
			completion = u.newCompletion(false)
			s.proxies[1].startRequest(completion)
		})
		s.overwriteUnreadableKeys([]*key{u.recordKey})
		require.NotEqual(s.t, outcomePending, completion.outcome)
	})
}

// At cluster version 3, a retried completion replaces a conditional PUT that it overlaps, and with it the fences against a failed PUT.
// A GET returns the completion, and repair then commits the failed PUT, which began after the first attempt. See journal/simulator.md.
func TestFailedPutFollowsACompletionThatReplacedItsFence(t *testing.T) {
	counters, violation := RunSeed(960000703990, nil)
	require.Nil(t, violation)
	require.Positive(t, counters[counterCompletionReplacedFence])
}
