package repair

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc/wire"
)

// The next catch-up compares the keys that changed since the cursors were stored, and a refresh
// connects to every peer. These numbers of local changes balance the two (journal/catch-up.md).
const (
	busyRefreshChanges  = 50_000
	quietRefreshChanges = 5_000
	maxCursorProbes     = 8
	// Under an even load all servers refresh at once, so each spreads its connection setups over time.
	cursorProbesPerDeadline = 50
)

// cursorSchedule remembers the latest refresh.
type cursorSchedule struct {
	refreshed time.Time
	sequence  uint64
	isRunning atomic.Bool
}

// scheduleCursors starts a refresh if enough has changed, or if any change is so old that its
// tombstones could be reclaimed before the next catch-up. An idle server's cursors stay current.
func (s *Service) scheduleCursors(schedule *cursorSchedule, sequence uint64, isQuiet bool) {
	changeCount, age := sequence-schedule.sequence, time.Since(schedule.refreshed)
	isDue := changeCount >= busyRefreshChanges || isQuiet && changeCount >= quietRefreshChanges ||
		changeCount > 0 && age >= s.Timing.ReclaimAge/4
	if !isDue || age < 2*s.Timing.Deadline || !s.mayAdvanceCursors() || !schedule.isRunning.CompareAndSwap(false, true) {
		return
	}
	schedule.refreshed, schedule.sequence = time.Now(), sequence
	s.startTask(func() {
		defer schedule.isRunning.Store(false)
		if err := s.refreshCursors(); err != nil {
			s.recordFailure("storing the cursors", err)
		}
	})
}

func (s *Service) mayAdvanceCursors() bool {
	return recovery.MayAdvanceCursors(maps.Values(maps.Collect(s.listPartitions())))
}

// refreshCursors stores the position of every peer that replies. A partition never becomes stale
// during a boot, so mayAdvanceCursors stays true once it is.
func (s *Service) refreshCursors() error {
	previous, cursors := *s.cursors.Load(), make(map[protocol.NodeID]protocol.Position)
	var mutex sync.Mutex
	var probes errgroup.Group
	probes.SetLimit(maxCursorProbes)
	for peer, request := range s.listPeerProbes() {
		s.waitFor(nil, s.Timing.Deadline/cursorProbesPerDeadline)
		probes.Go(func() error {
			position := previous[peer]
			if reply := decodeScanReply(s.callPeer(peer, (*scanEncoder)(request), s.Timing.GetReplyTimeout())); reply != nil && reply.Status == protocol.StatusOK {
				position = reply.Position
			}
			mutex.Lock()
			defer mutex.Unlock()
			cursors[peer] = position
			return s.ctx.Err()
		})
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	// Catch-up skips the reservations and promises that a peer has stored before its cursor. This server receives its own copy
	// of each within a deadline, so that copy is on the disk before the cursor is.
	if !s.waitFor(nil, s.Timing.GetDeadlineWait()) {
		return s.ctx.Err()
	}
	if err := s.Server.StoreTagReservations(func(*protocol.TagReservation) bool { return true }); err != nil {
		return err
	}
	value := codec.AppendUvarint(nil, uint64(len(cursors)))
	for peer, position := range cursors {
		value = wire.AppendPosition(codec.AppendUvarint(value, uint64(peer)), position)
	}
	if err := s.putRecord(cursorsRecord, value); err != nil {
		return err
	}
	s.cursors.Store(&cursors)
	return nil
}

// listPeerProbes returns, for each peer, a probe of one partition that it shares with this server.
func (s *Service) listPeerProbes() map[protocol.NodeID]*protocol.ScanRequest {
	probes := make(map[protocol.NodeID]*protocol.ScanRequest)
	for id, view := range s.listPartitions() {
		for _, peer := range view.Assignment.Nodes {
			if view.IsHolder && peer != s.Node && probes[peer] == nil {
				probes[peer] = &protocol.ScanRequest{Partition: id, Assignment: view.Assignment}
			}
		}
	}
	return probes
}

func (s *Service) loadCursors() error {
	cursors := make(map[protocol.NodeID]protocol.Position)
	defer s.cursors.Store(&cursors)
	return s.decodeRecord(cursorsRecord, func(r *wire.Reader) {
		for range r.ReadCount("cursor_count", r.Len()) {
			peer := protocol.NodeID(r.ReadUvarint32())
			cursors[peer] = r.ReadPosition()
		}
	})
}
