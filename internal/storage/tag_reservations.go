package storage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
)

// tagCeilingRecord is the named record that holds the tag ceiling, as a little-endian uint64.
const tagCeilingRecord = "tag_ceiling"

// tagKeeper stores the tag ceiling, and the reservations that no confirm has released.
type tagKeeper struct {
	protocol.TagReservations
	// bootCeilingNanos bounds the reservations that earlier boots have lost.
	bootCeilingNanos uint64
	// nextCeilingNanos is the ceiling that is being stored, or 0.
	nextCeilingNanos atomic.Uint64
	// isSweepScheduled says that sweepTagReservations has yet to list the reservations. An idle server runs no timer.
	isSweepScheduled atomic.Bool
	// sweepMutex is held during a sweep, and guards isStopped.
	sweepMutex sync.Mutex
	isStopped  bool
}

func (k *tagKeeper) loadCeiling(store *engine.Store) error {
	value := store.GetRecord(tagCeilingRecord)
	if value == nil {
		return nil
	}
	if len(value) != 8 {
		return fmt.Errorf("record %q has length=%d, expected 8: %w", tagCeilingRecord, len(value), engine.ErrUnknownFormat)
	}
	k.bootCeilingNanos = binary.LittleEndian.Uint64(value)
	k.SetCeiling(k.bootCeilingNanos)
	return nil
}

// raiseCeiling starts to store a higher ceiling if proposedNanos is close to the present one. It does not block.
func (k *tagKeeper) raiseCeiling(store *engine.Store, proposedNanos uint64) {
	nanos := k.GetNextCeiling(proposedNanos)
	if nanos == 0 || !k.nextCeilingNanos.CompareAndSwap(0, nanos) {
		return
	}
	// Another proposal may have raised the ceiling since GetNextCeiling.
	if nanos <= k.GetCeiling() || putTagCeiling(store, nanos, k) != nil {
		k.nextCeilingNanos.Store(0)
	}
}

// Complete implements engine.Completion for the record of the ceiling. The next proposal repeats a failed write.
func (k *tagKeeper) Complete(_ *protocol.KeyState, err error) engine.Flusher {
	if err == nil {
		k.SetCeiling(k.nextCeilingNanos.Load())
	}
	k.nextCeilingNanos.Store(0)
	return nil
}

// closeTagReservations follows the last request. It stores all reservations and lowers the ceiling to the watermarks of the views,
// so a planned stop of a whole partition leaves no watermark. A failure only keeps the ceiling, as a crash does.
func (s *Server) closeTagReservations() {
	s.tags.sweepMutex.Lock()
	defer s.tags.sweepMutex.Unlock()
	s.tags.isStopped = true
	var nanos uint64
	for id := range protocol.PartitionID(len(s.partitions.views)) {
		if view := s.GetPartition(id); view != nil {
			nanos = max(nanos, view.TagWatermark)
		}
	}
	// Until a partition votes, some views may not have been loaded.
	if _, voterCount := s.partitions.getCounts(); voterCount == 0 || nanos >= s.tags.GetCeiling() {
		return
	}
	if s.StoreTagReservations(func(*protocol.TagReservation) bool { return true }) == nil {
		waiter := engine.NewWaiter()
		_ = waiter.Wait(putTagCeiling(s.store, nanos, waiter))
	}
}

func putTagCeiling(store *engine.Store, nanos uint64, completion engine.Completion) error {
	return store.PutRecord(tagCeilingRecord, binary.LittleEndian.AppendUint64(nil, nanos), completion)
}

// GetBootTagCeiling returns the tag ceiling that was on the disk when the server started.
func (s *Server) GetBootTagCeiling() uint64 { return s.tags.bootCeilingNanos }

// screenProposal precedes the execution of a request with ProposedNanos. It removes a proposal that the store could not keep:
// one before the store has format 4, or that of a tag update on a full disk.
func (s *Server) screenProposal(request *protocol.Request) {
	isTagUpdate := request.Kind == protocol.RequestRead
	if s.store.GetFormat() < format.Version4 || isTagUpdate && s.store.IsFull() {
		request.ProposedNanos = 0
	} else if isTagUpdate {
		s.tags.raiseCeiling(s.store, request.ProposedNanos)
	}
}

// reportTagReservation is protocol.TagReservations.Report for the reply of e.
func (e *exchange) reportTagReservation(state *protocol.KeyState) (isCurrent bool) {
	isCurrent = e.server.tags.Report(e.view, state, &e.request, &e.reply, e.tagGeneration)
	if e.reply.IsReserved && e.request.Kind == protocol.RequestRead {
		e.server.scheduleTagSweep()
	}
	return isCurrent
}

// getCachedID returns the ID of the state of the key of e, or zero if that needs the disk. The sweep then releases the reservation.
func (e *exchange) getCachedID() protocol.StateID {
	if e.server.store.ViewState(&e.key, &e.viewBuffer, engine.ViewPrecedesChange) != nil {
		return protocol.StateID{}
	}
	return e.viewBuffer.State.State.ID
}

func (s *Server) scheduleTagSweep() {
	if !s.tags.isSweepScheduled.Load() && s.tags.isSweepScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(protocol.MaxTagReservationAge, s.sweepTagReservations)
	}
}

// sweepTagReservations stores the overdue reservations, and repeats until none is left in memory.
func (s *Server) sweepTagReservations() {
	s.tags.sweepMutex.Lock()
	defer s.tags.sweepMutex.Unlock()
	if s.tags.isStopped {
		return
	}
	s.tags.isSweepScheduled.Store(false)
	uptime := s.Now().Uptime
	overdue, hasOthers := s.tags.ListReservations(func(r *protocol.TagReservation) bool { return r.IsOverdue(uptime) })
	err := s.storeTagReservations(overdue)
	if err != nil {
		s.logWarning("storing tag reservations failed", "", err)
	}
	if hasOthers || err != nil {
		s.scheduleTagSweep()
	}
}

// StoreTagReservations makes the tag reservations durable that are in memory at the call, and for which isSelected is true.
func (s *Server) StoreTagReservations(isSelected func(*protocol.TagReservation) bool) error {
	selected, _ := s.tags.ListReservations(isSelected)
	return s.storeTagReservations(selected)
}

func (s *Server) storeTagReservations(reservations map[string]protocol.TagReservation) error {
	var errs []error
	waiters := make(map[string]engine.Waiter)
	for key, reservation := range reservations {
		state, err := s.store.GetState(key)
		if err != nil {
			errs = append(errs, err)
			continue
		}
		mutation, exists := reservation.GetMutation(&state)
		if !exists {
			s.tags.ReleaseStored(key, &reservation)
			continue
		}
		waiter := engine.NewWaiter()
		err = s.store.SubmitRequired(key, reservation.Partition, &mutation, waiter)
		if err != nil {
			errs = append(errs, err)
			continue
		}
		waiters[key] = waiter
	}
	for key, waiter := range waiters {
		if err := waiter.Wait(nil); err != nil {
			errs = append(errs, err)
		} else {
			s.tags.ReleaseStored(key, new(reservations[key]))
		}
	}
	return cmp.Or(errs...)
}
