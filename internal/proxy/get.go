package proxy

import (
	"errors"
	"fmt"
	"sync"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/buffer"
	"ecstore/internal/coordinator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/rpc"
)

// readCall is the pooled state of one read.
type readCall struct {
	transfer.Sink
	run   coordinator.Run
	read  budgetedRead
	entry *cacheEntry
	// entryMemory may back entry, and so the marker of the result.
	entryMemory cacheEntry
	// cachedBytes or, for a large object, cachedRange may refer to the bytes of cachedVersion.
	cachedBytes   *buffer.Shared
	cachedRange   *transfer.CachedRange
	cachedVersion protocol.Version
	needsBody     func(object.Info) bool
	// isUncommitted says that the result is one that GetRequest.AcceptsUncommitted has accepted, which must not be cached.
	isUncommitted bool
	// releasePermit is nil unless the read has a permit of the fetchLimiter.
	releasePermit func()
}

// budgetedRead is a Read that makes room for another once it has to wait for lagging servers.
type budgetedRead struct {
	read.Read
	cluster *coordinator.Cluster
	sink    *transfer.Sink
}

// HandleTimer implements quorum.Operation.
func (r *budgetedRead) HandleTimer(timer quorum.Timer) {
	if r.cluster.IsLagging(r.Key) {
		r.sink.MarkOverdue()
	}
	r.Read.HandleTimer(timer)
}

var readCalls = sync.Pool{New: func() any { return new(readCall) }}

// Recycle implements coordinator.Recycler.
func (c *readCall) Recycle() { readCalls.Put(c) }

// NeedsBytes implements read.FragmentSink.
func (c *readCall) NeedsBytes(state protocol.State) bool {
	return !c.hasCachedBytes(&state) && c.isBodyRequired(&state)
}

func (c *readCall) hasCachedBytes(state *protocol.State) bool {
	return (c.cachedBytes != nil || c.cachedRange != nil) && c.cachedVersion == state.ID.Version
}

func (c *readCall) isBodyRequired(state *protocol.State) bool {
	return !state.IsHidden() && (c.needsBody == nil || c.needsBody(buildInfo(state)))
}

// readObject reads without admission or sharing. It fills in result and, unless it is nil, marker.
func (p *Proxy) readObject(request *object.GetRequest, result *object.Object, marker *protocol.Marker) error {
	call, err := p.prepareRead(request, nil)
	if err != nil {
		return err
	}
	defer call.run.Release()
	return p.finishRead(call, request, nil, call.run.Execute(&call.read), result, marker)
}

// prepareRead may wait for memory. Unless it fails, the caller must run the read of the call, and then call finishRead.
func (p *Proxy) prepareRead(request *object.GetRequest, streak *overwriteStreak) (*readCall, error) {
	call := readCalls.Get().(*readCall)
	call.Reset(p.assemblyBudget)
	call.entry, call.cachedBytes = p.cache.loadEntry(request.Key, &call.entryMemory, !request.MetadataOnly && !request.BypassesCache)
	call.needsBody = request.NeedsBody
	call.run.Attacher, call.run.Recycler = call, call
	call.read.cluster, call.read.sink = p.cluster, &call.Sink

	options := read.Options{Known: call.entry.getState(), Conditional: request.NeedsBody != nil, NeedsOnlyResult: true}
	options.ExpectsCopy = mayHaveCopy(request.Key) && p.getCopyPolicy(request).expectsCopy()
	call.isUncommitted = false
	if accepts := request.AcceptsUncommitted; accepts != nil {
		options.AcceptsUncommitted = func(state protocol.State, isVersionCommitted bool) bool {
			call.isUncommitted = accepts(buildInfo(&state), isVersionCommitted)
			return call.isUncommitted
		}
	}
	call.cachedVersion = options.Known.ID.Version
	if !request.MetadataOnly {
		if !request.BypassesCache {
			call.cachedRange = p.openCachedRange(request, &options.Known)
		}
		options.Sink, options.CopySink, options.KnownBytes = call, call, call.hasCachedBytes(&options.Known)
	}
	if options.KnownBytes {
		options.SpareVotes = p.spareVotes.chooseSpareVotes(streak)
	} else if options.Sink != nil {
		if err := p.admitFetch(call, request.Key, !options.ExpectsCopy && !options.Conditional); err != nil {
			call.releaseResources()
			call.Recycle()
			return nil, err
		}
	}
	if p.cluster.NeedsSpareVotes() {
		options.SpareVotes = max(options.SpareVotes, chooseJitterSpareVotes(options.KnownBytes))
	}
	call.run.FetchesFragments = options.Sink != nil
	call.read.Init(call.run.Prepare(p.cluster, request.Key, rpc.LaneInteractive, coordinator.PurposeRead), options)
	return call, nil
}

