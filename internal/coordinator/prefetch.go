package coordinator

import (
	"unsafe"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/prefetch"
	"ecstore/internal/protocol"
)

// Each event of a Run is likely to find its memory in the cache of another processor. Prefetching overlaps those misses.

// changePrefetchSize covers the part of a change that each of its rounds uses, with which those Operations begin.
const changePrefetchSize = 2560

// LocateReceive implements rpc.BatchReceiver. It computes addresses, because the nil check of a field's would load the Run.
func (r *Run) LocateReceive(token uint32) (first, second, third uintptr) {
	address, slot := uintptr(unsafe.Pointer(r)), uintptr(callToken(token).getSlot()%protocol.SlotCount)
	held := address + unsafe.Offsetof(r.heldReplies) + slot*unsafe.Sizeof(heldReply{})
	return address, held, held + prefetch.LineBytes
}

// prefetchEvent precedes an event that may call the Operation. It requires an Operation, because Prepare writes without the mutex.
func (r *Run) prefetchEvent() {
	prefetch.OwnRange(uintptr(unsafe.Pointer(r)), unsafe.Offsetof(r.heldReplies))
	prefetch.LoadValue((*[protocol.SlotCount]*Node)(r.Nodes[:]))
	size := uintptr(2 * prefetch.LineBytes)
	if r.priority == admission.PriorityWrite {
		size = changePrefetchSize
	}
	prefetch.OwnInterface(r.operation, size)
}
