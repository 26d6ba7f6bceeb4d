package proxy

import (
	"sync/atomic"
	"time"

	"ecstore/internal/base/admission"
)

// A flood begins once the samples with floodRefusalCount refusals of a bucket outnumber those without by floodSampleCount. So the
// limit on floods never causes the first refusal, and does not apply to a bucket whose queue was cut once. It may cause later refusals, so the
// flood ends after floodMemory in which fewer than floodRefusalCount have had to be paced at a time. journal/admission.md has the alternatives.
const (
	floodRefusalCount = 32
	floodSampleCount  = 8
	floodMemory       = 2 * time.Second
	floodTableSize    = 4096
)

// floodTable is a hash table of the buckets that flood. Buckets that collide count as one.
type floodTable [floodTableSize]floodEntry

type floodEntry struct {
	newRefusalCount, pendingRefusalCount atomic.Int32
	// remainingSampleCount is positive while the bucket floods.
	remainingSampleCount atomic.Int32
	// refusedSampleCount is at most floodSampleCount. Only detectFloods uses it.
	refusedSampleCount int32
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
		if refusalCount == 0 && remainingCount == 0 && entry.refusedSampleCount == 0 {
			continue
		}
		if entry.newRefusalCount.Store(0); refusalCount >= floodRefusalCount {
			entry.refusedSampleCount = min(entry.refusedSampleCount+1, floodSampleCount)
		} else {
			entry.refusedSampleCount = max(entry.refusedSampleCount-1, 0)
		}
		isFlooding := entry.refusedSampleCount == floodSampleCount
		if remainingCount > 0 {
			isFlooding = entry.pendingRefusalCount.Load() >= floodRefusalCount
		}
		if remainingCount--; isFlooding {
			remainingCount = int32(floodMemory / adjustmentInterval)
		}
		entry.remainingSampleCount.Store(max(remainingCount, 0))
		hasFlood = hasFlood || remainingCount > 0
	}
	return hasFlood
}