// finishRead follows the read of call, which has ended with err, and must be followed by the Release of its run.
// It fills in result and, unless it is nil, marker.
func (p *Proxy) finishRead(call *readCall, request *object.GetRequest, streak *overwriteStreak, err error, result *object.Object, marker *protocol.Marker) error {
	defer call.releaseResources()
	p.observeRead(call, result)

	state := call.read.Result()
	if err == nil {
		streak.observeRead(state.ID.Version != call.cachedVersion && !call.read.HasAgreement() || call.read.GetVersionCount() > 1)
		if !request.MetadataOnly && mayHaveCopy(request.Key) {
			p.getCopyPolicy(request).observeRead(call)
		}
		if !call.isUncommitted {
			p.cache.validate(request.Key, call.entry, state)
		}
		if request.NeedsStateID {
			result.StateID, result.HasLocalTags = new(state.ID), p.hasLocalTags(request.Key, &state.ID)
		}
		if !state.IsLive() {
			err = protocol.ErrNotFound
		} else if state.IsHidden() {
			err = newHiddenError(state)
		}
	}
	if err == nil {
		result.Info = buildInfo(state)
		if marker != nil {
			*marker = *state.Marker
		}
		if !request.MetadataOnly && !call.isUncommitted && call.isBodyRequired(state) {
			err = p.attachBody(request, call, result)
		}
	}
	if _, isDownload := result.Body.(*transfer.Download); !isDownload && call.HasStreams() {
		call.CloseStreams(call.getStreams())
	}
	if errors.Is(err, protocol.ErrDeadline) && p.cluster.HasFetchBacklog(request.Key) {
		p.fetches.markActive()
		err = fmt.Errorf("%w: %w", errSaturatedFetches, err)
	}
	return classifyError(err)
}

// admitFetch waits for the memory of a read without cached bytes, and before that for its permit while the fetchLimiter applies to key.
func (p *Proxy) admitFetch(call *readCall, key string, fetchesTenFragments bool) (err error) {
	if p.fetches.isActive() && p.cluster.HasFetchBacklog(key) {
		if call.releasePermit, err = p.fetches.acquirePermit(key); err != nil {
			return err
		}
	}
	if fetchesTenFragments {
		if err := p.cluster.CheckBackoff(); err != nil {
			return err
		}
	}
	if p.assemblyBudget.IsUnderPressure() && p.cluster.IsUnresponsive(key) {
		return errUnresponsive
	}
	if !p.cluster.IsLagging(key) {
		// The reads ahead of this one may show that the servers lag.
		if err := call.WaitForMemory(key, false); err != nil || !p.cluster.IsLagging(key) {
			return err
		}
	}
	return call.WaitForMemory(key, true)
}

// releaseResources frees the buffers at once, although a slow server may hold on to the call much longer.
func (c *readCall) releaseResources() {
	if c.releasePermit != nil {
		c.releasePermit()
	}
	c.Reset(nil)
	c.cachedBytes.Release()
	c.cachedRange.Close()
	c.entry, c.cachedBytes, c.cachedRange, c.needsBody, c.releasePermit = nil, nil, nil, nil, nil
}

func (c *readCall) getStreams() *transfer.Streams {
	return &transfer.Streams{
		Nodes: c.run.Nodes, Route: c.read.Route, ControlLane: rpc.LaneInteractive, DataLane: rpc.LaneDownload,
		Contacted: c.run.GetContacted(), Spare: c.read.GetSpareSlots(),
	}
}

func (p *Proxy) observeRead(call *readCall, result *object.Object) {
	result.BackendRequests = call.read.GetRequestCount()
	p.metrics.backendRequests.Observe(float64(result.BackendRequests))
	if call.read.GetVersionCount() > 1 {
		p.metrics.mixedReads.Inc()
	}
	if call.read.HasReceivedCopy() {
		p.metrics.copyReads.Inc()
	}
	if call.CorruptFragments > 0 {
		p.metrics.corruptFragments.Add(float64(call.CorruptFragments))
	}
}

func (p *Proxy) attachBody(request *object.GetRequest, call *readCall, result *object.Object) error {
	key, state := request.Key, call.read.Result()
	if call.hasCachedBytes(state) {
		p.metrics.cacheHits.Inc()
		result.Bytes, call.cachedBytes = call.cachedBytes, nil
		if call.cachedRange != nil {
			result.Body, call.cachedRange = call.cachedRange, nil
		}
		return nil
	}
	if !transfer.IsInline(state.Marker) {
		if call.cachedVersion != state.ID.Version {
			p.cache.insert(key, state, nil)
		}
		download := call.OpenDownload(p.cluster, p.streamBudget.GetAccount(key, admission.PriorityInteractive), call.getStreams(), state)
		result.Body, download.Cache, download.Fetcher.OnCorruptChunk = download, p.stripes, p.metrics.corruptFragments.Inc
		download.Reopen = p.reopenBody
		if request.BypassesCache {
			download.Cache = nil
		}
		return nil
	}
	data, err := call.DecodeObject(state)
	if errors.Is(err, object.ErrOverloaded) {
		return err
	} else if err != nil {
		p.logger.Error("object failed verification", "key", key, "error", err)
		return fmt.Errorf("%w: %w", object.ErrUnavailable, err)
	}
	p.restoreCopy(call, data.GetBytes())
	if call.entry != nil || p.cache.capacity > 0 && p.cache.admitKey(key) {
		p.cache.insert(key, state, data.Retain(1))
	}
	result.Bytes, result.BackendRequests = data, call.read.GetRequestCount()
	return nil
}
