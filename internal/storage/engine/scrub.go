package engine

import (
	"context"
	"errors"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

// ScrubOptions configures Scrub.
type ScrubOptions struct {
	// Start is the first key.
	Start string
	// Pace, if set, is called after each read with the key and the bytes read. It may sleep, and an
	// error ends the scrub.
	Pace func(key string, byteCount int) error
}

// Scrub verifies the fragments of every key from options.Start on. It marks a fragment as damaged
// after any read error, and continues.
func (s *Store) Scrub(ctx context.Context, options ScrubOptions) error {
	s.watchdog.listingDue.notify() // A deleted segment stays readable while it is open.
	scrubber := scrubber{store: s, ctx: ctx, options: options}
	return s.visitFragments(options.Start, scrubber.scrubFragment)
}

// visitFragments calls visit with the fragments of the keys from start on, until it returns an error.
func (s *Store) visitFragments(start string, visit func(*Item, *protocol.Fragment) error) error {
	// Keys are read in pages so that no index snapshot stays pinned while visit sleeps.
	const pageLength = 256
	for {
		items, err := s.listItems(start, pageLength)
		if err != nil || len(items) == 0 {
			return err
		}
		for _, item := range items {
			for index := range item.State.Fragments {
				if err := visit(&item, &item.State.Fragments[index]); err != nil {
					return err
				}
			}
		}
		start = items[len(items)-1].Key + "\x00"
	}
}

func (s *Store) listItems(start string, limit int) (items []Item, err error) {
	iterator, err := s.NewKeyIterator(start)
	if err != nil {
		return nil, err
	}
	for len(items) < limit {
		item, isFound := iterator.Next()
		if !isFound {
			break
		}
		items = append(items, item)
	}
	return items, iterator.Close()
}

type scrubber struct {
	store   *Store
	ctx     context.Context
	options ScrubOptions
	buffer  []byte
}

func (c *scrubber) scrubFragment(item *Item, fragment *protocol.Fragment) (paceErr error) {
	s := c.store
	pace := func(data []byte) error {
		paceErr = c.ctx.Err()
		if paceErr == nil && c.options.Pace != nil {
			paceErr = c.options.Pace(item.Key, len(data))
		}
		return paceErr
	}
	readErr := s.followMoves(item.Key, fragment, func(current protocol.Fragment) (err error) {
		if logrecord.IsBlobLocation(current.Location) {
			return s.visitPieces(logrecord.BlobID(current.Location.Segment), pace)
		}
		if c.buffer, err = s.readSingleRecord(c.buffer[:0], item.Key, &current, true); err != nil {
			return err
		}
		return pace(c.buffer)
	})
	switch {
	case paceErr != nil, errors.Is(readErr, ErrClosed):
		return readErr
	case readErr != nil:
		_ = s.handleReadError(item.Key, fragment, readErr)
		return errors.Join(pace(nil), s.watchdog.getFailure())
	case logrecord.IsBlobLocation(fragment.Location) && s.GetFormat() >= format.Version2:
		if err := s.restoreCompositionRecord(item, fragment); err != nil {
			s.logFailure("cannot log a composition", err)
		}
	}
	return nil
}

// restoreCompositionRecord logs a composition of format 1 again, because compaction discards its record.
func (s *Store) restoreCompositionRecord(item *Item, fragment *protocol.Fragment) error {
	b, err := s.copyBlob(logrecord.BlobID(fragment.Location.Segment))
	if !b.isComposed() || b.composition.Length != 0 {
		return err
	}
	o := newOperation(len(item.Key))
	o.Record = logrecord.Record{Kind: logrecord.KindComposition, Key: item.Key, Partition: item.Partition, BlobID: b.id, Children: b.extents, MovedFrom: missingLocation}
	o.Mutation.Fragment = *fragment
	var batch operationBatch
	batch.submit(s, o)
	return batch.wait()
}
