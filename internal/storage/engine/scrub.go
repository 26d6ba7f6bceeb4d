package engine

import (
	"context"
	"errors"

	"ecstore/internal/protocol"
)

// ScrubOptions configures Scrub.
type ScrubOptions struct {
	// Start is the first key.
	Start string
	// Pace, if set, is called after each read with the key and the bytes read. It may sleep, and an
	// error ends the scrub.
	Pace func(key string, byteCount int) error
	// OnDamage receives each fragment that is unreadable or fails verification.
	OnDamage func(key string, partition protocol.PartitionID, fragment protocol.Fragment, cause error)
}

// Scrub verifies the fragments of every key from options.Start on.
func (s *Store) Scrub(ctx context.Context, options ScrubOptions) error {
	// Keys are read in pages so that no index snapshot stays pinned while Pace sleeps.
	const pageLength = 256
	scrubber := scrubber{store: s, ctx: ctx, options: options}
	for start := options.Start; ; {
		keys, err := s.listKeys(start, pageLength)
		if err != nil || len(keys) == 0 {
			return err
		}
		for _, key := range keys {
			if err := scrubber.scrubKey(key); err != nil {
				return err
			}
		}
		start = keys[len(keys)-1] + "\x00"
	}
}

func (s *Store) listKeys(start string, limit int) (keys []string, err error) {
	iterator, err := s.NewKeyIterator(start)
	if err != nil {
		return nil, err
	}
	for len(keys) < limit {
		item, isFound := iterator.Next()
		if !isFound {
			break
		}
		keys = append(keys, item.Key)
	}
	return keys, iterator.Close()
}

type scrubber struct {
	store   *Store
	ctx     context.Context
	options ScrubOptions
	buffer  []byte
}

func (c *scrubber) scrubKey(key string) error {
	item, _, err := c.store.readItem(key)
	if err != nil {
		return err
	}
	for _, fragment := range item.State.Fragments {
		cause := c.verifyFragment(key, &fragment)
		if cause == nil {
			continue
		}
		if !errors.Is(cause, ErrCorrupt) && !errors.Is(cause, ErrNotFound) {
			return cause
		}
		// A fragment that was retired or moved in the meantime is not damaged.
		current, _, err := c.store.readItem(key)
		if err != nil {
			return err
		}
		if findFragmentAt(&current.State, fragment.Location) >= 0 {
			c.options.OnDamage(key, item.Partition, fragment, cause)
		}
	}
	return c.ctx.Err()
}

func (c *scrubber) verifyFragment(key string, fragment *protocol.Fragment) (err error) {
	pace := func(data []byte) error {
		if err := c.ctx.Err(); err != nil || c.options.Pace == nil {
			return err
		}
		return c.options.Pace(key, len(data))
	}
	if isBlobLocation(fragment.Location) {
		return c.store.visitPieces(blobID(fragment.Location.Segment), pace)
	}
	if c.buffer, err = c.store.ReadFragment(c.buffer[:0], key, fragment); err != nil {
		return err
	}
	return pace(c.buffer)
}
