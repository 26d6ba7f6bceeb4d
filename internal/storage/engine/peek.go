package engine

import "ecstore/internal/protocol"

// PeekKey returns a key at or below the result of Next, without reading a state, or false at the end.
func (i *KeyIterator) PeekKey() (string, bool) {
	i.slice.advance(1)
	key, isFound := i.findLeastKey()
	return key, isFound && i.err == nil
}

// ViewKey is ReadItem without an allocation. The state is valid only during visit.
func (i *KeyIterator) ViewKey(key string, visit func(protocol.PartitionID, *protocol.KeyState)) {
	const stepsPerRead = 2
	i.slice.advance(stepsPerRead)
	if i.err != nil {
		return
	}
	resolved := i.store.ResolveKey(key)
	summary, err := i.store.viewState(&resolved, &i.view, ViewMayBlock)
	i.err = err
	if err == nil && i.isVisible(summary) {
		visit(summary.Partition, &i.view.State)
	}
}
