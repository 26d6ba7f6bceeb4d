package sim

import (
	"slices"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
)

// maxImmediateSteps bounds the recovery steps in a row that ask for no wait, while no fault adds work. A few keys need few.
const maxImmediateSteps = 200

// runRecovery is the task that drives catch-up, repair, collection and moves during one boot.
func (s *server) runRecovery(t *task) {
	c := s.cluster
	steps := recovery.NewRecovery(host{s, t}, timing, c.config.partition)
	for immediateCount := 0; immediateCount < maxImmediateSteps; {
		if c.isRepairDisabled && s.disk.partition.IsVoter() {
			s.parkRecovery(t)
			continue
		}
		changeCount := s.changeCount
		s.stepStarted = c.now
		progress := steps.Step()
		s.recordProgress(&progress)
		immediateCount++
		if progress.Wait > 0 || progress.Idle || max(s.faultAt, slices.Max(s.damagedAt[:])) >= s.stepStarted {
			immediateCount = 0
		}
		if progress.Idle && changeCount == s.changeCount && !s.hasBacklog() && !progress.Joined && !progress.Copied && !progress.Clean {
			s.parkRecovery(t)
		} else if progress.Idle {
			s.delayRecovery(t, timing.GetRecoveryInterval())
		} else {
			s.delayRecovery(t, progress.Wait+50*time.Microsecond)
		}
	}
	c.fail(CheckProgress, "%v took %d recovery steps without a wait", s, maxImmediateSteps)
}

// parkRecovery holds Progress.Idle to its word: no step runs until something changes.
func (s *server) parkRecovery(t *task) {
	s.parkedTask = t
	t.block()
}

// delayRecovery returns after delay, or after wakeRecovery.
func (s *server) delayRecovery(t *task, delay time.Duration) {
	hasResumed := false
	s.endDelay = func() {
		if !hasResumed {
			hasResumed = true
			t.resume()
		}
	}
	s.startTimer(delay, s.endDelay)
	t.block()
}

// wakeRecovery makes a waiting recovery task take its next step at once.
func (s *server) wakeRecovery() {
	if s.isUp {
		s.startTimer(0, func() {
			if s.parkedTask != nil {
				s.unparkRecovery()
			} else if s.endDelay != nil {
				s.endDelay()
			}
		})
	}
}

func (s *server) unparkRecovery() {
	if t := s.parkedTask; t != nil {
		s.parkedTask = nil
		t.resume()
	}
}

// notifyChange wakes the recovery task, and makes sure that the change history gets a sample.
func (s *server) notifyChange() {
	s.changeCount++
	if s.isTickPending || !s.isUp {
		return
	}
	s.isTickPending = true
	s.startTimer(s.cluster.drawDuration(0, timing.GetRecoveryInterval()), func() {
		s.isTickPending = false
		s.changeHistory.Record(s.sequence, s.getUptime(), timing.ReclaimAge)
		s.unparkRecovery()
	})
}

func (s *server) hasBacklog() bool {
	return s.disk.partition.IsVoter() && slices.ContainsFunc(s.records, func(r *record) bool { return r.NeedsRepair() || r.IsReclaimable() })
}

func (s *server) isCaughtUp() bool {
	return s.disk.partition.IsVoter() && !slices.ContainsFunc(s.records, func(r *record) bool { return r.Abstention != protocol.ReplicaVoter })
}

func (s *server) recordProgress(progress *recovery.Progress) {
	c := s.cluster
	if progress.Err != nil {
		c.log("%v recovery step failed: %v", s, progress.Err)
	}
	s.isRebuilding, s.cleanEpoch = progress.Rebuilding, progress.CleanEpoch
	s.updateLostData()
	c.counters.addIf(progress.AbandonedFragments > 0, "collection: dropped abandoned fragments")
	c.counters.addIf(progress.AbandonedMarkers > 0, "collection: dropped abandoned markers")
	c.counters.addIf(progress.ReclaimedTombstones > 0, "collection: reclaimed tombstones")
	if progress.Joined || progress.Copied || progress.Clean {
		report := *progress
		c.schedule(c.drawMapDelay(), func() { c.handleReport(s, &report) })
	}
}

// storeCursors records how far the change feeds of the running peers have come.
func (s *server) storeCursors() {
	if !s.isUp || s.isDiskFull || !recovery.MayAdvanceCursors(slices.Values([]*protocol.Partition{s.disk.partition})) {
		return
	}
	cursors := s.disk.cursors
	for _, peer := range s.cluster.servers {
		if peer.isUp {
			cursors[peer.node] = peer.getPosition()
		}
	}
	if s.cluster.proposalMode == proposeNever {
		s.appendToLog(logEntry{apply: func() { s.editDisk().cursors = cursors }})
		return
	}
	// A real server always waits. Without that, cursors follow a change so closely that a short run can test them.
	s.startTimer(timing.GetDeadlineWait(), func() {
		s.cluster.startTask(func(t *task) {
			if h := (host{s, t}); h.StoreTagReservations() == nil {
				_ = h.write(func() { s.editDisk().cursors = cursors }) // A full disk keeps its cursors.
			}
		})
	})
}
