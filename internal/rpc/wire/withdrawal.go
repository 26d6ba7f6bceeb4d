package wire

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// MessageWithdrawVotes needs version 4. Its reply is a MessageAcceptLossReply. The value is part of the format.
const MessageWithdrawVotes = FirstRepairMessage + 56

// AppendWithdrawVotes appends the order to count for nothing in partition, up to and including epoch.
func AppendWithdrawVotes(buffer []byte, partition protocol.PartitionID, epoch protocol.Epoch) []byte {
	return appendPartitionEpoch(buffer, MessageWithdrawVotes, partition, epoch)
}

// DecodeWithdrawVotes reverses AppendWithdrawVotes.
func DecodeWithdrawVotes(payload []byte) (protocol.PartitionID, protocol.Epoch, error) {
	return decodePartitionEpoch(payload, MessageWithdrawVotes)
}

func appendPartitionEpoch(buffer []byte, messageType MessageType, partition protocol.PartitionID, epoch protocol.Epoch) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(append(buffer, byte(messageType)), uint64(partition)), uint64(epoch))
}

func decodePartitionEpoch(payload []byte, messageType MessageType) (protocol.PartitionID, protocol.Epoch, error) {
	r := NewMessageReader(payload, messageType)
	return protocol.PartitionID(r.ReadUvarint32()), protocol.Epoch(r.ReadUvarint32()), r.Finish()
}
