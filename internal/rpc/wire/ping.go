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
	// IsRebuilding says that the server is refilling its disk, and that reads should avoid it. It needs format 3.
	IsRebuilding bool
}

// pingReplyIsRebuilding is the optional field of a ping reply. It has no value.
const pingReplyIsRebuilding fieldTag = 1

// AppendPing appends a ping, which has no fields.
func AppendPing(buffer []byte) []byte { return append(buffer, byte(MessagePing)) }

// AppendPingReply appends reply.
func AppendPingReply(buffer []byte, reply PingReply) []byte {
	buffer = codec.AppendBool(AppendInstant(append(buffer, byte(MessagePingReply)), reply.Clock), reply.IsVoter)
	return appendFlagField(buffer, pingReplyIsRebuilding, reply.IsRebuilding)
}

// DecodePingReply reverses AppendPingReply.
func DecodePingReply(payload []byte) (PingReply, error) {
	r := NewMessageReader(payload, MessagePingReply)
	reply := PingReply{Clock: r.ReadInstant(), IsVoter: r.ReadBool(), IsRebuilding: r.takeField(pingReplyIsRebuilding)}
	return reply, r.Finish()
}
