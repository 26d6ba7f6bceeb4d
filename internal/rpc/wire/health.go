package wire

import (
	"errors"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// The messages of the control plane and of operators. Package control/health encodes MessageHealthReply.
const (
	// MessageHealth has no fields.
	MessageHealth = FirstRepairMessage + 32 + iota
	MessageHealthReply
	MessageAcceptLoss
	MessageAcceptLossReply
	// Package control/usage encodes these two.
	MessageUsage
	MessageUsageReply
)

// AppendAcceptLoss appends the order to count as a server that kept its disk, in one epoch of partition.
func AppendAcceptLoss(buffer []byte, partition protocol.PartitionID, epoch protocol.Epoch) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(append(buffer, byte(MessageAcceptLoss)), uint64(partition)), uint64(epoch))
}

// DecodeAcceptLoss reverses AppendAcceptLoss.
func DecodeAcceptLoss(payload []byte) (protocol.PartitionID, protocol.Epoch, error) {
	r := NewMessageReader(payload, MessageAcceptLoss)
	return protocol.PartitionID(r.ReadUvarint32()), protocol.Epoch(r.ReadUvarint32()), r.Finish()
}

// AppendAcceptLossReply appends the text of failure, which may be nil.
func AppendAcceptLossReply(buffer []byte, failure error) []byte {
	var text string
	if failure != nil {
		text = failure.Error()
	}
	return codec.AppendString(append(buffer, byte(MessageAcceptLossReply)), text)
}

// DecodeAcceptLossReply returns the server's failure, or an error of decoding.
func DecodeAcceptLossReply(payload []byte) error {
	r := NewMessageReader(payload, MessageAcceptLossReply)
	if text := r.ReadString(MaxValueLength); text != "" {
		return errors.New(text)
	}
	return r.Finish()
}
