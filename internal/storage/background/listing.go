package background

import (
	"sync"

	"ecstore/internal/base/cpuload"
)

// Listings have permits of their own, so that neither they nor repair can starve the other.
var getListingProcessor = sync.OnceValue(func() Processor {
	scheduler := new(Scheduler)
	scheduler.hasClients.Store(true)
	return Processor{scheduler: scheduler, permits: &prioritySemaphore{free: max(cpuload.GetProcessorCount()/processorShareDivisor, 1)}}
})

// NewListingProcessor returns a Processor for the scan of a listing, which reaches all disks of a process at once.
func NewListingProcessor() *Processor { return new(getListingProcessor()) }
