package storage

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/fault"
	"ecstore/internal/rpc/wire"
)

// diskUser submits tasks that read a disk, and records their outcomes.
type diskUser struct {
	scheduling wire.Scheduling
	interval   time.Duration

	mutex                       sync.Mutex
	runCount, shedCount         int
	maxStartDelay, lastDuration time.Duration
}

type diskTask struct {
	user      *diskUser
	disk      *fault.Injector
	submitted time.Time
}

func (t diskTask) run() {
	startDelay := time.Since(t.submitted)
	t.disk.WaitForDiskRead()
	t.user.mutex.Lock()
	defer t.user.mutex.Unlock()
	t.user.runCount++
	t.user.maxStartDelay, t.user.lastDuration = max(t.user.maxStartDelay, startDelay), time.Since(t.submitted)
}

func (t diskTask) shed() {
	t.user.mutex.Lock()
	defer t.user.mutex.Unlock()
	t.user.shedCount++
}

// shareDisk runs users for 5 s of virtual time on a disk of 1,000 reads a second.
func shareDisk(t *testing.T, users ...*diskUser) {
	const duration = 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		pool, disk := newWorkerPool(maxWorkerCount, getWorkerLimits(), queuePolicy), fault.NewInjector(fault.Settings{DiskReadsPerSecond: 1000})
		var submitters sync.WaitGroup
		for _, user := range users {
			submitters.Go(func() {
				for range duration / user.interval {
					pool.submitTask(diskTask{user, disk, time.Now()}, buildAdmissionRequest(user.scheduling, "b/key"))
					time.Sleep(user.interval)
				}
			})
		}
		submitters.Wait()
		pool.close()
	})
	for _, user := range users {
		require.EqualValues(t, duration/user.interval, user.runCount+user.shedCount)
	}
}

func newDiskUser(priority admission.Priority, ratePerSecond int, timeout time.Duration) *diskUser {
	return &diskUser{scheduling: wire.Scheduling{Priority: priority, Timeout: timeout}, interval: time.Second / time.Duration(ratePerSecond)}
}

func TestOverloadedDiskStaysBusyWithAShortQueue(t *testing.T) {
	viewer, repair := newDiskUser(admission.PriorityInteractive, 2000, time.Minute), newDiskUser(admission.PriorityBackground, 20, time.Minute)
	shareDisk(t, viewer, repair)
	require.Greater(t, viewer.runCount, 4800)
	require.Less(t, viewer.lastDuration, 300*time.Millisecond)
	require.Zero(t, repair.shedCount)
}

func TestFloodsOfLowerPrioritiesDoNotQueueAViewer(t *testing.T) {
	viewer := newDiskUser(admission.PriorityInteractive, 250, time.Minute)
	shareDisk(t, viewer, newDiskUser(admission.PriorityBulk, 2000, time.Minute), newDiskUser(admission.PriorityListing, 2000, time.Minute),
		newDiskUser(admission.PriorityBackground, 2000, time.Minute))
	require.Zero(t, viewer.shedCount)
	require.Zero(t, viewer.maxStartDelay)
}

func TestExpiredTaskDoesNotStart(t *testing.T) {
	viewer := newDiskUser(admission.PriorityInteractive, 2000, 10*time.Millisecond)
	shareDisk(t, viewer)
	require.Greater(t, viewer.runCount, 4900)
	require.Less(t, viewer.maxStartDelay, viewer.scheduling.Timeout)
}
