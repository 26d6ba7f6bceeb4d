package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/operator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// movedStore has its fragments on the server with node_id=15.
type movedStore struct {
	object.Store
	*operator.MapCache
}

func (s movedStore) Get(object.GetRequest) (object.Object, error) {
	if s.GetMap().GetNode(protocol.SlotCount+1) == nil {
		return object.Object{}, protocol.Refusal("too few fragments")
	}
	return object.Object{}, nil
}

func TestKeyThatMovesDuringTheScanIsNotUnreadable(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	mapCache, err := c.LoadMapCache(ctx)
	require.NoError(t, err)
	c.startServers(c.ChangeNodes(ctx, operator.NodeChanges{Add: c.createServers(1)}))
	isReadable, err := operator.CheckReadable(ctx, movedStore{MapCache: mapCache}, "key")
	require.NoError(t, err)
	require.True(t, isReadable)
}
