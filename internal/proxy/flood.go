package proxy

import (
	"sync/atomic"
	"time"

	"ecstore/internal/base/admission"
)

// A flood begins with floodRefusalCount refusals of a bucket in one sample, so the limit on floods never causes the first
// one. It may cause later ones, so the flood ends after floodMemory in which fewer than floodRefusalCount have had to be
// paced at a time. journal/admission.md has the alternatives.
const (
	floodRefusalCount = 32
	floodMemory       = 2 * time.Second
	floodTableSize    = 4096
)

// floodTable is a hash table of the buckets that flood. Buckets that collide count as one.
type floodTable [floodTableSize]floodEntry

type floodEntry struct {
	newRefusalCount, pendingRefusalCount atomic.Int32
	// remainingSampleCount is positive while the bucket floods.
	remainingSampleCount atomic.Int32
}

func (t *floodTable) getEntry(tenant admission.Tenant) *floodEntry { return &t[tenant%floodTableSize] }

func (t *floodTable) isFlooding(tenant admission.Tenant) bool {
	return t.getEntry(tenant).remainingSampleCount.Load() > 0
}

// detectFloods runs once per adjustmentInterval, and reports whether any bucket floods.
func (t *floodTable) detectFloods() (hasFlood bool) {
	for index := range t {
		entry := &t[index]
		refusalCount, remainingCount := entry.newRefusalCount.Load(), entry.remainingSampleCount.Load()
		if refusalCount == 0 && remainingCount == 0 {
			continue
		}
		if entry.newRefusalCount.Store(0); remainingCount > 0 {
			refusalCount = entry.pendingRefusalCount.Load()
		}
		if remainingCount--; refusalCount >= floodRefusalCount {
			remainingCount = int32(floodMemory / adjustmentInterval)
		}
		entry.remainingSampleCount.Store(max(remainingCount, 0))
		hasFlood = hasFlood || remainingCount > 0
	}
	return hasFlood
}
