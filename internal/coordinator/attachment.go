package coordinator

import (
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// PieceAttacher is an Attacher whose bytes the transport can send without a copy.
type PieceAttacher interface {
	// AttachPiece follows Attach. It returns the message that is prefix followed by land, or nil.
	AttachPiece(prefix []byte, land *protocol.Request) *rpc.Attachment
}

// chooseEncoder returns the encoder for the request of the current event, which has about size bytes.
func (r *Run) chooseEncoder(size int) rpc.Encoder {
	e := r.event
	if size < rpc.MinAttachmentSize || e.request.Kind != protocol.RequestLand {
		return e
	}
	if attacher, hasPieces := r.Attacher.(PieceAttacher); hasPieces {
		if attachment := attacher.AttachPiece(wire.AppendScheduling(nil, e.scheduling), e.request); attachment != nil {
			return attachment
		}
	}
	return e
}
