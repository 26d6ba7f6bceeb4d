// Package cpuload measures how busy the processors of this process are, so that batches grow only when processor time is
// short. journal/batching-by-load.md has the measurements.
package cpuload

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// sampleInterval covers ten of the ticks in which the kernel reports idle time.
	sampleInterval = 100 * time.Millisecond
	// A process that uses less than minProcessorShare of one processor cannot relieve its machine. It therefore skips
	// the machine's counters, which many small processes on one machine would spend much time on.
	minProcessorShare = 0.05
)

var (
	utilizationBits atomic.Uint64
	// isRequested says that GetUtilization was called since the last sample. Only then is another taken.
	isRequested atomic.Bool
	requests    = make(chan struct{}, 1)
	isStarted   atomic.Bool
)

// GetUtilization returns the busy share of the processors in the last 100 ms or so, from 0 to 1. It is the higher of two shares:
// that of this process in its GOMAXPROCS, and that of all processes in the processors which this one may use. It is 0 before
// Start, and at first after a pause in the calls. It costs two loads from memory.
func GetUtilization() float64 {
	if !isRequested.Load() && isStarted.Load() {
		isRequested.Store(true)
		select {
		case requests <- struct{}{}:
		default:
		}
	}
	return math.Float64frombits(utilizationBits.Load())
}

// Start measures the utilization until ctx ends, while it is being requested. Call it once in a process.
func Start(ctx context.Context) {
	isStarted.Store(true)
	go func() {
		for {
			select {
			case <-requests:
				sampleWhileRequested(ctx)
			case <-ctx.Done():
				return
			}
		}
	}()
}

func sampleWhileRequested(ctx context.Context) {
	defer utilizationBits.Store(0)
	previous, utilization := readProcessCounters(), 0.0
	for isRequested.Swap(false) && ctx.Err() == nil {
		time.Sleep(sampleInterval)
		current := readProcessCounters()
		if current.getProcessorsUsed(previous) >= minProcessorShare {
			current.addMachineCounters()
		}
		// The mean with the last value damps the feedback through the batch sizes.
		utilization = (utilization + current.getUtilization(previous, runtime.GOMAXPROCS(0))) / 2
		utilizationBits.Store(math.Float64bits(utilization))
		previous = current
	}
}

// counters holds cumulative times, in seconds.
type counters struct {
	readTime       time.Time
	processSeconds float64
	// machineSeconds and idleSeconds are sums over the allowed processors, or 0 if they were not read.
	machineSeconds, idleSeconds float64
}

func readProcessCounters() counters {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // The clock always exists.
	return counters{readTime: time.Now(), processSeconds: time.Duration(used.Nano()).Seconds()}
}

// addMachineCounters does nothing without /proc, which leaves the share of the process.
func (c *counters) addMachineCounters() {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	stat, _ := files.Stat() // An error leaves no processor in stat.
	for index, times := range stat.CPU {
		if allowed.IsSet(int(index)) {
			c.idleSeconds += times.Idle + times.Iowait
			c.machineSeconds += times.User + times.Nice + times.System + times.Idle + times.Iowait + times.IRQ + times.SoftIRQ + times.Steal
		}
	}
}

func (c counters) getProcessorsUsed(previous counters) float64 {
	return (c.processSeconds - previous.processSeconds) / c.readTime.Sub(previous.readTime).Seconds()
}

func (c counters) getUtilization(previous counters, processorCount int) float64 {
	utilization := c.getProcessorsUsed(previous) / float64(processorCount)
	if previous.machineSeconds != 0 && c.machineSeconds > previous.machineSeconds {
		utilization = max(utilization, 1-(c.idleSeconds-previous.idleSeconds)/(c.machineSeconds-previous.machineSeconds))
	}
	return min(utilization, 1)
}

// ScaleInterval returns the interval between batches at utilization, if that is unit at a utilization of one half. The fixed costs
// of the batches then take a constant share of the processor time that other work leaves. The result is at most limit.
func ScaleInterval(utilization float64, unit, limit time.Duration) time.Duration {
	if float64(unit)*utilization >= float64(limit)*(1-utilization) {
		return limit
	}
	return time.Duration(float64(unit) * utilization / (1 - utilization))
}
