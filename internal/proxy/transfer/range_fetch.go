package transfer

import (
	"context"
	"fmt"
	"time"

	"ecstore/internal/fetch"
	"ecstore/internal/object"
)

// rangeFetch gets the bytes of one fetchPlan, from the cache or from the servers.
type rangeFetch struct {
	fetchPlan
	runs *fetch.SpanFetch

	// The remaining fields are used only with a cache.
	cache *StripeCache
	// missing holds the needed runs that the cache lacked.
	missing flightID
	// At most one of these is set.
	ownFlight, awaitedFlight *flight
}

func (d *Download) startFetch(plan fetchPlan, usesCache bool) *rangeFetch {
	f := &rangeFetch{fetchPlan: plan, runs: d.Fetcher.NewSpan(plan.span, plan.needed)}
	if !plan.includesDecoding {
		f.runs.ReserveDecoding = func(size int) bool {
			isReserved := d.account.reserveSpare(size)
			if isReserved {
				f.memorySize += size
			}
			return isReserved
		}
	}
	if usesCache {
		f.cache, f.missing = d.Cache, flightID{getStripeID(d.Fetcher.Version, d.marker, &f.span), plan.needed}
		f.copyCachedRuns()
	}
	if f.missing.indexes != 0 {
		flight, isLeader := f.cache.joinFlight(f.missing)
		if !isLeader {
			f.awaitedFlight = flight
			return f
		}
		f.ownFlight = flight
	}
	f.runs.Start()
	return f
}

// copyCachedRuns ignores a run that is cached in part, since its window costs a seek at any length.
func (f *rangeFetch) copyCachedRuns() {
	for index := range f.missing.indexes.All() {
		if f.cache.copyRun(f.runs.GetRun(index), f.missing.span, index) {
			f.runs.AddRun(index)
			f.missing.indexes.Remove(index)
		}
	}
}

// awaitBytes returns bytes that are valid until release. It relies on another download until that has taken
// shareTimeout, since its client may have stalled it.
func (f *rangeFetch) awaitBytes(shareTimeout time.Duration) ([]byte, error) {
	if flight := f.awaitedFlight; flight != nil {
		select {
		case <-flight.done:
		case <-time.After(shareTimeout - time.Since(flight.started)):
		}
		f.copyCachedRuns()
		f.runs.Start()
	}
	if err := f.runs.Wait(context.Background(), f.span.StripeCount == 1); err != nil {
		return nil, fmt.Errorf("%w: %w", object.ErrUnavailable, err)
	}
	data, err := f.runs.GetData()
	if err != nil {
		return nil, err
	}
	for index := range f.missing.indexes.All() {
		f.cache.insertRun(f.runs.GetRun(index), f.missing.span, index)
	}
	f.endOwnFlight()
	return data[f.start:f.end], nil
}

func (f *rangeFetch) endOwnFlight() {
	if f.ownFlight != nil {
		f.cache.endFlight(f.ownFlight)
		f.ownFlight = nil
	}
}

func (f *rangeFetch) release() {
	f.endOwnFlight()
	f.runs.Release()
}
