package proxy

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

// probeObserver is a client that calls onProbe between the reservation and the commit of its change.
type probeObserver struct {
	constantClient
	onProbe func()
}

func (c probeObserver) PollProbe(*time.Duration) bool {
	c.onProbe()
	return true
}

// leaveUncommittedHead drops the head of key by a newer version, whose marker only the first nine servers get. The tenth
// stays stopped, so every read meets that marker.
func leaveUncommittedHead(t *testing.T, p *Proxy, cluster *storagetest.Cluster, key string) {
	others := cluster.Nodes[protocol.CommitQuorum-1:]
	envelope := object.Envelope{HistoryID: object.HistoryID{Nanos: uint64(time.Now().Add(time.Second).UnixNano()), Nonce: 1}}
	_, err := p.Put(object.PutRequest{
		Key: key, Body: strings.NewReader(""), Finish: func(uint64) (string, error) { return envelope.Wrap(""), nil },
		Client: probeObserver{onProbe: func() {
			for _, node := range others {
				node.Stop()
			}
		}},
	})
	require.ErrorIs(t, err, object.ErrUnavailable)
	for _, node := range others[1:] {
		node.Start(protocol.ReplicaVoter)
	}
}

//mutation:requires a read by ID commits no other version
func TestReadByIDSpendsOnlyVotesOnAnUncommittedHead(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, cluster := newSmallProxy(t, t.TempDir())
		id := requireVersion(t, p, key, generateBody(20<<10))
		requireVersion(t, p, key, nil)
		leaveUncommittedHead(t, p, cluster, key)
		result, err := p.GetVersion(object.GetRequest{Key: key}, id)
		require.NoError(t, err)
		defer result.Close()
		require.Equal(t, generateBody(20<<10), result.Bytes.GetBytes())
		require.LessOrEqual(t, result.BackendRequests, protocol.VoteQuorum+protocol.SlotCount)
	})
}

//mutation:requires a version is absent only beside a committed head
func TestDroppedVersionStaysAbsent(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, cluster := newSmallProxy(t, t.TempDir())
		id := requireVersion(t, p, key, nil)
		leaveUncommittedHead(t, p, cluster, key)
		_, err := p.GetVersion(object.GetRequest{Key: key, MetadataOnly: true}, id)
		require.ErrorIs(t, err, object.ErrNotFound)
		for _, node := range cluster.Nodes[:protocol.CommitQuorum-1] {
			node.Stop()
		}
		cluster.Nodes[protocol.CommitQuorum-1].Start(protocol.ReplicaVoter)
		_, err = newSecondProxy(cluster).GetVersion(object.GetRequest{Key: key, MetadataOnly: true}, id)
		require.Error(t, err)
	})
}
