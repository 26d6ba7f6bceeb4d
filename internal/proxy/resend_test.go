package proxy

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

func checkPutAndGet(t *testing.T, newProxy func() *Proxy) {
	for _, size := range []int{100, 2 * erasure.MaxStripeLength, 9 * erasure.MaxStripeLength} {
		body := generateBody(size)
		require.NoError(t, putBody(newProxy(), "b/tile", bytes.NewReader(body), size), "size=%d", size)
		checkContent(t, newProxy(), "b/tile", body, func(int) {})
	}
	require.NoError(t, newProxy().UpdateTags("b/tile", "tags", nil))
	require.NoError(t, newProxy().Delete("b/tile", nil))
}

func TestRequestsReachServersThatTheMapDoesNotAssignYet(t *testing.T) {
	virtualtime.Test(t, testRequestsReachServersThatTheMapDoesNotAssignYet)
}

func testRequestsReachServersThatTheMapDoesNotAssignYet(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount+5, 1)
	next := cluster.GetMap().Clone()
	assignment, slot := &next.Partitions[0], 0
	for _, node := range cluster.Nodes {
		if _, isHolder := cluster.GetMap().Partitions[0].FindSlot(node.ID); !isHolder {
			assignment.Nodes[slot] = node.ID
			assignment.Epoch++
			slot++
		}
	}
	for _, node := range cluster.Nodes {
		node.PublishMap(next, protocol.ReplicaVoter)
	}
	// Each proxy is new, and so has to learn of the five new holders within its request.
	checkPutAndGet(t, func() *Proxy {
		return New(Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), Now: time.Now, Logger: slog.Default()})
	})
}

// countDurableFragments returns the number of indexes of key that are stored beside their marker.
func countDurableFragments(t *testing.T, cluster *storagetest.Cluster, key string) int {
	var indexes protocol.SlotSet
	for _, node := range cluster.Nodes {
		if state, err := node.Server.GetStore().GetState(key); assert.NoError(t, err) {
			indexes |= state.GetHeld(state.State.ID.Version.ID)
		}
	}
	return indexes.Count()
}

func TestRequestsSurviveTheLossOfAllConnections(t *testing.T) {
	virtualtime.Test(t, testRequestsSurviveTheLossOfAllConnections)
}

func testRequestsSurviveTheLossOfAllConnections(t *testing.T) {
	p, cluster := newSmallProxy(t, t.TempDir())
	setFaults := func(settings fault.Settings) {
		for _, node := range cluster.Nodes {
			node.Faults.SetSettings(settings)
		}
	}
	body := generateBody(100)
	for _, request := range []func(){
		func() { require.NoError(t, putBody(p, "b/tile", bytes.NewReader(body), len(body))) },
		func() { checkContent(t, p, "b/tile", body, func(int) {}) },
		func() { require.NoError(t, p.UpdateTags("b/tile", "tags", nil)) },
		func() { require.NoError(t, p.Delete("b/tile", nil)) },
	} {
		// The end of a block resets each connection that has lost a message.
		setFaults(fault.Settings{BlockInbound: []string{"test"}})
		healed := make(chan struct{})
		time.AfterFunc(100*time.Millisecond, func() {
			setFaults(fault.Settings{})
			close(healed)
		})
		request()
		<-healed
	}
}
