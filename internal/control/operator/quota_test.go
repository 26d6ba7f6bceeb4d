package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/usage"
)

func TestIncompleteUsageCanSetAQuotaButNotClearIt(t *testing.T) {
	complete, incomplete := &usage.Report{}, &usage.Report{UncountedPartitions: 1}
	open, reached := catalog.Quota{MaxBytes: 100}, catalog.Quota{MaxBytes: 100, IsReached: true}
	require.True(t, decideQuota(open, usage.Total{Bytes: 100}, incomplete))
	require.False(t, decideQuota(open, usage.Total{Count: 500, Bytes: 99}, incomplete))
	require.True(t, decideQuota(reached, usage.Total{Bytes: 99}, incomplete))
	require.False(t, decideQuota(reached, usage.Total{Bytes: 99}, complete))
}
