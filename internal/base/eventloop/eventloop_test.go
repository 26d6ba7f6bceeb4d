package eventloop

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startPool returns a pool whose loops run until the test process exits.
func startPool(t *testing.T, loopCount int) *Pool {
	pool := new(Pool)
	require.NoError(t, pool.Grow(loopCount))
	return pool
}

// runWithAndWithoutLoops passes a nil pool, a pool whose tasks share a loop, and one that has a loop for each of two tasks.
func runWithAndWithoutLoops(t *testing.T, test func(t *testing.T, pool *Pool)) {
	for loopCount, pool := range []*Pool{nil, startPool(t, 1), startPool(t, 2)} {
		t.Run(fmt.Sprint("loop_count=", loopCount), func(t *testing.T) { test(t, pool) })
	}
}

func TestNoWakeIsLost(t *testing.T) {
	runWithAndWithoutLoops(t, func(t *testing.T, pool *Pool) {
		const turnCount = 20_000
		var turn atomic.Int64
		var group sync.WaitGroup
		tasks := []*Task{pool.NewTask(nil), pool.NewTask(nil)}
		for index, task := range tasks {
			group.Go(func() {
				task.Run(func() {
					for expected := int64(index); expected < turnCount; expected += 2 {
						for turn.Load() != expected {
							task.Wait()
						}
						turn.Add(1)
						tasks[1-index].Wake()
					}
				})
			})
		}
		group.Wait()
		require.EqualValues(t, turnCount, turn.Load())
	})
}

func TestSleepOutlastsWakes(t *testing.T) {
	runWithAndWithoutLoops(t, func(t *testing.T, pool *Pool) {
		const duration = 3 * time.Millisecond
		task, start := pool.NewTask(nil), time.Now()
		task.Wake()
		task.Run(func() { task.Sleep(duration) })
		require.GreaterOrEqual(t, time.Since(start), duration)
	})
}

func TestAnotherGoroutineAdvancesTheTimerOfAWaitingTask(t *testing.T) {
	runWithAndWithoutLoops(t, func(t *testing.T, pool *Pool) {
		const delay = 3 * time.Millisecond
		task, start := pool.NewTask(nil), time.Now()
		task.Run(func() {
			task.SetTimer(time.Hour)
			go task.SetTimer(delay)
			task.Wait()
		})
		require.GreaterOrEqual(t, time.Since(start), delay)
	})
}

func TestCanceledTimerWakesNoTask(t *testing.T) {
	pool := startPool(t, 1)
	task, other := pool.NewTask(nil), pool.NewTask(nil)
	var isWoken atomic.Bool
	task.Run(func() {
		task.SetTimer(time.Millisecond)
		task.CancelTimer()
		go other.Run(func() {
			other.Sleep(2 * time.Millisecond)
			other.Yield()
			isWoken.Store(true)
			task.Wake()
		})
		task.Wait()
		assert.True(t, isWoken.Load())
	})
}

func TestBlockingCallAndYieldLetOtherTasksRun(t *testing.T) {
	pool := startPool(t, 1)
	blocked, spinning, releasing := pool.NewTask(nil), pool.NewTask(nil), pool.NewTask(nil)
	entered, release, isReleased := make(chan struct{}), make(chan struct{}), false
	var group sync.WaitGroup
	group.Go(func() {
		blocked.Run(func() {
			blocked.RunBlocking(func() {
				assert.False(t, blocked.IsOnLoop())
				blocked.RunBlocking(func() { close(entered) })
				<-release
			})
			assert.True(t, blocked.IsOnLoop())
			isReleased = true
		})
	})
	group.Go(func() {
		spinning.Run(func() {
			for !isReleased {
				spinning.Yield()
			}
		})
	})
	<-entered
	releasing.Run(func() { close(release) })
	group.Wait()
}

func TestDescriptorWakesABusyAndAnIdleLoop(t *testing.T) {
	task := startPool(t, 1).NewTask(nil)
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.NoError(t, task.WatchDescriptor(descriptor))
	defer task.UnwatchDescriptor(descriptor)
	poller := &task.loop.poller
	task.Run(func() {
		for _, isBusy := range []bool{true, false, true} {
			poller.runDuration, poller.windowEnd = idleDuration-1, readClock()
			if isBusy {
				poller.runDuration = busyDuration
			}
			poller.beginWindow(poller.windowEnd)
			assert.Equal(t, isBusy, poller.idleFile == nil)
			// The collection must stop the loop, even while that keeps its processor.
			go func() {
				runtime.GC()
				SignalEvent(descriptor, 7)
			}()
			task.Wait()
			assert.EqualValues(t, 7, TakeEvent(descriptor))
		}
	})
}

func TestLoopWithoutWorkGivesItsProcessorBack(t *testing.T) {
	task := startPool(t, 1).NewTask(nil)
	poller := &task.loop.poller
	task.Run(func() {
		poller.runDuration, poller.windowEnd = windowDuration, readClock()
		poller.beginWindow(poller.windowEnd)
		assert.Nil(t, poller.idleFile)
		assert.NotZero(t, poller.prepareSleep(), "the sleep needs an alarm")
		// A loop that waits for a processor counts as working, so one window may not suffice.
		for poller.idleFile == nil {
			task.Sleep(3 * windowDuration)
		}
	})
}

func TestTasksOfEachKindAreSpreadOverTheLoops(t *testing.T) {
	pool := startPool(t, 2)
	first, _, second := pool.NewTask("committer"), pool.NewTask("reader"), pool.NewTask("committer")
	require.NotSame(t, first.loop, second.loop)
	second.Run(func() {})
	require.Same(t, second.loop, pool.NewTask("committer").loop)
}
