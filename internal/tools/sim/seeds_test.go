package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// In this seed a completion is still running when overwriteUnreadableKeys reaches the record of its upload.
func TestFinalOverwriteOfUploadRecordWaitsForCompletions(t *testing.T) {
	_, violation := RunSeed(970346888, nil)
	require.Nil(t, violation)
}

// At cluster version 3, a retried completion replaces a conditional PUT that it overlaps, and with it the fences against a failed PUT.
// A GET returns the completion, and repair then commits the failed PUT, which began after the first attempt. See journal/simulator.md.
func TestFailedPutFollowsACompletionThatReplacedItsFence(t *testing.T) {
	counters, violation := RunSeed(960000703990, nil)
	require.Nil(t, violation)
	require.Positive(t, counters[counterCompletionReplacedFence])
}
