package diskformat

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// The first byte of a consensus says which of its components follow the promise.
const (
	consensusHasOtherAccepted = 1 << iota
	consensusHasProposal
	consensusIsCreate
	consensusHasGuarded
	consensusHasReserved
	consensusHasDecisions
	consensusHasWriteWatermark
)

// AppendConsensus appends c, in 17 bytes if it is finished, and has neither a guard nor decisions.
func AppendConsensus(buffer []byte, c *protocol.Consensus) []byte {
	buffer = append(buffer, codec.PackFlags(c.Accepted != c.Promise, c.Proposal != nil, c.Proposal != nil && c.Proposal.IsCreate, !c.Guarded.IsZero(), !c.Reserved.IsZero(), c.Decisions != "", !c.WriteWatermark.IsZero()))
	buffer = appendPair(buffer, c.Promise.Round.Nanos(), c.Promise.Nonce)
	if c.Accepted != c.Promise {
		buffer = appendPair(buffer, c.Accepted.Round.Nanos(), c.Accepted.Nonce)
	}
	if c.Proposal != nil {
		buffer = AppendStateID(AppendState(buffer, &c.Proposal.State), &c.Proposal.Base)
	}
	if !c.Guarded.IsZero() {
		buffer = AppendStateID(buffer, &protocol.StateID{Version: c.Guarded})
	}
	if !c.Reserved.IsZero() {
		buffer = AppendStateID(AppendStateID(buffer, &c.Reserved.Write), &c.Reserved.Update)
	}
	if c.Decisions != "" {
		buffer = codec.AppendString(buffer, c.Decisions)
	}
	if !c.WriteWatermark.IsZero() {
		buffer = AppendDataTimestamp(buffer, c.WriteWatermark)
	}
	return buffer
}

// ReadConsensus reverses AppendConsensus. The result shares no memory with the buffer.
func (r *Reader) ReadConsensus() *protocol.Consensus {
	flags := r.ReadEnum("consensus_flags", consensusHasWriteWatermark<<1-1)
	c := &protocol.Consensus{Promise: r.readBallot()}
	c.Accepted = c.Promise
	if flags&consensusHasOtherAccepted != 0 {
		c.Accepted = r.readBallot()
	}
	if flags&consensusHasProposal != 0 {
		c.Proposal = &protocol.Proposal{State: r.ReadState(), Base: r.ReadStateID(), IsCreate: flags&consensusIsCreate != 0}
	}
	if flags&consensusHasGuarded != 0 {
		c.Guarded = r.ReadStateID().Version
	}
	if flags&consensusHasReserved != 0 {
		c.Reserved = protocol.Reservation{Write: r.ReadStateID(), Update: r.ReadStateID()}
	}
	if flags&consensusHasDecisions != 0 {
		c.Decisions = r.ReadString(protocol.MaxDecisionsLength)
		if c.Decisions == "" {
			r.Fail("consensus has an empty list of decisions")
		}
	}
	if flags&consensusHasWriteWatermark != 0 {
		c.WriteWatermark = r.ReadDataTimestamp()
		if c.WriteWatermark.IsZero() {
			r.Fail("consensus has write_watermark=0")
		}
	}
	return c
}

func (r *Reader) readBallot() protocol.Ballot {
	return protocol.Ballot{Round: r.ReadDataTimestamp(), Nonce: r.ReadUint64()}
}

// AppendAncestors appends Marker.Ancestors.
func AppendAncestors(buffer []byte, ancestors []uint64) []byte {
	buffer = append(buffer, byte(len(ancestors)))
	for _, ancestor := range ancestors {
		buffer = codec.AppendUint64(buffer, ancestor)
	}
	return buffer
}

// ReadAncestors reverses AppendAncestors.
func (r *Reader) ReadAncestors() (ancestors []uint64) {
	for range r.ReadEnum("ancestor_count", protocol.MaxAncestors) {
		ancestors = append(ancestors, r.ReadUint64())
	}
	return ancestors
}
