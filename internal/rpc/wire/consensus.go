package wire

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// The first byte of a consensus says which of its components follow.
const (
	consensusHasPromise = 1 << iota
	consensusHasAccepted
	consensusHasProposal
	consensusIsCreate
	consensusHasGuarded
	consensusHasReserved
	consensusHasDecisions
	consensusHasWriteWatermark
	consensusAllFlags = consensusHasWriteWatermark<<1 - 1
)

func appendConsensus(buffer []byte, c *protocol.Consensus) []byte {
	var zero protocol.Ballot
	buffer = append(buffer, codec.PackFlags(c.Promise != zero, c.Accepted != zero, c.Proposal != nil, c.Proposal != nil && c.Proposal.IsCreate, !c.Guarded.IsZero(), !c.Reserved.IsZero(), c.Decisions != "", !c.WriteWatermark.IsZero()))
	for _, ballot := range [...]protocol.Ballot{c.Promise, c.Accepted} {
		if ballot != zero {
			buffer = codec.AppendUint64(AppendDataTimestamp(buffer, ballot.Round), ballot.Nonce)
		}
	}
	if c.Proposal != nil {
		buffer = AppendStateID(AppendState(buffer, &c.Proposal.State), &c.Proposal.Base)
	}
	if !c.Guarded.IsZero() {
		buffer = AppendStateID(buffer, &protocol.StateID{Version: c.Guarded})
	}
	if !c.Reserved.IsZero() {
		buffer = appendReservation(buffer, &c.Reserved)
	}
	if c.Decisions != "" {
		buffer = codec.AppendString(buffer, c.Decisions)
	}
	if !c.WriteWatermark.IsZero() {
		buffer = AppendDataTimestamp(buffer, c.WriteWatermark)
	}
	return buffer
}

func appendReservation(buffer []byte, reserved *protocol.Reservation) []byte {
	return AppendStateID(AppendStateID(buffer, &reserved.Write), &reserved.Update)
}

func (r *Reader) readReservation() protocol.Reservation {
	reserved := protocol.Reservation{Write: r.ReadStateID(), Update: r.ReadStateID()}
	if reserved.IsZero() {
		r.Fail("reservation has no data timestamp")
	}
	return reserved
}

func (r *Reader) readConsensus() *protocol.Consensus { return r.readSimilarConsensus(nil) }

// readSimilarConsensus returns previous, which may be nil, if that has the decoded value.
func (r *Reader) readSimilarConsensus(previous *protocol.Consensus) *protocol.Consensus {
	var c protocol.Consensus
	flags := r.ReadEnum("consensus_flags", consensusAllFlags)
	if flags&consensusHasPromise != 0 {
		c.Promise = protocol.Ballot{Round: r.ReadDataTimestamp(), Nonce: r.ReadUint64()}
	}
	if flags&consensusHasAccepted != 0 {
		c.Accepted = protocol.Ballot{Round: r.ReadDataTimestamp(), Nonce: r.ReadUint64()}
	}
	if flags&consensusHasProposal != 0 {
		c.Proposal = &protocol.Proposal{State: r.ReadState(), Base: r.ReadStateID(), IsCreate: flags&consensusIsCreate != 0}
		if state := &c.Proposal.State; state.Marker == nil || state.ID.Version.IsZero() {
			r.Fail("proposal lacks a marker or a data timestamp")
		}
	}
	if flags&consensusHasGuarded != 0 {
		c.Guarded = r.ReadStateID().Version
		if c.Guarded.IsZero() {
			r.Fail("guarded version has no data timestamp")
		}
	}
	if flags&consensusHasReserved != 0 {
		c.Reserved = r.readReservation()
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
	if previous != nil && *previous == c {
		return previous
	}
	return new(c)
}

// appendWatermarksField appends watermarks as an optional field.
func appendWatermarksField(buffer []byte, tag fieldTag, watermarks *protocol.Watermarks) []byte {
	if *watermarks == (protocol.Watermarks{}) {
		return buffer
	}
	buffer = AppendDataTimestamp(append(buffer, byte(tag)), watermarks.Reclaim)
	return AppendDataTimestamp(AppendDataTimestamp(buffer, watermarks.Create), watermarks.Write)
}

func (r *Reader) readWatermarksField(tag fieldTag) protocol.Watermarks {
	if !r.takeField(tag) {
		return protocol.Watermarks{}
	}
	return protocol.Watermarks{Reclaim: r.ReadDataTimestamp(), Create: r.ReadDataTimestamp(), Write: r.ReadDataTimestamp()}
}
