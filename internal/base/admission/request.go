// Package admission decides which request uses a scarce resource next, and which is refused. Every queue of
// the data path follows the same rules:
//
//   - A request whose deadline has passed is dropped before it starts.
//   - Priorities get weighted shares, and the tenants of one priority equal shares.
//   - A burst waits. Only a flow, the requests of one tenant at one priority, that has a standing queue is shed,
//     and only if that queue is long or keeps growing.
//
// Queue has the rules, without locks or clocks. Semaphore applies them to goroutines that wait.
// journal/admission.md has the measurements. Limiter keeps queues from forming where this process cannot order them.
package admission

import (
	"errors"
	"hash/maphash"
	"time"
)

// Priority is the class of a request. A lower value gets a larger share, and no value starves.
type Priority uint8

const (
	// PriorityInteractive is for the reads that a viewer waits for.
	PriorityInteractive Priority = iota
	// PriorityWrite is for changes of small objects and of metadata.
	PriorityWrite
	// PriorityBulk is for large transfers.
	PriorityBulk
	// PriorityListing is for listings.
	PriorityListing
	// PriorityBackground is for maintenance, and for requests that are known to wait for lagging servers.
	PriorityBackground
	// PriorityCount is the number of priorities.
	PriorityCount = iota
)

// priorityWeights is the ratio in which priorities with waiting requests are served, by cost.
var priorityWeights = [PriorityCount]float64{16, 8, 2, 1.5, 1}

// Tenant identifies who is charged for a request, normally a bucket.
type Tenant uint64

var tenantSeed = maphash.MakeSeed()

// HashTenant returns the Tenant for id. It is valid only within this process.
func HashTenant(id string) Tenant { return Tenant(maphash.String(tenantSeed, id)) }

// Request describes one unit of work. The zero Request is interactive, has no deadline and costs 1.
type Request struct {
	// Deadline, if not zero, is when the result becomes useless.
	Deadline time.Time
	Tenant   Tenant
	// Cost is in the unit of the resource, such as operations or bytes. Less than 1 counts as 1.
	Cost     int64
	Priority Priority
	// HasStarted marks the continuation of admitted work. It waits in a flow of its own, which is never shed.
	HasStarted bool
}

func (r *Request) getCost() int64 { return max(r.Cost, 1) }

func (r *Request) isExpired(now time.Time) bool {
	return !r.Deadline.IsZero() && !now.Before(r.Deadline)
}

// The reasons for which a request is refused or dropped.
var (
	ErrExpired = errors.New("the deadline passed before the request started")
	ErrShed    = errors.New("the queueing delay has stayed above its target")
	ErrFull    = errors.New("the queue is full")
)

// Policy says when a queue sheds.
type Policy struct {
	// A flow has a standing queue once its oldest request has been older than Target throughout Interval.
	// While it is shed, new requests are refused if the oldest is older than Target, and a request is dropped after
	// four times Target. The queue counts as standing until an Interval has passed without either.
	Target, Interval time.Duration
	// Memory, if not 0, replaces that last Interval, and also applies to the tenant's flows of lower priority. It must exceed
	// Interval. A backlog that moves between flows or processes otherwise waits for a whole Interval at each of them.
	Memory time.Duration
	// From MinLength waiting requests in all flows, the standing queues of at least mean length are shed. Any other is shed
	// only if it has grown throughout an Interval. Clients that each wait for their reply keep a queue of constant length.
	MinLength int
	// MaxLength, if not 0, bounds the waiting requests. The longest flow loses its oldest to a shorter flow.
	MaxLength int
}
