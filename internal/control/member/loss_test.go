package member

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/controltest"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

func TestHiddenRecordWhoseReadsTimeOutIsNotReplaced(t *testing.T) {
	c := startLoggingCluster(t)
	store := &controltest.FailingStore{Errs: slices.Repeat([]error{protocol.ErrDeadline}, operator.MaxReadAttempts)}
	require.ErrorIs(t, c.ReplaceHiddenRecords(t.Context(), store, c.Log, &operator.Loss{HiddenKeys: []string{object.LogSnapshotKey}}), protocol.ErrDeadline)
}

// loseEntryBeforeRevocation deletes the entry of a new key from the log, after the first key was revoked.
func (c *testCluster) loseEntryBeforeRevocation() {
	require.NoError(c.t, c.CreateAccessKey(c.t.Context(), c.Log, operator.GenerateAccessKey("lost")))
	lostSequence := c.readContents().LogSequence
	require.NoError(c.t, c.RevokeAccessKey(c.t.Context(), c.Log, c.accessKey.ID))
	require.NoError(c.t, c.Store.Delete(object.FormatLogKey(lostSequence), nil))
}

func TestAcceptedLossLeavesNoGapInTheLog(t *testing.T) {
	c := startLoggingCluster(t)
	c.loseEntryBeforeRevocation()
	require.NoError(t, c.ReplaceHiddenRecords(t.Context(), c.Store, c.Log, new(operator.Loss)))
	c.requireLogMatchesCatalog()
}
