package control

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/fetch"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// failingStore answers each Get with the next of errs.
type failingStore struct {
	object.Store
	errs []error
}

func (s *failingStore) Get(object.GetRequest) (_ object.Object, err error) {
	err, s.errs = s.errs[0], s.errs[1:]
	return object.Object{}, err
}

func TestOnlyAConclusiveRefusalMakesAKeyUnreadable(t *testing.T) {
	timeoutErr := fmt.Errorf("%w: %w", object.ErrUnavailable, protocol.ErrDeadline)
	for _, test := range []struct {
		errs                 []error
		isReadable, hasError bool
	}{
		{[]error{timeoutErr, object.ErrOverloaded, nil}, true, false},
		{[]error{object.ErrNotFound}, true, false},
		{[]error{protocol.ErrFewFragments}, false, false},
		{[]error{timeoutErr, timeoutErr, timeoutErr}, false, true},
		{[]error{timeoutErr, timeoutErr, errors.Join(protocol.ErrFewFragments, fetch.ErrSourceUnavailable)}, false, true},
		{[]error{object.ErrOverloaded, object.ErrOverloaded, object.ErrOverloaded}, false, true},
	} {
		isReadable, err := checkReadable(t.Context(), &failingStore{errs: test.errs}, "key")
		require.Equal(t, [2]bool{test.isReadable, test.hasError}, [2]bool{isReadable, err != nil}, "%v", test.errs)
	}
}

func TestHiddenRecordWhoseReadsTimeOutIsNotReplaced(t *testing.T) {
	c := startLoggingCluster(t)
	store := &failingStore{errs: slices.Repeat([]error{protocol.ErrDeadline}, maxReadAttempts)}
	require.ErrorIs(t, c.ReplaceHiddenRecords(t.Context(), store, c.log, &Loss{HiddenKeys: []string{object.LogSnapshotKey}}), protocol.ErrDeadline)
}

// loseEntryBeforeRevocation deletes the entry of a new key from the log, after the first key was revoked.
func (c *testCluster) loseEntryBeforeRevocation() {
	require.NoError(c.t, c.CreateAccessKey(c.t.Context(), c.log, GenerateAccessKey("lost")))
	lostSequence := c.readContents().LogSequence
	require.NoError(c.t, c.RevokeAccessKey(c.t.Context(), c.log, c.accessKey.ID))
	require.NoError(c.t, c.store.Delete(object.FormatLogKey(lostSequence), nil))
}

func TestAcceptedLossLeavesNoGapInTheLog(t *testing.T) {
	c := startLoggingCluster(t)
	c.loseEntryBeforeRevocation()
	require.NoError(t, c.ReplaceHiddenRecords(t.Context(), c.store, c.log, new(Loss)))
	c.requireLogMatchesCatalog()
}
