// Package percpu has counters that each processor of the Go scheduler updates in cache lines of its own. A shared line would move
// between cores at each update, which takes longer than 1,000 instructions. journal/proxy-instructions.md has the gain.
package percpu

import (
	"sync/atomic"
	_ "unsafe" // For go:linkname.

	"ecstore/internal/base/prefetch"
)

// StripeCount bounds GetStripe. Any further processors share the stripes.
const StripeCount = 16

// The runtime promises to keep these two functions for other modules (go.dev/issue/67401).

//go:linkname pinProcessor runtime.procPin
func pinProcessor() int

//go:linkname unpinProcessor runtime.procUnpin
func unpinProcessor()

// GetStripe returns the stripe of the calling processor. The goroutine may move at once, so updates must still be atomic.
func GetStripe() int {
	processorIndex := pinProcessor()
	unpinProcessor()
	return processorIndex & (StripeCount - 1)
}

// Counter is a sum of increments. The zero Counter is ready for use.
type Counter struct {
	stripes [StripeCount]struct {
		_     [prefetch.LineBytes - 8]byte
		count atomic.Uint64
	}
}

// Increment adds 1.
func (c *Counter) Increment() { c.stripes[GetStripe()].count.Add(1) }

// GetSum has the signature that prometheus.NewCounterFunc needs.
func (c *Counter) GetSum() (sum float64) {
	for index := range c.stripes {
		sum += float64(c.stripes[index].count.Load())
	}
	return sum
}
