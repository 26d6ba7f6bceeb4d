package listing_test

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/storage/engine"
	"ecstore/internal/storage/storagetest"
)

// fixture writes states directly into the stores, and keeps a model of the acknowledged ones.
type fixture struct {
	*storagetest.Cluster
	t             testing.TB
	proxy         *proxy.Proxy
	model         map[string]object.Info
	lastTimestamp uint64
}

func newFixture(t testing.TB, nodeCount, partitionCount int) *fixture {
	f := &fixture{Cluster: storagetest.StartHosts(t, nodeCount, *disksPerHostFlag, partitionCount), t: t, model: map[string]object.Info{}}
	// The deadline is long, so that a busy machine causes no short page.
	cluster := f.NewCoordinator(protocol.Timing{Deadline: time.Minute, ReclaimAge: time.Hour})
	f.proxy = proxy.New(proxy.Config{Cluster: cluster, Now: time.Now, Logger: slog.Default(), Registerer: prometheus.NewRegistry()})
	return f
}

func (f *fixture) newState(isLive bool) protocol.State {
	f.lastTimestamp++
	state := protocol.State{Marker: &protocol.Marker{Deleted: true}}
	state.ID.Version.Timestamp = protocol.NewDataTimestamp(f.lastTimestamp)
	binary.BigEndian.PutUint64(state.ID.Version.ID[:], f.lastTimestamp)
	if isLive {
		state.Marker = &protocol.Marker{Size: int64(f.lastTimestamp), Checksum: ^f.lastTimestamp, Attributes: fmt.Sprint("etag-", f.lastTimestamp)}
		state.Values = [2]string{fmt.Sprint("headers-", f.lastTimestamp), "tags"}
	}
	return state
}

// submitMutation queues mutation on the given slots of key. flushStores waits for it.
func (f *fixture) submitMutation(key string, slots protocol.SlotSet, mutation protocol.Mutation) {
	for slot := range slots.All() {
		node, partition := f.GetHolder(key, slot), f.GetMap().GetPartition(key)
		if err := node.GetStore().Submit(key, partition, &mutation, &protocol.Upload{Data: []byte("data")}, nil); err != nil {
			require.ErrorIs(f.t, err, engine.ErrOverloaded)
			require.NoError(f.t, node.Barrier())
			f.submitMutation(key, 1<<slot, mutation)
		}
	}
}

// commitState commits state on holders, and confirms it on the informed ones among them. It enters
// the model if the holders are a commit quorum.
func (f *fixture) commitState(key string, state protocol.State, holders, informed protocol.SlotSet) {
	f.submitMutation(key, holders&^informed, protocol.Mutation{Kind: protocol.MutationCommit, State: state})
	f.submitMutation(key, holders&informed, protocol.Mutation{Kind: protocol.MutationCommit, State: state, Confirmed: state.ID})
	if holders.Count() < protocol.CommitQuorum {
		return
	}
	delete(f.model, key)
	if state.IsLive() {
		marker := state.Marker
		f.model[key] = object.Info{Version: state.ID.Version.ID, Size: marker.Size, Checksum: marker.Checksum, Attributes: marker.Attributes, Headers: state.Values[0], AgeOrigin: state.ID.GetAgeOrigin()}
	}
}

func (f *fixture) writeSettled(key string, isLive bool) {
	f.commitState(key, f.newState(isLive), protocol.AllSlots, protocol.AllSlots)
}

func (f *fixture) flushStores() {
	for _, node := range f.Nodes {
		require.NoError(f.t, node.Barrier())
	}
}

// listModel is the definition of object.Store.List.
func (f *fixture) listModel(request object.ListRequest) (page object.ListPage) {
	for _, key := range slices.Sorted(maps.Keys(f.model)) {
		rest, hasPrefix := strings.CutPrefix(key, request.Prefix)
		entry := object.ListEntry{Key: key, Info: f.model[key]}
		if head, _, isFolded := strings.Cut(rest, request.Delimiter); isFolded && request.Delimiter != "" {
			entry = object.ListEntry{Key: request.Prefix + head + request.Delimiter, IsPrefix: true}
		}
		if !hasPrefix || entry.Key <= request.StartAfter || len(page.Entries) > 0 && page.Entries[len(page.Entries)-1] == entry {
			continue
		}
		page.Truncated = len(page.Entries) == request.Limit
		if page.Truncated {
			break
		}
		page.Entries = append(page.Entries, entry)
	}
	return page
}

func (f *fixture) requireModelPage(request object.ListRequest) object.ListPage {
	actual, err := f.proxy.List(request)
	require.NoError(f.t, err, "%#v", request)
	expected := f.listModel(request)
	require.Equal(f.t, expected.Entries, append([]object.ListEntry(nil), actual.Entries...), "%#v", request)
	require.Equal(f.t, expected.Truncated, actual.Truncated, "%#v", request)
	return actual
}

// countRequests returns the number of requests that the running servers have answered.
func (f *fixture) countRequests() (count uint64) {
	for _, node := range f.Nodes {
		if node.Server != nil {
			count += node.GetClientRequestCount()
		}
	}
	return count
}
