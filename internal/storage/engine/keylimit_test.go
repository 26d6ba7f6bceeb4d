package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/faultfs"
)

func TestKeyLimitRefusesOnlyNewKeys(t *testing.T) {
	const maxKeyCount, slackKeyCount = 2 * keySlackDivisor, 2
	options := newTestOptions(faultfs.New())
	options.MaxKeyCount = maxKeyCount
	s := openStore(t, options)

	// The lands share groups, so the limit also has to hold within one.
	outcomes, refusedCount := make(Waiter, 2*maxKeyCount), 0
	for index := range cap(outcomes) {
		require.NoError(t, s.Submit(fmt.Sprint("key", index), testPartition, newLand(1, 0), &protocol.Upload{Data: []byte("x")}, outcomes))
	}
	for range cap(outcomes) {
		if err := <-outcomes; err != nil {
			require.ErrorIs(t, err, ErrNoSpace)
			require.ErrorContains(t, err, "max_key_count=64")
			refusedCount++
		}
	}
	require.Equal(t, maxKeyCount, refusedCount)
	require.ErrorIs(t, landInPieces(s, "large", 1, 3000, 1000), ErrNoSpace)

	writeVersion(t, s, "key0", 2, 100)
	for index := range slackKeyCount {
		commitAndConfirm(t, s, fmt.Sprint("deleted", index), newDelete(3))
	}
	require.ErrorIs(t, s.Apply("excess", testPartition, newCommit(3), nil), ErrNoSpace)
	require.NoError(t, s.Apply("excess", testPartition, newConfirm(3), nil))

	require.NoError(t, s.Close())
	options.MaxKeyCount = 1
	s = openStore(t, options)
	require.EqualValues(t, maxKeyCount+slackKeyCount, s.GetStats().KeyCount, "a lower limit removes nothing")
	requireVersion(t, s, "key0", 2, 100)
	writeVersion(t, s, "key1", 4, 100)
}

func TestUploadsHaveAnAllowanceBeyondTheKeyLimit(t *testing.T) {
	options := newTestOptions(faultfs.New())
	options.MaxKeyCount = keySlackDivisor
	s := openStore(t, options)
	for index := range keySlackDivisor {
		writeVersion(t, s, fmt.Sprint("key", index), 1, 1)
	}
	writeVersion(t, s, object.UploadNamespace+"key0", 2, 1)
	writeVersion(t, s, object.PartNamespace+"key0", 3, 100)
	require.ErrorIs(t, landInPieces(s, object.PartNamespace+"key1", 4, 100, MaxPieceBytes), ErrNoSpace)
}

func TestDeletionRecordsHaveAnAllowanceBeyondTheKeyLimit(t *testing.T) {
	options := newTestOptions(faultfs.New())
	options.MaxKeyCount = keySlackDivisor
	s := openStore(t, options)
	for index := range keySlackDivisor {
		writeVersion(t, s, fmt.Sprint("key", index), 1, 1)
	}
	landEntry := func(key string, size int) error {
		return s.Apply(object.FormatEntryKey(key, object.HistoryID{}), 0, newLand(2, 0), &protocol.Upload{Data: make([]byte, size)})
	}
	require.ErrorIs(t, landEntry("key0", 100), ErrNoSpace)
	require.NoError(t, landEntry("key0", 0))
	require.ErrorIs(t, landEntry("key1", 0), ErrNoSpace)
}

func TestCatalogHasAnAllowanceBeyondTheKeyLimit(t *testing.T) {
	options := newTestOptions(faultfs.New())
	options.MaxKeyCount = 1
	s := openStore(t, options)
	writeVersion(t, s, "key", 1, 1)
	writeVersion(t, s, object.FormatLogKey(1), 2, 100)
}
