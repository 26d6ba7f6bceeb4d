// Package usage measures the CPU time and memory of a local cluster's process
// groups, and describes the hardware, from /proc.
package usage

import (
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"ecstore/internal/tools/clusterfile"
)

// Role is the resource use of all process groups with one role.
type Role struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakRSSBytes is the highest peak resident set of one process group since it started.
	PeakRSSBytes uint64 `json:"peak_rss_bytes"`
}

// processIdentity distinguishes processes that reuse a PID.
type processIdentity struct {
	pid       int
	startTime uint64
}

// Monitor samples periodically, so that a process killed during the run loses
// at most one interval of its CPU time.
type Monitor struct {
	listProcesses func() []clusterfile.Process
	cpuSeconds    map[processIdentity]float64
	roles         map[string]Role
	stop          chan struct{}
	sampling      sync.WaitGroup
}

// StartMonitor starts measuring the process groups that listProcesses returns
// at each sample.
func StartMonitor(listProcesses func() []clusterfile.Process) *Monitor {
	monitor := &Monitor{listProcesses: listProcesses, cpuSeconds: map[processIdentity]float64{},
		roles: map[string]Role{}, stop: make(chan struct{})}
	monitor.takeSample()
	clear(monitor.roles) // the first sample is the baseline
	interval := max(time.Second, time.Duration(len(listProcesses()))*10*time.Millisecond)
	monitor.sampling.Go(func() {
		for {
			select {
			case <-monitor.stop:
				return
			case <-time.After(interval):
				monitor.takeSample()
			}
		}
	})
	return monitor
}

// Stop takes a last sample and returns the use since StartMonitor, by role.
func (m *Monitor) Stop() map[string]Role {
	close(m.stop)
	m.sampling.Wait()
	m.takeSample()
	return m.roles
}

func (m *Monitor) takeSample() {
	rolesByGroup := map[int]string{}
	for _, process := range m.listProcesses() {
		if process.PID > 0 {
			rolesByGroup[process.PID] = process.Role
		}
	}
	if len(rolesByGroup) == 0 {
		return
	}
	processes, _ := procfs.AllProcs() // without /proc the report has no roles
	groupRSS := map[int]uint64{}
	for _, process := range processes {
		// getpgid costs a small fraction of parsing the stat file.
		if group, _ := syscall.Getpgid(process.PID); rolesByGroup[group] == "" {
			continue
		}
		stat, err := process.Stat()
		roleName, isMember := rolesByGroup[stat.PGRP]
		if err != nil || !isMember {
			continue
		}
		if status, err := process.NewStatus(); err == nil {
			groupRSS[stat.PGRP] += status.VmHWM
		}
		identity, role := processIdentity{stat.PID, stat.Starttime}, m.roles[roleName]
		role.CPUSeconds += stat.CPUTime() - m.cpuSeconds[identity]
		role.PeakRSSBytes = max(role.PeakRSSBytes, groupRSS[stat.PGRP])
		m.cpuSeconds[identity], m.roles[roleName] = stat.CPUTime(), role
	}
}

// GetOwnCPUTime returns the user and system CPU time of this process.
func GetOwnCPUTime() time.Duration {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // fails only for invalid arguments
	return time.Duration(own.Utime.Nano() + own.Stime.Nano())
}

// Hardware describes the machine that runs the load generator.
type Hardware struct {
	CPUModel    string `json:"cpu_model"`
	CPUCount    int    `json:"cpu_count"`
	MemoryBytes uint64 `json:"memory_bytes"`
	Kernel      string `json:"kernel"`
}

// DescribeHardware leaves a field empty if /proc does not provide it.
func DescribeHardware() Hardware {
	hardware := Hardware{CPUCount: runtime.NumCPU()}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return hardware
	}
	if cpus, err := proc.CPUInfo(); err == nil && len(cpus) > 0 {
		hardware.CPUModel = cpus[0].ModelName
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemTotalBytes != nil {
		hardware.MemoryBytes = *memory.MemTotalBytes
	}
	if release, err := proc.SysctlStrings("kernel.osrelease"); err == nil {
		hardware.Kernel = strings.Join(release, " ")
	}
	return hardware
}
