package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/virtualtime"
)

func TestOnlyAWipedServerAnnouncesARebuild(t *testing.T) {
	virtualtime.Test(t, testOnlyAWipedServerAnnouncesARebuild)
}

func testOnlyAWipedServerAnnouncesARebuild(t *testing.T) {
	c := startCluster(t, 2, testTiming)
	c.putObjects("key", 4)
	wiped, restarted := c.servers[1], c.servers[2]
	isRebuilding := func(t require.TestingT, s *testServer) bool {
		payload, err := c.servers[0].service.callPeer(s.service.Node, rpc.Bytes(wire.AppendPing(nil)), testTiming.Deadline)
		require.NoError(t, err)
		reply, err := wire.DecodePingReply(payload)
		require.NoError(t, err)
		return reply.IsRebuilding
	}
	// Without the other servers, catch-up cannot end.
	c.stop(c.servers[2:]...)
	c.wipe(wiped)
	c.start(restarted)
	c.waitUntil(func(t require.TestingT) {
		require.True(t, isRebuilding(t, wiped))
		require.False(t, isRebuilding(t, restarted))
	})
	c.start(c.servers[3:]...)
	c.waitUntil(func(t require.TestingT) { require.False(t, isRebuilding(t, wiped)) })
}
