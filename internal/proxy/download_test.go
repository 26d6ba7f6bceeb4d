package proxy

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

func TestDownloadAfterTwoRoundsSurvivesFourLossesAndRefusesTheFifth(t *testing.T) {
	virtualtime.Test(t, testDownloadAfterTwoRoundsSurvivesFourLossesAndRefusesTheFifth)
}

func testDownloadAfterTwoRoundsSurvivesFourLossesAndRefusesTheFifth(t *testing.T) {
	const key = "b/layer"
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	newProxy := func() *Proxy {
		return New(Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), Now: time.Now, Logger: slog.Default(), Registerer: prometheus.NewRegistry()})
	}
	expected := make([]byte, 2*erasure.MaxStripeLength)
	rand.NewChaCha8([32]byte{}).Read(expected)
	_, err := newProxy().Put(object.PutRequest{
		Key: key, Body: bytes.NewReader(expected), Size: int64(len(expected)), Finish: func(uint64) (string, error) { return "", nil },
	})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		for _, node := range cluster.Nodes {
			if state, err := node.GetStore().GetState(key); err != nil || !state.Complete {
				return false
			}
		}
		return true
	}, time.Minute, 10*time.Millisecond)

	// A restart discards retired handoff fragments, with which a fifth loss could be survived.
	for _, node := range cluster.Nodes {
		node.Stop()
		node.Start(protocol.ReplicaVoter)
	}

	// The lag makes the read hedge to all slots, and the condition makes it ask for no bytes at first.
	for _, node := range cluster.Nodes {
		node.Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: 300})
	}
	result, err := newProxy().Get(object.GetRequest{Key: key, NeedsBody: func(object.Info) bool { return true }})
	require.NoError(t, err)
	defer result.Body.Close()
	for _, node := range cluster.Nodes[:4] {
		node.Stop()
	}
	var actual bytes.Buffer
	require.NoError(t, result.Body.WriteRange(&actual, 0, result.Size))
	require.True(t, bytes.Equal(expected, actual.Bytes()))

	cluster.Nodes[4].Stop()
	require.ErrorIs(t, result.Body.WriteRange(io.Discard, 0, result.Size), object.ErrUnavailable)
}

func TestDownloadUsesTheHomeSlotOfAFailedHandoffHolder(t *testing.T) {
	virtualtime.Test(t, testDownloadUsesTheHomeSlotOfAFailedHandoffHolder)
}

func testDownloadUsesTheHomeSlotOfAFailedHandoffHolder(t *testing.T) {
	const key = "b/layer"
	p, cluster := newSmallProxy(t, t.TempDir())
	expected := generateBody(2 * erasure.MaxStripeLength)
	setReplyDelays := func(slots protocol.SlotSet, milliseconds int64) {
		for slot := range slots.All() {
			cluster.GetHolder(key, slot).Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: milliseconds})
		}
	}
	// The lagging slots store their fragments, which are handed off too.
	const lagging protocol.SlotSet = 0b1111
	setReplyDelays(lagging, 60_000)
	require.NoError(t, putBody(p, key, bytes.NewReader(expected), len(expected)))
	setReplyDelays(protocol.AllSlots, 200)
	setReplyDelays(lagging, 400)
	reader := New(Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), Now: time.Now, Logger: slog.Default()})
	result, err := reader.Get(object.GetRequest{Key: key, NeedsBody: func(object.Info) bool { return true }})
	require.NoError(t, err)
	defer result.Close()
	stoppedCount := 0
	for slot := range (protocol.AllSlots &^ lagging).All() {
		node := cluster.GetHolder(key, slot)
		state, err := node.GetStore().GetState(key)
		require.NoError(t, err)
		if len(state.Fragments) > 1 && stoppedCount < protocol.MaxUnavailableSlots {
			node.Stop()
			stoppedCount++
		}
	}
	require.Equal(t, protocol.MaxUnavailableSlots, stoppedCount)
	var actual bytes.Buffer
	require.NoError(t, result.Body.WriteRange(&actual, 0, result.Size))
	require.True(t, bytes.Equal(expected, actual.Bytes()))
}
