package rpc

// pendingCall is a call that awaits its outcome.
type pendingCall struct {
	// receiver is nil in a free slot.
	receiver Receiver
	// token of a free slot is the index of the next free one.
	token uint32
	// generation distinguishes the successive calls that use one slot. It is
	// never 0, because call id 0 marks a notification.
	generation uint32
	// startTick is the connection's watchdog tick count when the call was accepted.
	startTick int
}

// callTable maps call ids to pending calls. An id is a slot's generation and
// index, so a late or duplicate reply never reaches another call.
type callTable struct {
	slots []pendingCall
	// freeIndex starts the list of free slots, which ends with len(slots).
	freeIndex, callCount uint32
}

func (t *callTable) countCalls() int { return int(t.callCount) }

// getSlot returns nil for an index beyond the table.
func (t *callTable) getSlot(index uint32) *pendingCall {
	if int(index) >= len(t.slots) {
		return nil
	}
	return &t.slots[index]
}

func (t *callTable) addCall(receiver Receiver, token uint32, tick int) (callID uint64) {
	index := t.freeIndex
	if int(index) == len(t.slots) {
		t.slots = append(t.slots, pendingCall{token: index + 1})
	}
	slot := &t.slots[index]
	t.freeIndex, t.callCount = slot.token, t.callCount+1
	*slot = pendingCall{receiver, token, max(1, slot.generation+1), tick}
	return uint64(slot.generation)<<32 | uint64(index)
}

// takeCall removes and returns the call with callID. The result has no receiver unless it was pending.
func (t *callTable) takeCall(callID uint64) pendingCall {
	if slot := t.getSlot(uint32(callID)); slot == nil || slot.receiver == nil || slot.generation != uint32(callID>>32) {
		return pendingCall{}
	}
	return t.releaseSlot(uint32(callID))
}

// takeCallsBefore removes and returns the calls whose startTick is below tick.
func (t *callTable) takeCallsBefore(tick int) (calls []pendingCall) {
	for index, slot := range t.slots {
		if slot.receiver != nil && slot.startTick < tick {
			calls = append(calls, t.releaseSlot(uint32(index)))
		}
	}
	return calls
}

func (t *callTable) releaseSlot(index uint32) pendingCall {
	call := t.slots[index]
	t.slots[index].receiver, t.slots[index].token = nil, t.freeIndex
	t.freeIndex, t.callCount = index, t.callCount-1
	return call
}

func failCalls(calls []pendingCall, err error) {
	for _, call := range calls {
		call.receiver.Receive(call.token, nil, err)
	}
}
