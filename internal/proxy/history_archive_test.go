package proxy

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/history"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

func TestIntervalDropsStagedVersions(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, _ := newSmallProxy(t, t.TempDir())
		body := generateBody(maxUnlinkedSize + 1)
		for range 3 {
			id, err := putVersion(p, "b/layer", bytes.NewReader(body), len(body), object.Versioning{Interval: 1000 * time.Hour})
			require.NoError(t, err)
			require.Equal(t, []object.HistoryID{id}, listVersionIDs(t, p, "b/"))
		}
	})
}

// loseFiveDisks spares the holder of the whole copy of key.
func (f *copyFixture) loseFiveDisks(key string) {
	for offset := range protocol.Slot(protocol.MaxUnavailableSlots + 1) {
		node := f.servers.GetHolder(key, (protocol.GetCopySlot(key)+1+offset)%protocol.SlotCount)
		node.Stop()
		node.FS = storagetest.NewMemoryFS()
		node.Start(protocol.ReplicaEmpty)
	}
	time.Sleep(time.Minute)
}

// Only the head of a promoted version has a whole copy, so only it survives the loss of five disks.
func TestOverwriteRewritesALostEntry(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		f, body := newCopyFixture(t), generateBody(5000)
		id := requireVersion(t, f.Proxy, key, body)
		deleteVersion(t, f.Proxy, key, requireVersion(t, f.Proxy, key, nil))
		f.waitForCopy(key, true)
		f.loseFiveDisks(key)
		require.ErrorIs(t, (&historyKeys{proxy: f.Proxy}).VerifyBytes(object.FormatEntryKey(key, id)), history.ErrLost)
		requireVersion(t, f.Proxy, key, nil)
		checkVersion(t, f.Proxy, key, id, body)
	})
}

// The later reads find the servers in the backoff of their refused connections, and send them nothing.
func TestStoppedServersProveNoLoss(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/layer"
		p, cluster := newSmallProxy(t, t.TempDir())
		requireVersion(t, p, key, generateBody(maxUnlinkedSize))
		for slot := range protocol.Slot(protocol.MaxUnavailableSlots + 1) {
			cluster.GetHolder(key, slot).Stop()
		}
		for range 3 {
			err := (&historyKeys{proxy: p}).VerifyBytes(key)
			require.ErrorIs(t, err, protocol.ErrFewFragments)
			require.NotErrorIs(t, err, history.ErrLost)
		}
	})
}

// A server omits a corrupt fragment from its reply, as it does one with a read error, which can pass.
func TestDiscardSparesAVersionWithDamagedFragments(t *testing.T) {
	const key, chunkLength = "b/tile", 500
	for name, test := range map[string]struct{ losesDisks, hasCopy bool }{
		"damaged fragments":           {losesDisks: false, hasCopy: true},
		"lost disks and damaged copy": {losesDisks: true, hasCopy: true},
		"lost disks and no copy":      {losesDisks: true, hasCopy: false},
	} {
		virtualtime.Run(t, name, func(t *testing.T) {
			f, body := newCopyFixture(t), generateBody(protocol.DataFragmentCount*chunkLength)
			id := requireVersion(t, f.Proxy, key, body)
			f.waitForCopy(key, true)
			time.Sleep(time.Minute)
			if test.hasCopy {
				for chunk := range slices.Chunk(body, chunkLength) {
					require.NotZero(t, flipStoredBit(t, f.servers, key, chunk))
				}
			} else {
				f.discardCopy(key)
			}
			if test.losesDisks {
				f.loseFiveDisks(key)
			}
			f.cache.remove(key)
			markerID, err := f.DiscardHead(key, "", nil)
			if test.hasCopy {
				require.ErrorIs(t, err, object.ErrNotArchived)
				require.Equal(t, []object.HistoryID{id}, listVersionIDs(t, f.Proxy, key))
				deleteVersion(t, f.Proxy, key, id)
			} else {
				require.NoError(t, err)
				require.Equal(t, []object.HistoryID{markerID}, listVersionIDs(t, f.Proxy, key))
			}
		})
	}
}

// A proxy of format 4 takes the flag for the start of other attributes.
func TestPromotedFlagNeedsClusterVersion5(t *testing.T) {
	for _, version := range []format.Version{format.Version4, format.Version5} {
		virtualtime.Run(t, fmt.Sprint(version), func(t *testing.T) {
			const key = "b/tile"
			p, cluster := newSmallProxy(t, t.TempDir())
			setClusterVersion(cluster, version)
			requireVersion(t, p, key, nil)
			deleteVersion(t, p, key, requireVersion(t, p, key, nil))
			head, err := p.Get(object.GetRequest{Key: key, MetadataOnly: true})
			require.NoError(t, err)
			require.Equal(t, version >= format.Version5, head.GetEnvelope().IsPromoted)
		})
	}
}

//mutation:requires the record of a current version is written by a ballot
func TestAbandonedDeletionOfTheCurrentVersionBlocksNoWrite(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, cluster := newSmallProxy(t, t.TempDir())
		id := requireVersion(t, p, key, nil)
		cluster.GetHolder(key, 0).Stop()
		_, err := p.DeleteVersion(key, id, nil, new(clientLostAtProbe))
		require.ErrorIs(t, err, object.ErrAbandoned)
		require.Equal(t, []object.HistoryID{requireVersion(t, p, key, nil), id}, listVersionIDs(t, p, key))
	})
}
