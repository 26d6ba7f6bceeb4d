package protocol

// IsBelowWriteWatermark reports whether v is unconditional, and at or below a watermark that is not zero.
func (v Version) IsBelowWriteWatermark(watermark DataTimestamp) bool {
	return v.Rank == 0 && !watermark.IsZero() && v.Timestamp.Compare(watermark) <= 0
}

// reportWriteWatermark adds the watermark of k, whose Consensus is not nil, to the reply to a reservation. The reply to a land or a
// read needs it only if the marker is older.
func (k *KeyState) reportWriteWatermark(request *Request, reply *Reply) {
	watermark := k.Consensus.WriteWatermark
	isAboveMarker := watermark.Compare(k.State.ID.Version.Timestamp) > 0
	if watermark.IsZero() || request.Kind != RequestReserve && (request.Kind > RequestLand || !isAboveMarker) {
		return
	}
	if reply.Consensus == nil {
		reply.Consensus = new(Consensus)
	}
	reply.Consensus.WriteWatermark = watermark
}
