package proxy

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

func acceptState(*protocol.State) error { return nil }

// commitPostdatedTags updates only the store key key, while the clocks of all servers are an hour ahead.
func commitPostdatedTags(t *testing.T, p *Proxy, cluster *storagetest.Cluster, key string) {
	cluster.WallClock.Store(new(func() time.Time { return time.Now().Add(time.Hour) }))
	defer cluster.WallClock.Store(new(time.Now))
	// Any bound keeps the update from proposing the time of the proxy.
	_, err := (&historyKeys{proxy: p}).UpdateTags(key, "failed", protocol.NewMetadataTimestamp(1, 0), acceptState, acceptState)
	require.NoError(t, err)
}

func updateVersionTags(t *testing.T, p *Proxy, key string, id object.HistoryID, tags string) {
	_, err := p.UpdateVersionTags(key, &id, tags, constantClient{isReachable: true})
	require.NoError(t, err)
}

func requireVersionTags(t *testing.T, p *Proxy, key string, id object.HistoryID, expected string) {
	result, err := p.GetVersion(object.GetRequest{Key: key, MetadataOnly: true}, id)
	require.NoError(t, err)
	require.Equal(t, expected, result.Tags)
}

func TestAbandonedTagsOfTheHeadReplaceNoLaterOnesOfTheEntry(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, _ := newSmallProxy(t, t.TempDir())
		id := requireVersion(t, p, key, nil)
		archived, err := change.ReadState(executor{proxy: p}, key)
		require.NoError(t, err)
		requireVersion(t, p, key, nil)
		updateVersionTags(t, p, key, id, "later")

		// This is the result of an update that has committed at the head just before its replacement.
		archived.Values[protocol.RegisterTags] = "abandoned"
		archived.ID.Metadata[protocol.RegisterTags].SetNanos(uint64(time.Now().Add(time.Hour).UnixNano()))
		versions, _ := p.openHistory(key, constantClient{isReachable: false})
		require.ErrorIs(t, versions.SpreadTags(key, archived), object.ErrAbandoned)
		requireVersionTags(t, p, key, id, "later")
	})
}

func TestFailedTagsOfTheEntryReplaceNoLaterOnesOfThePromotedHead(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, cluster := newSmallProxy(t, t.TempDir())
		id := requireVersion(t, p, key, nil)
		deleteVersion(t, p, key, requireVersion(t, p, key, nil))
		commitPostdatedTags(t, p, cluster, object.FormatEntryKey(key, id))
		updateVersionTags(t, p, key, id, "later")
		requireVersion(t, p, key, nil)
		requireVersionTags(t, p, key, id, "later")
	})
}

func TestMergeIsConfirmedBetweenItsReservationAndItsCommit(t *testing.T) {
	for _, confirmError := range []error{nil, errors.New("the head has changed")} {
		virtualtime.Test(t, func(t *testing.T) {
			const key = "b/tile"
			p, _ := newSmallProxy(t, t.TempDir())
			id, keys := requireVersion(t, p, key, nil), &historyKeys{proxy: p}
			merge := &change.TagMerge{Key: key, Check: func(*protocol.State) error { return nil }, Tags: "merged"}
			merge.Timestamp.SetNanos(uint64(time.Now().Add(time.Hour).UnixNano()))
			var bound protocol.MetadataTimestamp
			err := keys.MergeTags(merge, func() (err error) {
				bound, err = keys.ReadTagBound(key)
				return cmp.Or(err, confirmError)
			})
			require.Equal(t, confirmError, err)
			require.Positive(t, bound.Compare(merge.Timestamp))
			requireVersionTags(t, p, key, id, map[bool]string{true: "merged"}[confirmError == nil])
		})
	}
}
