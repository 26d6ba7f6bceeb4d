package read

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// copyRecord is what a Read knows about the whole copy.
type copyRecord struct {
	slot protocol.Slot
	// isExpected is Options.ExpectsCopy until a reply contradicts it.
	isExpected bool
	// wasReceived says that a reply had a copy, and lacking is the version of a reply with LacksCopy.
	wasReceived bool
	lacking     protocol.VersionID
}

// HasReceivedCopy reports whether a reply had a whole copy of any version.
func (r *Read) HasReceivedCopy() bool { return r.wholeCopy.wasReceived }

// BuildCopyLand returns a one-way request that restores the copy of the result of a successful Read, or nil.
// The caller adds the bytes and sends it to the slot Fragment.Index. It has the effect of a duplicate of
// the writer's land, and counts as a request of the Read.
func (r *Read) BuildCopyLand() *protocol.Request {
	version := r.result.ID.Version.ID
	if !r.result.IsLive() || r.wholeCopy.lacking != version || r.sources.getBudget() == 0 || mutation.IsDisabled("a read restores a whole copy") {
		return nil
	}
	r.sources.requestCount++
	return &protocol.Request{
		Kind: protocol.RequestLand, Partition: r.Partition, Epoch: r.Assignment.Epoch, Key: r.Key,
		Fragment: protocol.Upload{Version: version, Index: r.wholeCopy.slot, HasCopy: true},
	}
}

// offerCopy reports whether fragments are the whole copy of state from the copy slot, and the CopySink has accepted it.
func (r *Read) offerCopy(source protocol.Slot, state *protocol.State, fragments []protocol.FragmentData) bool {
	if r.options.CopySink == nil || source != r.wholeCopy.slot || len(fragments) != protocol.DataFragmentCount || !state.Marker.AllowsCopy() {
		return false
	}
	for index := range fragments {
		if fragments[index].Index != protocol.Slot(index) {
			return false
		}
	}
	return r.options.CopySink.AcceptCopy(source, state, fragments)
}

// recordCopy follows receiveFragments for a reply of the copy slot.
func (r *Read) recordCopy(c *candidate, reply *protocol.Reply) {
	w := &r.wholeCopy
	w.wasReceived = w.wasReceived || len(reply.Fragments) >= protocol.DataFragmentCount
	w.isExpected = w.isExpected && c.received.Count() >= protocol.DataFragmentCount
	if reply.LacksCopy {
		w.lacking = reply.FragmentVersion
	}
}

// reliesOnCopy reports whether only the copy slot is asked for bytes. That ends at the first hedge.
func (r *Read) reliesOnCopy() bool {
	s := &r.sources
	prompt := (s.byState[sourceUnasked] | s.byState[sourcePending] | s.byState[sourceReady]) &^ r.Slow
	if mutation.IsDisabled("a read does not wait for a lagging copy slot") {
		return r.wholeCopy.isExpected
	}
	return r.wholeCopy.isExpected && !r.hasHedged && (prompt &^ r.Assignment.Joining).Contains(r.wholeCopy.slot) && !r.isBudgetTight()
}

// planCopyFetch returns the one request that can complete a committed target, or none if that is outstanding.
func (r *Read) planCopyFetch(targets []target) (_ requestBatch, isPlanned bool) {
	s, slot := &r.sources, r.wholeCopy.slot
	switch {
	case len(targets) == 0 || !targets[0].isCommitted || targets[0].delivered.Contains(slot) || !r.reliesOnCopy():
		return requestBatch{}, false
	case s.getOutstanding().Contains(slot):
		return requestBatch{}, true
	}
	return r.buildBatch(&targets[0], 1<<slot), s.getSpareBudget() > 0 && targets[0].requested == 0
}
