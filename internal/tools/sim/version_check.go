package sim

import "ecstore/internal/protocol"

// A process of version 3 may run until the first process adopts version 4, and refuses every element that it does not
// know. Whoever adds an element to version 4 adds it to this file.

func hasVersion4StateID(id *protocol.StateID) bool {
	return id.Metadata[protocol.RegisterStoredTime] != protocol.MetadataTimestamp{} || hasLineage(id)
}

func hasVersion4Consensus(consensus *protocol.Consensus) bool {
	return consensus != nil && (!consensus.WriteWatermark.IsZero() || hasVersion4StateID(&consensus.Reserved.Write) ||
		hasVersion4StateID(&consensus.Reserved.Update) || consensus.Proposal != nil && hasVersion4StateID(&consensus.Proposal.State.ID))
}

func hasVersion4Request(request *protocol.Request) bool {
	isProposal := request.ProposedNanos != 0 || request.Kind == protocol.RequestReserve && request.NeedsWallClock
	return isProposal || request.Registrant.Node != 0 || hasVersion4StateID(&request.State.ID) || hasVersion4Consensus(request.Consensus)
}

// checkRequestFormat requires that a request at cluster version 3 has no element of version 4. A server stores and reports
// only such elements as it has received.
func (c *cluster) checkRequestFormat(m *message) {
	// A script may return to noUpgrade, for a proxy that has not learned of the rise.
	c.hasReachedVersion4 = c.hasReachedVersion4 || c.now >= c.upgrade.startTime
	if m.isReply || c.hasReachedVersion4 {
		return
	}
	hasElement := m.call != nil && hasVersion4Request(&m.call.request)
	if scan := m.scan; scan != nil {
		hasElement = scan.Registrant.Node != 0 || scan.IsInspection
		for index := range scan.Changes {
			hasElement = hasElement || hasVersion4Request(&scan.Changes[index])
		}
	}
	if hasElement {
		c.fail(CheckFormat, "%v sends an element of version 4 to %v at cluster version 3", m.from, m.to)
	}
}
