package engine

import (
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// PeekKey returns a key at or below the result of Next, without reading a state, or false at the end.
func (i *KeyIterator) PeekKey() (string, bool) {
	i.slice.advance(1)
	key, isFound := i.findLeastKey()
	return key, isFound && i.err == nil
}

// ViewKey is ReadItem without an allocation. visit has the restrictions of Store.TryView.
func (i *KeyIterator) ViewKey(key string, visit func(protocol.PartitionID, *protocol.KeyState)) {
	const stepsPerRead = 2
	i.slice.advance(stepsPerRead)
	if i.err != nil {
		return
	}
	visitIfVisible := func(summary statelog.Summary, state *protocol.KeyState) {
		if i.isVisible(summary) {
			visit(summary.Partition, state)
		}
	}
	shard, hash := i.store.findShard(key)
	var stored statelog.StoredState
	isRead := false
	shard.mutex.Lock()
	if shard.table.find(hash, key) == nil {
		stored, isRead = i.store.tryReadState(shard, hash, key, &i.view)
	}
	shard.mutex.Unlock()
	if isRead {
		visitIfVisible(stored.Summary, &i.view.State)
	} else {
		i.err = i.store.loadEntry(key, false, func(e *entry) { visitIfVisible(e.summary, &e.state) })
	}
}
