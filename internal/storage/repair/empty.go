package repair

import (
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// needsEmptyFragment reports whether the fragment has to come from the marker alone, which is possible for an object of 0 bytes,
// such as a delete marker. A verification has to find the stored fragments, and so has a rebuild that only assumes its sources.
func (r *rebuilder) needsEmptyFragment() bool {
	return r.State.Marker.Size == 0 && !r.VerifyOnly && !r.AssumesSources && quorum.FindIndexes(r.Sources).Count() < protocol.DataFragmentCount
}

// storeEmptyFragments ends each of rebuilders that needsEmptyFragment.
func storeEmptyFragments(rebuilders []*rebuilder) {
	var landings []landing
	for _, r := range rebuilders {
		if !r.needsEmptyFragment() {
			continue
		}
		if r.Err = r.startRebuild(); r.hasEnded() {
			continue
		}
		var piece protocol.Upload
		for stripe := range r.layout.Stripes() {
			piece.Data = stripe.AppendChunk(piece.Data, r.Index, nil)
		}
		landings = append(landings, r.submitPiece(&piece))
	}
	for _, l := range landings {
		l.waitForStore()
	}
}
