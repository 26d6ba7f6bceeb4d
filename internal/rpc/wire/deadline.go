package wire

import (
	"math/bits"

	"ecstore/internal/protocol"
)

// LocateDeadline returns the offset of the deadline in the length bytes that AppendRequest adds for request, or 0 if those have
// none. The requests of a fan-out can then share one encoding. isKnown is false for the kinds of request that gain too little.
func LocateDeadline(request *protocol.Request, length int) (offset int, isKnown bool) {
	const instantLength, writerLength = 16, 8
	switch isRead := request.Kind == protocol.RequestRead; {
	case isRead && !request.NeedsDeadline():
		return 0, true
	case request.Registrant.Node != 0:
		return 0, false
	case isRead:
		return length - writerLength - instantLength, true
	case (request.Kind == protocol.RequestCommit || request.Kind == protocol.RequestConfirm) && request.ProposedNanos == 0:
		keyLength := uint64(len(request.Key))
		return 2 + measureUvarint(uint64(request.Partition)) + measureUvarint(uint64(request.Epoch)) + measureUvarint(keyLength) + int(keyLength), true
	}
	return 0, false
}

func measureUvarint(value uint64) (length int) { return (bits.Len64(value|1) + 6) / 7 }
