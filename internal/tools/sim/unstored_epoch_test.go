package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// runAcceptedLossScript stalls the disks of 5 voters, accepts their loss and overwrites the key. Proxy 1 keeps the old map, and
// gets the replies of those voters first. check gets that PUT, and a later, successful HEAD via proxy 1.
func runAcceptedLossScript(t *testing.T, removedServersGetMap, withdrawsVotes bool, check func(s *script, put, head *clientRequest)) {
	runConfiguredScript(t, func(c *config) { c.spareCount = protocol.VoteQuorum }, func(s *script) {
		s.put()
		s.wait(time.Second)
		failing, down := span(0, protocol.VoteQuorum-1), map[protocol.NodeID]bool{}
		s.forEachHolder(failing, func(holder *server) {
			holder.stalledUntil, down[holder.node] = s.now+time.Hour, true
			s.controller.cutOff.put(&holder.process, !removedServersGetMap)
			if withdrawsVotes {
				holder.partitionMemory.WithdrawVotes(s.assignment.Epoch)
			}
		})
		oldAssignment := s.assignment
		s.updateMap(func(m *placement.Map) {
			for node := range down {
				m.GetNode(node).State = placement.StateRemoved
			}
			require.NoError(s.t, m.AbandonRemovedHolders([]protocol.PartitionID{0}, down, nil))
		})
		s.settle()
		s.proxies[1].assignment = oldAssignment
		put := s.put()
		otherReplies := s.hold(s.via(1, func(m *message) bool { return m.call != nil && m.isReply && !down[protocol.NodeID(m.from.index+1)] }))
		head := s.begin(1, requestHead)
		otherReplies.release()
		check(s, put, s.requireOutcome(head, outcomeSuccess))
	})
}

//mutation:requires a server forwards an epoch that it has not stored
func TestReadWithTheOldMapIsCurrentAfterAnAcceptedLoss(t *testing.T) {
	runAcceptedLossScript(t, true, false, func(s *script, put, head *clientRequest) { s.requireState(head, put, put) })
}

//mutation:requires a server that has withdrawn its votes counts for nothing
func TestRemovedServersWithTheOldMapDoNotVoteAfterAnAcceptedLoss(t *testing.T) {
	runAcceptedLossScript(t, false, true, func(s *script, put, head *clientRequest) { s.requireState(head, put, put) })
}
