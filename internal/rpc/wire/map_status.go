package wire

import "ecstore/internal/base/codec"

// MapStatus is the reply to MessageMapStatus, which has no fields.
type MapStatus struct {
	// MapVersion is the version of the server's map, which it has stored unless WriteError is set.
	MapVersion uint64
	// MembershipToken is the last token that the server has received from its control plane, or 0.
	MembershipToken uint64
	WriteError      string
}

// AppendMapStatusReply appends status.
func AppendMapStatusReply(buffer []byte, status MapStatus) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(MessageMapStatusReply)), status.MapVersion)
	return codec.AppendString(codec.AppendUvarint(buffer, status.MembershipToken), status.WriteError)
}

// DecodeMapStatusReply reverses AppendMapStatusReply.
func DecodeMapStatusReply(payload []byte) (MapStatus, error) {
	r := NewMessageReader(payload, MessageMapStatusReply)
	status := MapStatus{MapVersion: r.ReadUvarint(), MembershipToken: r.ReadUvarint(), WriteError: r.ReadString(MaxValueLength)}
	return status, r.Finish()
}
