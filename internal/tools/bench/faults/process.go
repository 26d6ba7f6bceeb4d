package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"ecstore/internal/base/fault"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/tools/clusterfile"
)

const (
	processPollInterval = 20 * time.Millisecond
	stopTimeout         = 30 * time.Second
	startTimeout        = 2 * time.Minute
)

var errExited = errors.New("the process has exited")

// target is a process of the cluster.
type target struct {
	clusterPath  string
	adminAddress string // of the first server; empty for another system's process
	faultFile    string
	// faultMutex is held from a fault's start until the process is available again.
	faultMutex sync.Mutex
	// replacedDiskCount counts the times that corruption made the process exit.
	replacedDiskCount atomic.Int64

	mutex sync.Mutex // protects PID and startTime; the other fields of Process never change
	clusterfile.Process
	// startTime, in clock ticks since boot, distinguishes the process from a later process or thread with its PID.
	startTime uint64
}

func newTarget(process clusterfile.Process, clusterPath string) *target {
	result := &target{Process: process, clusterPath: clusterPath, startTime: readProcessStat(process.PID).Starttime}
	result.adminAddress = process.ListServers()[0].AdminAddress
	result.faultFile, _ = process.LookupFlag("--fault-file")
	return result
}

func (t *target) getProcess() *clusterfile.Process {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	process := t.Process
	return &process
}

// readStat returns the zero value if the process does not exist.
func (t *target) readStat() procfs.ProcStat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stat := readProcessStat(t.PID); stat.Starttime == t.startTime {
		return stat
	}
	return procfs.ProcStat{}
}

// readProcessStat returns the zero value if pid is not in use.
func readProcessStat(pid int) procfs.ProcStat {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}
	}
	stat, _ := process.Stat()
	return stat
}

// isRunning reports whether the PID belongs to a process with a live thread.
func (t *target) isRunning() bool {
	stat := t.readStat()
	return stat.NumThreads > 1 || (stat.NumThreads == 1 && stat.State != "Z" && stat.State != "X")
}

func (t *target) isPaused() bool { return t.readStat().State == "T" }

// checkIdentity guards against a stale cluster file, whose PID may belong to
// another program by now. Only the arguments are compared, because an
// interpreter puts its own name in front of a script's.
func (t *target) checkIdentity() error {
	pid := t.getProcess().PID
	process, err := procfs.NewProc(pid)
	if err != nil || len(t.Argv) == 0 {
		return fmt.Errorf("process %s (pid=%d) is not running or has no argv", t.ID, pid)
	}
	commandLine, _ := process.CmdLine() // empty on an error, which fails the comparison
	if len(commandLine) < len(t.Argv) || !slices.Equal(commandLine[len(commandLine)-len(t.Argv)+1:], t.Argv[1:]) {
		return fmt.Errorf("pid=%d is not running the argv of process %s", pid, t.ID)
	}
	return nil
}

func (t *target) sendSignal(signal syscall.Signal) error { return t.getProcess().SignalGroup(signal) }

func (t *target) applySettings(settings fault.Settings) error {
	if err := fault.WriteSettings(t.faultFile, settings); err != nil {
		return err
	}
	return t.sendSignal(syscall.SIGUSR1)
}

// stop sends signal and waits until the process has released its ports and files.
func (t *target) stop(signal syscall.Signal) error {
	return t.signalAndWait(signal, func() bool { return !t.isRunning() })
}

func (t *target) pause() error { return t.signalAndWait(syscall.SIGSTOP, t.isPaused) }

func (t *target) resume() error { return t.sendSignal(syscall.SIGCONT) }

func (t *target) signalAndWait(signal syscall.Signal, hasTakenEffect func() bool) error {
	if err := t.sendSignal(signal); err != nil {
		return err
	}
	err := waitUntil(context.Background(), stopTimeout, processPollInterval, func(context.Context) (bool, error) { return hasTakenEffect(), nil })
	if err != nil {
		return fmt.Errorf("wait for the effect of %q: %w", signal, err)
	}
	return nil
}

// start runs the process again, publishes its PID and waits until it serves.
func (t *target) start() error {
	if t.isRunning() {
		return errors.New("the previous process is still running")
	}
	process := t.getProcess()
	command, err := process.Start()
	if err != nil {
		return err
	}
	go command.Wait() // only reaps; isRunning detects an exit
	t.mutex.Lock()
	t.PID, t.startTime = process.PID, readProcessStat(process.PID).Starttime
	t.mutex.Unlock()
	if err := publishPID(t.clusterPath, process); err != nil {
		return err
	}
	err = waitUntil(context.Background(), startTimeout, processPollInterval, func(ctx context.Context) (bool, error) {
		if !t.isRunning() {
			return false, errExited
		}
		return t.isServing(ctx), nil
	})
	if err != nil {
		return fmt.Errorf("wait for start-up: %w", err)
	}
	return nil
}

func (t *target) isServing(ctx context.Context) bool {
	if t.adminAddress != "" {
		return t.CheckReady(ctx) == nil
	}
	if t.Address == "" {
		return true
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", t.Address)
	return err == nil && connection.Close() == nil
}

var clusterFileMutex sync.Mutex

// publishPID reads the file before it writes, because the launcher may have added processes.
func publishPID(clusterPath string, process *clusterfile.Process) error {
	clusterFileMutex.Lock()
	defer clusterFileMutex.Unlock()
	cluster, err := clusterfile.Read(clusterPath)
	if err != nil {
		return err
	}
	for index := range cluster.Processes {
		if cluster.Processes[index].ID == process.ID {
			cluster.Processes[index].PID = process.PID
		}
	}
	return clusterfile.Write(clusterPath, cluster)
}

// waitUntil polls isDone until it returns true or an error, ctx ends or timeout passes.
func waitUntil(ctx context.Context, timeout, interval time.Duration, isDone func(context.Context) (bool, error)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("not done after %s", timeout))
	defer cancel()
	for {
		if done, err := isDone(ctx); done || err != nil {
			return err
		}
		if !interruptible.Sleep(ctx, interval) {
			return context.Cause(ctx)
		}
	}
}
