package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/operator"
	"ecstore/internal/protocol"
)

func TestListUnreadableOmitsRecoverableObjects(t *testing.T) {
	listKeys := func(yield func(operator.UnreadableKey, error) bool) {
		if yield(operator.UnreadableKey{Key: "tiles/intact", RecoveryStep: "start storage-1"}, nil) {
			yield(operator.UnreadableKey{Key: "tiles/lost", AbandonedServers: []string{"storage-2"}}, nil)
		}
	}
	var output, errorOutput strings.Builder
	session := new(operatorSession)
	session.output, session.errorOutput = &output, &errorOutput
	require.ErrorContains(t, printUnreadable(session, listKeys, false), "start storage-1")
	require.Contains(t, output.String(), `key="lost"`)
	require.NotContains(t, output.String()+errorOutput.String(), "intact")
	require.Contains(t, errorOutput.String(), "count as lost: storage-2.")

	require.NoError(t, printUnreadable(session, listKeys, true))
	require.Regexp(t, `key="intact" .* may_recover=true`, output.String())
}

func TestAcceptLossAdvisesDeletionBeforeSafeToDestroy(t *testing.T) {
	message := formatAcceptedLoss(&operator.Loss{DependentObjects: 1, RequiredServers: []string{"storage-0"}})
	require.Regexp(t, "Overwrite or delete .* afterwards until `ecstore node safe-to-destroy storage-0`", message)
}

func TestAcceptLossAdvisesNoDeletionAfterSkippingPartitions(t *testing.T) {
	message := formatAcceptedLoss(&operator.Loss{SkippedPartitions: []protocol.PartitionID{3}, SkipReason: "start storage-1"})
	require.Contains(t, message, "start storage-1")
	require.NotContains(t, message, "delete")
}
