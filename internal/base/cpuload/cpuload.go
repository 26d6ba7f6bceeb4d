// Package cpuload measures how busy the processors of this process are, so that batches grow only when processor time is
// short. journal/batching-by-load.md has the measurements.
package cpuload

import (
	"context"
	"math"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// /proc/stat has the idle time in these columns after the name of a processor, in units of tickDuration.
	idleColumn, iowaitColumn = 3, 4
	tickDuration             = 10 * time.Millisecond
	sampleInterval           = 15 * tickDuration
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

// GetUtilization returns the busy share of the processors in the last 300 ms or so, from 0 to 1. It is the higher of two shares:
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
		var stat statReader
		stat.file, _ = os.Open("/proc/stat")
		defer stat.file.Close()
		for {
			select {
			case <-requests:
				sampleWhileRequested(ctx, &stat)
			case <-ctx.Done():
				return
			}
		}
	}()
}

func sampleWhileRequested(ctx context.Context, stat *statReader) {
	defer utilizationBits.Store(0)
	previous, utilization := readProcessCounters(), 0.0
	for isRequested.Swap(false) && ctx.Err() == nil {
		time.Sleep(sampleInterval)
		RestoreTimerSlack()
		current := readProcessCounters()
		if current.getProcessorsUsed(previous) >= minProcessorShare {
			stat.addIdleTime(&current)
		}
		// The mean with the last value damps the feedback through the batch sizes.
		utilization = (utilization + current.getUtilization(previous, GetProcessorCount())) / 2
		utilizationBits.Store(math.Float64bits(utilization))
		previous = current
	}
}

// counters holds cumulative times.
type counters struct {
	readTime    time.Time
	processTime time.Duration
	// idleTime is the sum over the processorCount allowed processors. It is 0 if it was not read.
	idleTime       time.Duration
	processorCount int
}

func readProcessCounters() counters {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // The clock always exists.
	return counters{readTime: time.Now(), processTime: time.Duration(used.Nano())}
}

// statReader reads /proc/stat. A general parser of that file takes ten times as long as the kernel needs to produce it.
type statReader struct {
	// file is nil without /proc, which leaves the share of the process.
	file   *os.File
	buffer []byte
}

func (r *statReader) addIdleTime(c *counters) {
	var allowed unix.CPUSet
	if r.file == nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	count, _ := r.file.ReadAt(r.buffer, 0) // An error leaves no line.
	for count == len(r.buffer) {
		r.buffer = make([]byte, 2*count+4096)
		count, _ = r.file.ReadAt(r.buffer, 0)
	}
	c.idleTime, c.processorCount = sumIdleTime(string(r.buffer[:count]), &allowed)
}

// sumIdleTime adds up the times without work, and those of waiting for a disk, in the text of /proc/stat.
func sumIdleTime(text string, allowed *unix.CPUSet) (idleTime time.Duration, processorCount int) {
	for line := range strings.Lines(text) {
		line, isProcessor := strings.CutPrefix(line, "cpu")
		if !isProcessor {
			break
		}
		number, line, _ := strings.Cut(line, " ")
		if index, err := strconv.Atoi(number); err != nil || !allowed.IsSet(index) {
			continue
		}
		processorCount++
		for column := range iowaitColumn + 1 {
			number, line, _ = strings.Cut(line, " ")
			if column >= idleColumn {
				ticks, _ := strconv.ParseInt(number, 10, 64)
				idleTime += time.Duration(ticks) * tickDuration
			}
		}
	}
	return idleTime, processorCount
}

func (c counters) getProcessorsUsed(previous counters) float64 {
	return float64(c.processTime-previous.processTime) / float64(c.readTime.Sub(previous.readTime))
}

func (c counters) getUtilization(previous counters, maxProcessorCount int) float64 {
	utilization := c.getProcessorsUsed(previous) / float64(maxProcessorCount)
	if previous.idleTime != 0 && c.processorCount == previous.processorCount {
		idleProcessors := float64(c.idleTime-previous.idleTime) / float64(c.readTime.Sub(previous.readTime))
		utilization = max(utilization, 1-idleProcessors/float64(c.processorCount))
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
