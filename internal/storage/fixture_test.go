package storage_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/storagetest"
)

const testKey = "bucket/key"

// fixture sends requests about testKey to the server in slot 0.
type fixture struct {
	*storagetest.Node
	t       testing.TB
	cluster *storagetest.Cluster
}

func newFixture(t testing.TB) *fixture {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	return &fixture{cluster.GetHolder(testKey, 0), t, cluster}
}

func newState(number byte) protocol.State {
	version := protocol.Version{Timestamp: protocol.NewDataTimestamp(uint64(number)), ID: protocol.VersionID{number}}
	return protocol.State{ID: protocol.StateID{Version: version}, Marker: &protocol.Marker{Size: int64(number)}, Values: [2]string{"headers", "tags"}}
}

func newFragment(number byte, size int) []byte {
	return bytes.Repeat([]byte{number, 'f', 'r', 'a', 'g', 'm', 'e', 'n', 't'}, size/9+1)[:size]
}

func newLand(number byte, index protocol.Slot, data []byte) protocol.Request {
	return protocol.Request{Kind: protocol.RequestLand, Fragment: protocol.Upload{Version: protocol.VersionID{number}, Index: index, Data: data}}
}

func newCommit(number byte) protocol.Request {
	return protocol.Request{Kind: protocol.RequestCommit, State: newState(number)}
}

func newRead(fetch protocol.Fetch) protocol.Request {
	return protocol.Request{Kind: protocol.RequestRead, Describe: true, Fetch: fetch}
}

var fetchDurable = protocol.Fetch{Mode: protocol.FetchDurable, Stream: 1}

func fetchTarget(number byte) protocol.Fetch {
	return protocol.Fetch{Mode: protocol.FetchTarget, Version: protocol.VersionID{number}, Stream: 1}
}

// encodeRequest fills in the key, the epoch and a distant deadline, unless request has them.
func (f *fixture) encodeRequest(request protocol.Request) rpc.Bytes {
	if request.Key == "" {
		request.Key = testKey
	}
	if request.Epoch == 0 {
		request.Epoch = 1
	}
	if request.Deadline.Boot == 0 {
		request.Deadline = protocol.Instant{Boot: f.Now().Boot, Uptime: time.Hour}
	}
	return wire.AppendRequest(nil, &request)
}

func (f *fixture) exchangeMessage(message rpc.Bytes) []byte {
	payload, err := f.GetPeer().Exchange(f.t.Context(), rpc.LaneInteractive, message)
	require.NoError(f.t, err)
	return payload
}

func (f *fixture) sendRequest(request protocol.Request) (reply protocol.Reply) {
	require.NoError(f.t, wire.DecodeReply(f.exchangeMessage(f.encodeRequest(request)), &reply))
	return reply
}

func (f *fixture) requireOK(request protocol.Request) protocol.Reply {
	reply := f.sendRequest(request)
	require.Equal(f.t, protocol.StatusOK, reply.Status)
	return reply
}

func (f *fixture) writeVersion(number byte, data []byte) {
	f.requireOK(newLand(number, 0, data))
	f.requireOK(newCommit(number))
}

func (f *fixture) readWindow(number byte, offset int64, length int) wire.StreamData {
	window := wire.StreamWindow{Stream: 1, Version: protocol.VersionID{number}, Offset: offset, Length: length}
	data, err := wire.DecodeStreamData(f.exchangeMessage(wire.AppendStreamWindow(nil, window)))
	require.NoError(f.t, err)
	return data
}

// publishView changes a copy of the server's view.
func (f *fixture) publishView(change func(*protocol.Partition)) {
	view := *f.GetPartition(0)
	change(&view)
	f.PublishPartition(0, &view)
}
