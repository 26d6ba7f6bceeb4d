package change

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// isFenceComplete reports whether holders, which hold the state of c or a newer one, keep every version that it fences from being committed.
func (c *committer) isFenceComplete(holders protocol.SlotSet) bool {
	return !c.needsFence || (holders&^c.fencedHolders).Count() >= protocol.VoteQuorum || mutation.IsDisabled("a conditional change needs 5 servers with its fence")
}

// spreadFence follows the quorum of a commit, and reports whether it has started a second round. A holder of a fenced version
// has stored nothing of the state. That round stores it as confirmed, so that every quorum shows its fence even if disks are lost.
func (c *committer) spreadFence() (isStarted bool) {
	if !c.needsFence || (c.holders&^c.fencedHolders).Count() >= protocol.CommitQuorum || mutation.IsDisabled("10 servers store a fence before the success") {
		return false
	}
	c.needsFence, c.spreadsFence = false, true
	c.startRound()
	return true
}
