package wire

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// PingReply tells a proxy the clock and the replica state of a server.
type PingReply struct {
	Clock protocol.Instant
	// IsVoter says that the server is a voter in all its partitions.
	IsVoter bool
}

// AppendPing appends a ping, which has no fields.
func AppendPing(buffer []byte) []byte { return append(buffer, byte(MessagePing)) }

// AppendPingReply appends reply.
func AppendPingReply(buffer []byte, reply PingReply) []byte {
	return codec.AppendBool(AppendInstant(append(buffer, byte(MessagePingReply)), reply.Clock), reply.IsVoter)
}

// DecodePingReply reverses AppendPingReply.
func DecodePingReply(payload []byte) (PingReply, error) {
	r := NewMessageReader(payload, MessagePingReply)
	reply := PingReply{Clock: r.ReadInstant(), IsVoter: r.ReadBool()}
	return reply, r.Finish()
}
