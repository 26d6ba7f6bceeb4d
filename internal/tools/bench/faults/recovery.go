package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/tools/clusterfile"
)

const (
	statusPollInterval = 200 * time.Millisecond
	// backlogDelay is how long a missed write can take to appear in unsettled_keys,
	// which leaves out the writes of the latest second.
	backlogDelay = Instant(2 * time.Second)
)

// recovery follows one storage server from the end of a fault to full redundancy.
type recovery struct {
	*Injector
	event           *Event
	server          *target
	scrubGeneration uint64
	caughtUpTime    Instant
}

// awaitRecovery sets the Voter and Redundant times of a storage server's event.
// The timeout counts only while no fault is active, because a backlog cannot
// drain while the server that it is destined for is down.
func (i *Injector) awaitRecovery(ctx context.Context, event *Event, t *target) {
	if t.Role != clusterfile.RoleStorage || t.adminAddress == "" || event.Kind == Skew || event.Error != "" {
		return
	}
	state := recovery{Injector: i, event: event, server: t}
	for deadline := time.Now().Add(i.options.RecoveryTimeout); ; {
		err := state.checkProgress(ctx)
		if err == nil {
			event.Redundant = i.readClock()
			return
		}
		if i.activeCount.Load() > 0 {
			deadline = time.Now().Add(i.options.RecoveryTimeout)
		}
		if time.Now().After(deadline) || !interruptible.Sleep(ctx, statusPollInterval) {
			event.setError(fmt.Errorf("no full redundancy after %.0f s: %w", time.Duration(i.readClock()-event.Ending).Seconds(), err))
			return
		}
	}
}

// checkProgress returns nil at full redundancy, and otherwise what is missing.
func (r *recovery) checkProgress(ctx context.Context) (err error) {
	if r.event.Kind == Corrupt {
		if err := r.prepareScrub(ctx); err != nil {
			return err
		}
	}
	status, err := r.server.getStorageStatus(ctx)
	if err != nil {
		return err
	}
	if status.VoterPartitions < status.Partitions {
		return fmt.Errorf("voter_partitions=%d is below partitions=%d", status.VoterPartitions, status.Partitions)
	}
	r.event.Voter = cmp.Or(r.event.Voter, r.readClock())
	if r.caughtUpTime == 0 && (status.UnsettledKeys > 0 || status.ScrubGeneration < r.scrubGeneration) {
		return fmt.Errorf("unsettled_keys=%d, scrub_generation=%d of %d", status.UnsettledKeys, status.ScrubGeneration, r.scrubGeneration)
	}
	r.caughtUpTime = cmp.Or(r.caughtUpTime, max(r.readClock(), r.event.Available+backlogDelay))
	return r.backlogs.checkDrainedSince(ctx, r.caughtUpTime)
}

// getStorageStatus combines the progress of the recovery of all servers in the process.
func (t *target) getStorageStatus(ctx context.Context) (admin.StorageStatus, error) {
	total := admin.StorageStatus{ScrubGeneration: math.MaxUint64}
	for _, server := range t.ListServers() {
		status, err := admin.GetStorageStatus(ctx, server.AdminAddress)
		if err != nil {
			return total, err
		}
		total.Partitions += status.Partitions
		total.VoterPartitions += status.VoterPartitions
		total.UnsettledKeys += status.UnsettledKeys
		total.ScrubGeneration = min(total.ScrubGeneration, status.ScrubGeneration)
	}
	return total, nil
}

// prepareScrub requests the scrub that finds the corruption, and replaces the
// disk if the server exits on reading it.
func (r *recovery) prepareScrub(ctx context.Context) (err error) {
	if r.server.faultMutex.TryLock() {
		if !r.server.isRunning() {
			r.server.replacedDiskCount.Add(1)
			r.caughtUpTime, err = 0, r.server.startWithEmptyDisk()
		}
		r.server.faultMutex.Unlock()
	}
	if err == nil && r.scrubGeneration == 0 {
		r.scrubGeneration, err = requestScrub(ctx, r.server.getProcess())
	}
	return err
}

// backlogTracker remembers when each storage server last had an empty backlog,
// so that concurrent recoveries share their status requests.
type backlogTracker struct {
	readClock func() Instant
	servers   []*target

	mutex        sync.Mutex
	drainedTimes map[*target]Instant
}

// checkDrainedSince returns nil if every storage server has reported an empty
// backlog at or after since. Other servers hold the handoff fragments of a
// server that was down, so its own backlog does not prove full redundancy.
func (b *backlogTracker) checkDrainedSince(ctx context.Context, since Instant) error {
	if b.readClock() < since {
		return errors.New("the backlogs do not include the latest writes yet")
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, server := range b.servers {
		if b.drainedTimes[server] >= since {
			continue
		}
		requestTime := b.readClock()
		status, err := server.getStorageStatus(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", server.ID, err)
		}
		if status.UnsettledKeys > 0 {
			return fmt.Errorf("%s has unsettled_keys=%d", server.ID, status.UnsettledKeys)
		}
		b.drainedTimes[server] = requestTime
	}
	return nil
}
