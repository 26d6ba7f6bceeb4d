package rpc

// pendingCall is a call that awaits its outcome.
type pendingCall struct {
	// receiver is nil in a free slot.
	receiver Receiver
	token    uint32
	// generation distinguishes the successive calls that use one slot. It is
	// never 0, because call id 0 marks a notification.
	generation uint32
	// startTick is the connection's watchdog tick count when the call was accepted.
	startTick int
}

// callTable maps call ids to pending calls. An id is a slot's generation and
// index, so a late or duplicate reply never reaches another call.
type callTable struct {
	slots       []pendingCall
	freeIndexes []uint32
}

func (t *callTable) countCalls() int { return len(t.slots) - len(t.freeIndexes) }

func (t *callTable) addCall(receiver Receiver, token uint32, tick int) (callID uint64) {
	index := uint32(len(t.slots))
	if last := len(t.freeIndexes) - 1; last >= 0 {
		index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	} else {
		t.slots = append(t.slots, pendingCall{})
	}
	slot := &t.slots[index]
	*slot = pendingCall{receiver, token, max(1, slot.generation+1), tick}
	return uint64(slot.generation)<<32 | uint64(index)
}

// takeCall removes and returns the call with callID, if it is pending.
func (t *callTable) takeCall(callID uint64) (call pendingCall, ok bool) {
	index := uint32(callID)
	if int(index) >= len(t.slots) || t.slots[index].receiver == nil || t.slots[index].generation != uint32(callID>>32) {
		return pendingCall{}, false
	}
	return t.releaseSlot(index), true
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
	t.slots[index].receiver = nil
	t.freeIndexes = append(t.freeIndexes, index)
	return call
}

func failCalls(calls []pendingCall, err error) {
	for _, call := range calls {
		call.receiver.Receive(call.token, nil, err)
	}
}
