package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/virtualtime"
)

// sendReservation returns the reply of s to a change of the key that has no effect on reads.
func (c *failingQuorum) sendReservation(s *testServer) (reply protocol.Reply) {
	deadline := s.server.Now()
	deadline.Uptime += c.timing.Deadline
	reserved := protocol.Reservation{Write: getState(c.t, s, failingQuorumKey).State.ID}
	request := protocol.Request{Kind: protocol.RequestReserve, Epoch: 1, Key: failingQuorumKey, Deadline: deadline, Consensus: &protocol.Consensus{Reserved: reserved}}
	require.NoError(c.t, wire.DecodeReply(c.exchangeMessage(s, wire.AppendRequest(nil, &request)), &reply))
	require.Equal(c.t, protocol.StatusOK, reply.Status)
	return reply
}

//mutation:requires the scans of catch-up register its boot
func TestSourcesReportTheBootThatHasCaughtUp(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startFailingQuorum(t)
		holders := c.getHolders(failingQuorumKey)
		restarted, peers := holders[protocol.VoteQuorum], holders[protocol.VoteQuorum+1:]
		require.Empty(t, c.sendReservation(peers[0]).Registrations)
		c.stop(restarted)
		c.start(restarted)
		c.waitForVoters(restarted)
		expected, sourceCount := protocol.ServerBoot{Node: restarted.node.ID, Boot: restarted.server.Now().Boot}, 0
		for _, s := range peers {
			for _, registration := range c.sendReservation(s).Registrations {
				require.Equal(t, expected, registration.ServerBoot)
				sourceCount++
			}
		}
		require.GreaterOrEqual(t, sourceCount, protocol.VoteQuorum)
	})
}

func TestReadRegistersItsSenderOnlyInTheBootOfItsDeadline(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startFailingQuorum(t)
		s := c.getHolders(failingQuorumKey)[protocol.VoteQuorum]
		read := protocol.Request{Kind: protocol.RequestRead, Epoch: 1, Key: failingQuorumKey, Registrant: protocol.ServerBoot{Node: 1, Boot: 7}}
		var reply protocol.Reply
		require.NoError(t, wire.DecodeReply(c.exchangeMessage(s, wire.AppendRequest(nil, &read)), &reply))
		require.Equal(t, protocol.StatusExpired, reply.Status)
		require.Empty(t, c.sendReservation(s).Registrations)

		read.Deadline = protocol.Instant{Boot: reply.Clock.Boot, Uptime: reply.Clock.Uptime + protocol.DefaultTiming.Deadline}
		require.NoError(t, wire.DecodeReply(c.exchangeMessage(s, wire.AppendRequest(nil, &read)), &reply))
		require.Equal(t, protocol.StatusOK, reply.Status)
		require.Equal(t, []protocol.Registration{{ServerBoot: read.Registrant, ProbedAt: read.Deadline.Uptime - protocol.DefaultTiming.Deadline}}, c.sendReservation(s).Registrations)
	})
}
