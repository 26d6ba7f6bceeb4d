package transfer

import (
	"context"
	"fmt"
	"time"

	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// rangeFetch gets the bytes from start to end of one stripe, from the cache or from the servers.
type rangeFetch struct {
	stripe     *fetch.StripeFetch
	start, end int

	// The remaining fields are used only with a cache.
	cache *StripeCache
	// missing holds the needed chunks that the cache lacked.
	missing flightID
	// At most one of these is set.
	ownFlight, awaitedFlight *flight
}

func (d *Download) startFetch(stripe erasure.Stripe, start, end int, usesCache bool) *rangeFetch {
	var needed protocol.SlotSet
	for index := start / stripe.ChunkLength; index <= (end-1)/stripe.ChunkLength; index++ {
		needed.Add(protocol.Slot(index))
	}
	f := &rangeFetch{stripe: d.Fetcher.NewStripe(stripe, needed), start: start, end: end}
	if usesCache {
		f.cache, f.missing = d.Cache, flightID{getStripeID(d.Fetcher.Version, d.marker, &stripe), needed}
		f.copyCachedChunks()
	}
	if f.missing.indexes != 0 {
		flight, isLeader := f.cache.joinFlight(f.missing)
		if !isLeader {
			f.awaitedFlight = flight
			return f
		}
		f.ownFlight = flight
	}
	f.stripe.Start()
	return f
}

func (f *rangeFetch) copyCachedChunks() {
	for index := range f.missing.indexes.All() {
		if chunk := f.cache.store.RetainChunk(f.missing.stripe, index); chunk != nil {
			f.stripe.AddChunk(index, chunk.GetBytes())
			f.missing.indexes.Remove(index)
			chunk.Release()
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
		f.copyCachedChunks()
		f.stripe.Start()
	}
	if err := f.stripe.Wait(context.Background(), true); err != nil {
		return nil, fmt.Errorf("%w: %w", object.ErrUnavailable, err)
	}
	data, err := f.stripe.GetData()
	if err != nil {
		return nil, err
	}
	for index := range f.missing.indexes.All() {
		f.cache.store.InsertChunk(f.missing.stripe, index, f.stripe.GetChunk(index))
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
	f.stripe.Release()
}
