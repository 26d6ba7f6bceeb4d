package proxy

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admission"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/testutil/virtualtime"
)

func TestUnresponsivePartitionGetsNoScarceMemory(t *testing.T) {
	virtualtime.Test(t, testUnresponsivePartitionGetsNoScarceMemory)
}

func testUnresponsivePartitionGetsNoScarceMemory(t *testing.T) {
	p, cluster := newSmallProxy(t, t.TempDir())
	const key = "b/tile"
	putObject := func() error { return putBody(p, key, bytes.NewReader(generateBody(100)), 100) }
	require.NoError(t, putObject())
	validateObject := func() error {
		_, err := p.Get(object.GetRequest{Key: key, NeedsBody: func(object.Info) bool { return false }})
		return err
	}
	stopServer := func(index int) {
		cluster.Nodes[index].Stop()
		p.cluster.GetNode(cluster.Nodes[index].ID).MarkDown()
	}
	// The budget has an estimate for one lagging read and spools for 40, and 22 are in progress.
	p.assemblyBudget = transfer.NewAssemblyBudget(4*protocol.SlotCount*erasure.MaxChunkLength, t.TempDir())
	var sinks [22]transfer.Sink
	for index := range sinks {
		sinks[index].Reset(p.assemblyBudget)
		defer sinks[index].Reset(nil)
		require.NoError(t, sinks[index].WaitForMemory(key, true))
	}
	// An upload whose body has been read holds more than half of the other budget.
	p.inlineBudget = transfer.NewBudget(2<<20, "")
	var encoder transfer.Encoder
	encoder.Open(p.inlineBudget.GetAccount(key, admission.PriorityWrite), erasure.NewLayout(&protocol.Marker{Size: 500 << 10}), bytes.NewReader(generateBody(500<<10)))
	require.NoError(t, encoder.EncodePiece())
	for index := range protocol.MaxUnavailableSlots {
		stopServer(index)
	}
	require.NotErrorIs(t, validateObject(), object.ErrOverloaded)
	require.NotErrorIs(t, putObject(), object.ErrOverloaded)
	stopServer(protocol.MaxUnavailableSlots)
	require.ErrorIs(t, validateObject(), object.ErrOverloaded)
	require.ErrorIs(t, putObject(), object.ErrOverloaded)
	sinks[1].Reset(nil)
	encoder.Close()
	require.NotErrorIs(t, validateObject(), object.ErrOverloaded)
	require.NotErrorIs(t, putObject(), object.ErrOverloaded)
}
