package history

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/object/objecttest"
	"ecstore/internal/protocol"
)

// countingStore counts the entries that its listings return.
type countingStore struct {
	*objecttest.Store
	listedCount atomic.Int64
}

func (s *countingStore) List(request object.ListRequest) (object.ListPage, error) {
	page, err := s.Store.List(request)
	s.listedCount.Add(int64(len(page.Entries)))
	return page, err
}

// putHistory gives key a head with the time headNanos, and entries at each time from 1 on, which isRecord makes deletion records.
func (s *countingStore) putHistory(t *testing.T, key string, headNanos, entryCount uint64, isRecord func() bool) {
	putEnvelope := func(storeKey string, envelope protocol.Envelope) {
		_, err := s.Put(object.PutRequest{Key: storeKey, Body: strings.NewReader(""), Finish: func(uint64) (string, error) { return envelope.Wrap(""), nil }})
		require.NoError(t, err)
	}
	putEnvelope(key, protocol.Envelope{HistoryID: protocol.HistoryID{Nanos: headNanos, Nonce: 1}})
	for index := range entryCount {
		id, isDeleted := protocol.HistoryID{Nanos: index + 1, Nonce: 1}, isRecord()
		putEnvelope(object.FormatEntryKey(key, id), protocol.Envelope{HistoryID: id, IsHidden: isDeleted, IsDeletionRecord: isDeleted})
	}
}

func formatVersion(version Version) string {
	return fmt.Sprint(version.Key, " ", version.Info.GetEnvelope().HistoryID.Nanos, " ", version.IsLatest)
}

func listAllAt(t *testing.T, store Lister, pageSize int, wallNanos uint64) (listed []string) {
	for request := (object.ListRequest{Prefix: "tiles/", Limit: pageSize}); ; {
		versions, isTruncated, err := ListVersionsAt(store, request, wallNanos, func(string) time.Time { return time.Unix(0, 0) })
		require.NoError(t, err)
		for _, version := range versions {
			listed, request.StartAfter = append(listed, formatVersion(version)), version.Key
		}
		if !isTruncated {
			return listed
		}
	}
}

func TestListingAtATimeMatchesTheFullListing(t *testing.T) {
	for seed := range uint64(100) {
		random, store := rand.New(rand.NewPCG(seed, 0)), &countingStore{Store: objecttest.NewStore()}
		maxEntryCount, recordShare := uint64(2)<<random.IntN(5), random.Float64()
		for keyIndex := range 20 {
			// A head can be older than its last entry while a write is in progress.
			entryCount := random.Uint64N(maxEntryCount)
			store.putHistory(t, fmt.Sprint("tiles/", keyIndex), entryCount+random.Uint64N(3), entryCount, func() bool { return random.Float64() < recordShare })
		}
		wallNanos := random.Uint64N(maxEntryCount)
		var expected []string
		var decidedKey string
		for version, err := range ListVersions(store, ListRequest{ListRequest: object.ListRequest{Prefix: "tiles/", Limit: 1000}}) {
			require.NoError(t, err)
			isFromTime := version.Key != decidedKey && version.Info.GetEnvelope().HistoryID.Nanos <= wallNanos
			if isFromTime {
				decidedKey = version.Key
			}
			if isFromTime || version.IsLatest {
				expected = append(expected, formatVersion(version))
			}
		}
		require.Equal(t, expected, listAllAt(t, store, 1+random.IntN(25), wallNanos), "seed=%d", seed)
	}
}

func TestListingAtATimeReadsFewEntriesOfLongHistories(t *testing.T) {
	const keyCount, entryCount = 20, 100
	store := &countingStore{Store: objecttest.NewStore()}
	for keyIndex := range keyCount {
		store.putHistory(t, fmt.Sprint("tiles/", keyIndex), entryCount+1, entryCount, func() bool { return false })
	}
	require.Len(t, listAllAt(t, store, keyCount, entryCount/2), 2*keyCount)
	require.LessOrEqual(t, store.listedCount.Load(), int64(4*keyCount))
}
