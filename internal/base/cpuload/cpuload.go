// Package cpuload measures the utilization of the processors that this process may use.
package cpuload

import (
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// sampleInterval spans ten of the ticks in which the kernel reports the time of a processor.
	sampleInterval = 100 * time.Millisecond
	// smoothingTime is the time over which the utilization is averaged.
	smoothingTime = 400 * time.Millisecond
)

// sample holds cumulative times, in seconds.
type sample struct {
	time time.Time
	// processSeconds is the CPU time of this process, divided by GOMAXPROCS.
	processSeconds float64
	// idleSeconds and totalSeconds are sums over the processors in the affinity mask. Both are 0 if they are unknown.
	idleSeconds, totalSeconds float64
}

// Meter is safe for concurrent use. The zero Meter is ready for use. It samples only when it is asked, so an
// idle process pays nothing.
type Meter struct {
	mutex       sync.Mutex
	previous    sample
	utilization float64
}

// GetUtilization returns a value from 0 to 1: the recent utilization of the processors by all processes, or that of
// GOMAXPROCS by this process if it is higher. The latter covers the quota of a control group, which GOMAXPROCS follows.
func (m *Meter) GetUtilization() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.previous.time) >= sampleInterval {
		m.addSample(readSample())
	}
	return m.utilization
}

func (m *Meter) addSample(current sample) {
	if !m.previous.time.IsZero() {
		weight := min(current.time.Sub(m.previous.time).Seconds()/smoothingTime.Seconds(), 1)
		m.utilization += weight * (computeUtilization(m.previous, current) - m.utilization)
	}
	m.previous = current
}

// computeUtilization returns 1 if the kernel reports no times, because a caller that saves CPU time needlessly loses only latency.
func computeUtilization(previous, current sample) float64 {
	totalSeconds := current.totalSeconds - previous.totalSeconds
	if totalSeconds <= 0 {
		return 1
	}
	machineShare := 1 - (current.idleSeconds-previous.idleSeconds)/totalSeconds
	processShare := (current.processSeconds - previous.processSeconds) / current.time.Sub(previous.time).Seconds()
	return min(max(machineShare, processShare, 0), 1)
}

func readSample() sample {
	current := sample{time: time.Now()}
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	current.processSeconds = time.Duration(usage.Utime.Nano()+usage.Stime.Nano()).Seconds() / float64(runtime.GOMAXPROCS(0))

	// After any error the times of the processors stay unknown.
	var affinity unix.CPUSet
	_ = unix.SchedGetaffinity(0, &affinity)
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return current
	}
	statistics, _ := fileSystem.Stat()
	for index, times := range statistics.CPU {
		if affinity.IsSet(int(index)) {
			idleSeconds := times.Idle + times.Iowait
			current.idleSeconds += idleSeconds
			current.totalSeconds += idleSeconds + times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
		}
	}
	return current
}
