package proxy

import (
	"math/rand/v2"

	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// buildMarker returns the marker of request, with the fields that determine its erasure.Layout.
func (p *Proxy) buildMarker(request *object.PutRequest) *protocol.Marker {
	part := request.Part
	if part.Number == 0 {
		// A single stripe has the same order of bytes in both layouts.
		part.UploadSeed, part.HasBlocks = rand.Uint64(), request.Size > erasure.MaxStripeLength && p.usesFormat4()
	}
	marker, number := &protocol.Marker{Size: request.Size, Seed: part.UploadSeed}, uint32(part.Number)
	if part.HasBlocks {
		number |= protocol.BlockLayoutFlag
	}
	if number != 0 {
		marker.Parts = []protocol.PartRun{{FirstNumber: number, Count: 1, Size: request.Size}}
	}
	return marker
}

// generateWriteVersionID gives all parts of an upload the same first byte. That selects the hosts of handoffs, which can link
// only a fragment that they have of every part.
func generateWriteVersionID(request *object.PutRequest) protocol.VersionID {
	id := generateVersionID()
	if request.Part.Number > 0 {
		id[0] = byte(request.Part.UploadSeed)
	}
	return id
}
