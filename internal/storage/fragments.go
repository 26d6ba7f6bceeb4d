package storage

import (
	"errors"
	"slices"
	"strings"

	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/engine"
)

// readFragments moves the fragments of e.unread into the reply. An unreadable one is left out: the
// report about the key is still a valid vote, and the coordinator has 13 other fragments.
func (e *exchange) readFragments(mayBlock bool) (_ protocol.Status, isDone bool) {
	for len(e.unverified) > 0 {
		last := len(e.unverified) - 1
		fragment := &e.unverified[last]
		if e.switchWorkers(fragment) || !mayBlock {
			return protocol.StatusOK, false
		}
		if err := e.server.store.VerifyFragment(e.request.Key, fragment); err != nil {
			e.omitUnverified(fragment, err)
		}
		e.unverified = e.unverified[:last]
	}
	for len(e.unread) > 0 {
		last := len(e.unread) - 1
		fragment := &e.unread[last]
		switch data, err := e.readFragment(fragment, mayBlock); {
		case err == nil:
			e.reply.AddFragment(&e.request.Fetch, fragment, data)
		case errors.Is(err, engine.ErrWouldBlock):
			return protocol.StatusOK, false
		case errors.Is(err, errTooManyStreams):
			return protocol.StatusOverloaded, true
		default:
			e.omitFragment(fragment, err)
		}
		e.unread = e.unread[:last]
	}
	return protocol.StatusOK, true
}

// readFragment returns the bytes of a small fragment, and opens a large one as a stream.
func (e *exchange) readFragment(fragment *protocol.Fragment, mayBlock bool) (data []byte, err error) {
	s, key := e.server, e.request.Key
	if fragment.Size > wire.MaxInlineFragment && !fragment.HasCopy {
		reader, err := e.openFragment(fragment, mayBlock)
		if err != nil {
			return nil, err
		}
		return nil, s.streams.addFragment(getStreamTenant(e.call.Lane(), key), e.request.Fetch.Stream, fragmentID{fragment.Version, fragment.Index}, reader)
	}
	if e.switchWorkers(fragment) {
		mayBlock = false
	}
	// A non-blocking read that misses the page cache starts the I/O anyway, so on a busy disk it would bypass the queue.
	if !mayBlock && (e.workers.isDiskBusy.Load() || e.call.GetFaults().IsDiskSlow()) {
		return nil, engine.ErrWouldBlock
	}
	data = buffer.Get(int(fragment.Size) + len(key) + engine.ReadOverheadBytes)[:0]
	e.buffers = append(e.buffers, data)
	if mayBlock {
		e.call.GetFaults().WaitForDiskRead()
		return s.store.ReadFragment(data, key, fragment)
	}
	return s.store.TryReadFragment(data, key, fragment)
}

// openFragment is a fragment of a stream.
type openFragment struct {
	*engine.FragmentReader
	key     string
	workers *workerPool
	// layout is nil if the server lacks the marker of the fragment's version.
	layout *erasure.Layout
}

// openFragment needs no worker for a read of a fragment in one record, since the report has left the state in e.viewBuffer.
func (e *exchange) openFragment(fragment *protocol.Fragment, mayBlock bool) (open *openFragment, err error) {
	s, state := e.server, &e.viewBuffer.State
	open = &openFragment{key: strings.Clone(e.request.Key), workers: s.selectWorkers(fragment)}
	switch {
	case mayBlock:
		state = new(protocol.KeyState)
		*state, err = s.store.GetState(open.key)
		if err == nil {
			open.FragmentReader, err = s.store.OpenFragment(open.key, fragment)
		}
	case e.request.Kind == protocol.RequestRead:
		open.FragmentReader, err = s.store.TryOpenFragment(open.key, fragment)
	default:
		err = engine.ErrWouldBlock
	}
	if err == nil && state.State.IsLive() && state.State.ID.Version.ID == fragment.Version {
		marker := *state.State.Marker
		marker.Parts = slices.Clone(marker.Parts)
		open.layout = new(erasure.NewLayout(&marker))
	}
	return open, err
}

// omitUnverified is omitFragment for a fragment that has failed its verification, and may be in e.unread.
func (e *exchange) omitUnverified(fragment *protocol.Fragment, cause error) {
	e.omitFragment(fragment, cause)
	e.unread = slices.DeleteFunc(e.unread, func(f protocol.Fragment) bool { return f.Version == fragment.Version && f.Index == fragment.Index })
}

// omitFragment withdraws an unreadable fragment from the report. The store has marked it as damaged.
func (e *exchange) omitFragment(fragment *protocol.Fragment, cause error) {
	s := e.server
	e.reply.OmitFragment(fragment)
	if !errors.Is(cause, engine.ErrNotFound) {
		s.metrics.corruptFragmentCount.Add(1)
	}
	s.logWarning("omitted an unreadable fragment", e.request.Key, cause)
}
