// Package proxy implements object.Store on a cluster. It holds no state that correctness depends
// on, so a cluster can have any number of proxies.
package proxy

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ecstore/internal/base/admission"
	"ecstore/internal/coordinator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/proxy/listing"
	"ecstore/internal/proxy/transfer"
)

// Buffer memory has three budgets, so that a tile never waits behind large transfers, nor a read behind writes.
const (
	// streamMemory bounds the uploads and downloads of objects above one stripe.
	streamMemory = 192 << 20
	// inlineUploadMemory bounds the other uploads. Responses share its limit on pinned memory.
	inlineUploadMemory = 128 << 20
	// historyMemory bounds the copies between the heads and the entries of versioned keys, once for reading and once for writing.
	historyMemory = 32 << 20
	// assemblyMemory bounds the reads of objects up to one stripe.
	assemblyMemory = 192 << 20
)

// errUnresponsive keeps half of each budget for the partitions that answer. An operation on another one holds
// its memory for a whole deadline.
var errUnresponsive = fmt.Errorf("%w: buffer memory is scarce, and more than %d servers of the key are silent", object.ErrOverloaded, protocol.MaxUnavailableSlots)

// Config configures a Proxy.
type Config struct {
	Cluster *coordinator.Cluster
	// CacheBytes bounds the cache of verified objects. 0 turns it off.
	CacheBytes int64
	// SpoolDirectory has the meaning that it has in transfer.NewBudget.
	SpoolDirectory string
	// Now is the wall clock. It checks the servers' clocks, and dates the changes only while it agrees with them.
	Now func() time.Time
	// MayHaveUnreservedChanges, if not nil, returns change.Origin.MayMeetUnreserved.
	MayHaveUnreservedChanges func() bool
	Logger                   *slog.Logger
	Registerer               prometheus.Registerer
}

// Proxy implements object.Store.
type Proxy struct {
	cluster *coordinator.Cluster
	now     func() time.Time
	logger  *slog.Logger
	cache   *cache
	stripes *transfer.StripeCache
	metrics *metrics
	lister  *listing.Lister
	// mayHaveUnreservedChanges may be nil.
	mayHaveUnreservedChanges func() bool
	// startTime is the origin of the monotonic clock that clockAgreement compares with now.
	startTime      time.Time
	clockAgreement change.ClockAgreement

	streamBudget, inlineBudget *transfer.Budget
	// historyBudget is for the writes of the copies within a history, and historyReadBudget for their downloads.
	historyBudget, historyReadBudget *transfer.Budget
	assemblyBudget                   *transfer.AssemblyBudget
	limiter                          *admission.Limiter
	fetches                          *fetchLimiter
	readSharer                       readSharer
	putSharer, tagSharer             sharer
	// overwriteSharer has the PUTs whose only condition is that the key exists.
	overwriteSharer sharer
	// intervalSharer and versionTagSharer have the PUTs and tag updates of versioned keys.
	intervalSharer, versionTagSharer sharer
	conditionalQueue                 keyQueue
	spareVotes                       spareVotePolicy
	copies, rangeCopies              copyPolicy
	lanes                            lanePolicy
}

var _ object.Store = (*Proxy)(nil)

// New returns a Proxy.
func New(config Config) *Proxy {
	p := &Proxy{
		cluster: config.Cluster, now: config.Now, logger: config.Logger, mayHaveUnreservedChanges: config.MayHaveUnreservedChanges,
		cache:   newCache(config.CacheBytes, config.Cluster.GetTiming().GetCacheExpiry()),
		metrics: newMetrics(config.Registerer), startTime: time.Now(),
	}
	p.streamBudget, p.inlineBudget = transfer.NewBudget(streamMemory, config.SpoolDirectory), transfer.NewBudget(inlineUploadMemory, config.SpoolDirectory)
	p.historyBudget, p.historyReadBudget = transfer.NewBudget(historyMemory, config.SpoolDirectory), transfer.NewBudget(historyMemory, config.SpoolDirectory)
	if config.CacheBytes > 0 {
		p.stripes = transfer.NewStripeCache(p.cache)
	}
	p.assemblyBudget = transfer.NewAssemblyBudget(assemblyMemory, config.SpoolDirectory)
	p.limiter = admission.NewLimiter(p.cluster.ReportOverload)
	p.fetches = newFetchLimiter(p.cluster.GetTiming().Deadline)
	registerLimiterMetrics(config.Registerer, p.limiter)
	if config.Registerer != nil {
		config.Registerer.MustRegister(p.cluster)
	}
	p.metrics.cacheLimit.Set(float64(config.CacheBytes))
	// Conditional changes of a key run one after another, so without sharing they would wait for distant clients even longer.
	p.overwriteSharer.maxProbeDelay, p.intervalSharer.maxProbeDelay = maxDistantProbeDelay, maxDistantProbeDelay
	p.lister = listing.NewLister(config.Cluster, p.Get)
	return p
}

// AdjustCache lets the cache yield its memory to connections and transfers. It is the observer for heap.WatchHeadroom.
func (p *Proxy) AdjustCache(headroom int64) {
	p.metrics.cacheLimit.Set(float64(p.cache.adjustLimit(headroom)))
}

func generateVersionID() (id protocol.VersionID) {
	rand.Read(id[:])
	return id
}

func buildInfo(state *protocol.State) object.Info {
	return object.Info{
		Version: state.ID.Version.ID, Size: state.Marker.Size, Checksum: state.Marker.Checksum, Attributes: state.Marker.Attributes,
		Headers: state.Values[protocol.RegisterHeaders], Tags: state.Values[protocol.RegisterTags], StoredTime: state.ID.GetStoredTime(),
		TagTimestamp: state.ID.Metadata[protocol.RegisterTags], AgeOrigin: state.ID.GetAgeOrigin(),
	}
}

// classifyError converts the failures of package protocol to those of package object. Any other
// error comes from the caller, and passes through.
func classifyError(err error) error {
	_, isRefusal := errors.AsType[protocol.Refusal](err)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, protocol.ErrNotFound):
		return object.ErrNotFound
	case isRefusal && !errors.Is(err, object.ErrNoSpace) && !errors.Is(err, object.ErrUnavailable):
		return fmt.Errorf("%w: %w", object.ErrUnavailable, err)
	}
	return err
}
