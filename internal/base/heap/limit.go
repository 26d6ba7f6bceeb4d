package heap

import (
	"runtime/debug"
	"sync"
)

// limitStep makes changes of the runtime's limit rare, because each stops the world.
const limitStep = 8 << 20

var budget struct {
	mutex sync.Mutex
	// limit is 0 until SetLimit. applied is the limit of the runtime.
	limit, chargedBytes, applied int64
}

// SetLimit replaces the limit of Configure.
func SetLimit(limit int64) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.limit = limit
	applyLimit()
}

// HasLimit reports whether SetLimit has been called.
func HasLimit() bool {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return budget.limit != 0
}

// Charge counts byteCount bytes outside the Go heap against the limit, up to half of it. A negative count returns
// them, or exempts bytes in the heap.
func Charge(byteCount int64) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.chargedBytes += byteCount
	applyLimit()
}

func applyLimit() {
	if limit := max(budget.limit-budget.chargedBytes/limitStep*limitStep, budget.limit/2); budget.limit != 0 && limit != budget.applied {
		budget.applied = limit
		debug.SetMemoryLimit(limit)
	}
}
