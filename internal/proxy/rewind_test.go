package proxy

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
)

// uploadFault is applied to count servers from firstSlot on, once the body has been read up to offset.
type uploadFault struct {
	offset           int
	firstSlot, count protocol.Slot
	apply            func(*storagetest.Node)
}

func newFaultingReader(cluster *storagetest.Cluster, key string, body []byte, faults ...uploadFault) io.Reader {
	var readers []io.Reader
	offset := 0
	for _, f := range faults {
		readers = append(readers, bytes.NewReader(body[offset:f.offset]), ioFunc(func([]byte) (int, error) {
			for index := range f.count {
				f.apply(cluster.GetHolder(key, f.firstSlot+index))
			}
			return 0, io.EOF
		}))
		offset = f.offset
	}
	return io.MultiReader(append(readers, bytes.NewReader(body[offset:]))...)
}

func TestUploadOutlastsTheFailureOfFourServers(t *testing.T) {
	const key, lastPiece = "b/layer", 11 * pieceLength
	body, stopNode := generateBody(lastPiece+100_000), (*storagetest.Node).Stop
	stallNode := func(node *storagetest.Node) {
		node.Faults.SetSettings(fault.Settings{BlockInbound: []string{fault.AllPeers}})
	}
	restartNode := func(node *storagetest.Node) {
		node.Stop()
		node.Start(protocol.ReplicaVoter)
	}
	for name, c := range map[string]struct {
		faults    []uploadFault
		condition *object.Condition
	}{
		"stopped":                    {faults: []uploadFault{{pieceLength + 5, 0, 4, stopNode}}},
		"stalled":                    {faults: []uploadFault{{pieceLength + 5, 3, 4, stallNode}}},
		"stopped at the last piece":  {faults: []uploadFault{{lastPiece + 5, 0, 4, stopNode}}},
		"stalled at the last piece":  {faults: []uploadFault{{lastPiece + 5, 8, 4, stallNode}}},
		"conditional":                {faults: []uploadFault{{lastPiece + 5, 0, 4, stopNode}}, condition: &object.Condition{}},
		"restarted and then stopped": {faults: []uploadFault{{pieceLength + 5, 0, 3, restartNode}, {lastPiece + 5, 1, 3, stopNode}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, cluster := newSmallProxy(t, t.TempDir())
			finishCount := 0
			info, err := p.Put(object.PutRequest{
				Key: key, Body: newFaultingReader(cluster, key, body, c.faults...), Size: int64(len(body)), Condition: c.condition,
				Finish: func(uint64) (string, error) {
					finishCount++
					return "attributes", nil
				},
			})
			require.NoError(t, err)
			require.Equal(t, 1, finishCount)
			require.Equal(t, "attributes", info.Attributes)
			checkContent(t, p, key, body, func(int) {})
			require.Eventually(t, func() bool {
				state, err := cluster.GetHolder(key, 13).GetStore().GetState(key)
				return err == nil && !slices.ContainsFunc(state.Fragments, func(f protocol.Fragment) bool { return f.Version != info.Version })
			}, time.Minute, time.Millisecond, "the fragments of the abandoned version remain")
		})
	}
}

func TestUploadThatLosesFiveServersIsRefused(t *testing.T) {
	t.Parallel()
	const key = "b/layer"
	p, cluster := newSmallProxy(t, t.TempDir())
	body := generateBody(8 * pieceLength)
	reader := newFaultingReader(cluster, key, body, uploadFault{pieceLength + 5, 0, 5, (*storagetest.Node).Stop})
	require.ErrorIs(t, putBody(p, key, reader, len(body)), object.ErrUnavailable)
	_, err := p.Get(object.GetRequest{Key: key})
	require.ErrorIs(t, err, object.ErrNotFound)
}
