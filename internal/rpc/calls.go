package rpc

import (
	"time"
	"unsafe"

	"ecstore/internal/base/prefetch"
)

// Below its reply delay, a call id has a generation and a slot index of fieldBits each.
const (
	fieldBits = replyDelayShift / 2
	fieldMask = 1<<fieldBits - 1
	// maxCallCount keeps half of the slots of the largest table free.
	maxCallCount = fieldMask / 2
	// slotPrefetchCount covers a single call and the next few.
	slotPrefetchCount = 4
)

// pendingCall is a call that awaits its outcome.
type pendingCall struct {
	// receiver is nil in a free slot.
	receiver Receiver
	channel  *clientChannel
	token    uint32
	// generation distinguishes the successive calls that use one slot. It is
	// never 0, because call id 0 marks a notification.
	generation uint32
	// startTick is the connection's watchdog tick count when the call was accepted.
	startTick int
	// earliestStart is a ReadClock value from before that.
	earliestStart time.Duration
}

// callTable maps call ids to pending calls. An id is a slot's generation and
// index, so a late or duplicate reply never reaches another call.
type callTable struct {
	slots []pendingCall
	// nextIndex is where the search for a free slot starts. Consecutive calls thus use adjacent memory.
	nextIndex, callCount uint32
}

func (t *callTable) countCalls() int { return int(t.callCount) }

// addCall returns the slot of a new call, whose other fields the caller sets.
func (t *callTable) addCall(receiver Receiver) (_ *pendingCall, callID uint64) {
	index := t.nextIndex
	for int(index) == len(t.slots) || t.slots[index].receiver != nil {
		switch {
		case int(index) < len(t.slots):
			index++
		case 2*t.countCalls() < len(t.slots):
			index = 0
		default:
			t.slots = append(t.slots, pendingCall{})
		}
	}
	slot := &t.slots[index]
	t.nextIndex, t.callCount = index+1, t.callCount+1
	slot.receiver, slot.generation = receiver, max(1, (slot.generation+1)&fieldMask)
	return slot, uint64(slot.generation)<<fieldBits | uint64(index)
}

// prefetchFreeSlots starts to load the slots that the next count calls will probably get.
func (t *callTable) prefetchFreeSlots(count int) {
	slots := t.slots[t.nextIndex:]
	prefetch.OwnRange(uintptr(unsafe.Pointer(unsafe.SliceData(slots))), uintptr(min(count, len(slots)))*unsafe.Sizeof(pendingCall{}))
}

// locateSlot returns the address of the slot of callID, for a prefetch. It is arbitrary for an invalid callID.
func (t *callTable) locateSlot(callID uint64) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(t.slots))) + uintptr(callID&fieldMask)*unsafe.Sizeof(pendingCall{})
}

// findCall returns the pending call with callID, or nil.
func (t *callTable) findCall(callID uint64) *pendingCall {
	index := int(callID & fieldMask)
	if index >= len(t.slots) || t.slots[index].receiver == nil || t.slots[index].generation != uint32(callID>>fieldBits)&fieldMask {
		return nil
	}
	return &t.slots[index]
}

// takeCall removes and returns the call with callID. The result has no receiver unless it was pending.
func (t *callTable) takeCall(callID uint64) pendingCall {
	if t.findCall(callID) == nil {
		return pendingCall{}
	}
	return t.releaseSlot(uint32(callID & fieldMask))
}

// takeCalls removes and returns the calls that match.
func (t *callTable) takeCalls(matches func(*pendingCall) bool) (calls []pendingCall) {
	for index := range t.slots {
		if slot := &t.slots[index]; slot.receiver != nil && matches(slot) {
			calls = append(calls, t.releaseSlot(uint32(index)))
		}
	}
	return calls
}

func (t *callTable) releaseSlot(index uint32) pendingCall {
	call := t.slots[index]
	t.removeCall(&t.slots[index])
	return call
}

// removeCall frees the slot call.
func (t *callTable) removeCall(call *pendingCall) {
	call.receiver = nil
	t.callCount--
	call.channel.callCount--
}

func failCalls(calls []pendingCall, err error) {
	for _, call := range calls {
		call.receiver.Receive(call.token, nil, err)
	}
}
