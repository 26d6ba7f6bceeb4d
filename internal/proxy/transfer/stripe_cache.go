package transfer

import (
	"fmt"
	"io"
	"sync"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

// maxCachedRange bounds the ranges that use a StripeCache. A longer one would only displace tiles.
const maxCachedRange = 8 << 20

// StripeID identifies the bytes of a stripe, which never change. Inside this package it may cover the stripes of a span.
type StripeID struct {
	Version        protocol.VersionID
	ObjectChecksum uint64
	Offset, Length int64
}

func getStripeID(version protocol.VersionID, marker *protocol.Marker, span *erasure.Span) StripeID {
	return StripeID{version, marker.Checksum, span.ObjectOffset, int64(span.Length)}
}

// selectStripe returns the ID of one stripe of the span that id covers.
func (id StripeID) selectStripe(stripeIndex int) StripeID {
	start := int64(stripeIndex) * erasure.MaxStripeLength
	id.Offset, id.Length = id.Offset+start, min(id.Length-start, erasure.MaxStripeLength)
	return id
}

// ChunkStore keeps verified data chunks, and may drop any.
type ChunkStore interface {
	// RetainChunk returns a reference, or nil.
	RetainChunk(stripe StripeID, index protocol.Slot) *buffer.Shared
	// InsertChunk copies chunk.
	InsertChunk(stripe StripeID, index protocol.Slot, chunk []byte)
}

// StripeCache saves downloads the chunks that others have fetched, or are fetching. A nil StripeCache is off.
// journal/stripe-cache.md has the measurements.
type StripeCache struct {
	store   ChunkStore
	mutex   sync.Mutex
	flights map[flightID]*flight
}

// flightID identifies a fetch in progress.
type flightID struct {
	span    StripeID
	indexes protocol.SlotSet
}

type flight struct {
	id      flightID
	started time.Time
	done    chan struct{}
}

// NewStripeCache returns a StripeCache that keeps its chunks in store.
func NewStripeCache(store ChunkStore) *StripeCache {
	return &StripeCache{store: store, flights: map[flightID]*flight{}}
}

func (c *StripeCache) acceptsRange(length int64) bool { return c != nil && length <= maxCachedRange }

// copyRun reports whether it could fill run with cached chunks.
func (c *StripeCache) copyRun(run []byte, span StripeID, index protocol.Slot) bool {
	for stripeIndex := 0; len(run) > 0; stripeIndex++ {
		chunk := c.store.RetainChunk(span.selectStripe(stripeIndex), index)
		if chunk == nil {
			return false
		}
		run = run[copy(run, chunk.GetBytes()):]
		chunk.Release()
	}
	return true
}

func (c *StripeCache) insertRun(run []byte, span StripeID, index protocol.Slot) {
	for stripeIndex := 0; stripeIndex*erasure.MaxChunkLength < len(run); stripeIndex++ {
		c.store.InsertChunk(span.selectStripe(stripeIndex), index, erasure.GetChunk(run, stripeIndex))
	}
}

// joinFlight returns the fetch in progress. If the caller isLeader, it fetches, and must call endFlight.
func (c *StripeCache) joinFlight(id flightID) (_ *flight, isLeader bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isLeader = c.flights[id] == nil
	if isLeader {
		c.flights[id] = &flight{id, time.Now(), make(chan struct{})}
	}
	return c.flights[id], isLeader
}

func (c *StripeCache) endFlight(f *flight) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.flights, f.id)
	close(f.done)
}

// CachedRange is an object.Body for one range that needs no storage server.
type CachedRange struct {
	account        Account
	marker         *protocol.Marker
	offset, length int64
	// pieces are the consecutive parts of chunks that make up the range.
	chunks     []*buffer.Shared
	pieces     [][]byte
	pinnedSize int
}

// OpenRange returns nil unless every chunk of the range of the live state is cached, and account can pin them.
func (c *StripeCache) OpenRange(account Account, state *protocol.State, offset, length int64) *CachedRange {
	if !c.acceptsRange(length) || length <= 0 || checkRange(offset, length, state.Marker.Size) != nil {
		return nil
	}
	r := &CachedRange{account: account, marker: state.Marker, offset: offset, length: length}
	layout, size := erasure.NewLayout(state.Marker), 0
	for end := offset + length; offset < end; {
		block := layout.FindBlock(offset)
		start := int(offset - block.ObjectOffset)
		index, runOffset := protocol.Slot(start/block.RunLength), start%block.RunLength
		chunk := c.store.RetainChunk(getStripeID(state.ID.Version.ID, state.Marker, &block).selectStripe(runOffset/erasure.MaxChunkLength), index)
		if chunk == nil {
			r.Close()
			return nil
		}
		piece := chunk.GetBytes()[runOffset%erasure.MaxChunkLength:]
		piece = piece[:min(len(piece), block.Length-start, int(end-offset))]
		r.chunks, r.pieces = append(r.chunks, chunk), append(r.pieces, piece)
		offset, size = offset+int64(len(piece)), size+len(chunk.GetBytes())
	}
	if !account.pin(size) {
		r.Close()
		return nil
	}
	r.pinnedSize = size
	return r
}

// WriteRange implements object.Body for any part of the range that was opened.
func (r *CachedRange) WriteRange(destination io.Writer, offset, length int64) error {
	skipped := offset - r.offset
	if err := checkRange(skipped, length, r.length); err != nil {
		return fmt.Errorf("cached range at offset=%d: %w", r.offset, err)
	}
	consume := newVerifyingConsumer(destination, r.marker, length)
	for _, piece := range r.pieces {
		start := min(skipped, int64(len(piece)))
		piece = piece[start:min(start+length, int64(len(piece)))]
		skipped, length = skipped-start, length-int64(len(piece))
		if len(piece) > 0 {
			if err := consume(piece, length == 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close implements object.Body. r may be nil.
func (r *CachedRange) Close() {
	if r == nil {
		return
	}
	for _, chunk := range r.chunks {
		chunk.Release()
	}
	if r.pinnedSize > 0 {
		r.account.Unpin(r.pinnedSize)
	}
	*r = CachedRange{}
}
