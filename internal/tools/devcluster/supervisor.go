package devcluster

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"ecstore/internal/tools/clusterfile"
)

const (
	readyTimeout = 5 * time.Minute
	// stopTimeout is the time from SIGTERM to SIGKILL.
	stopTimeout      = 20 * time.Second
	pollInterval     = 20 * time.Millisecond
	progressInterval = 5 * time.Second
	logTailLineCount = 10
)

// child is a process that this supervisor started.
type child struct {
	description *clusterfile.Process
	process     *os.Process
	exited      chan struct{}
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// supervisor starts processes and stops them. It does not restart a process that exits.
type supervisor struct {
	progress io.Writer
	children []*child
}

// startProcesses starts processes, stores their IDs and waits until all are ready.
func (s *supervisor) startProcesses(ctx context.Context, processes []clusterfile.Process) error {
	firstIndex := len(s.children)
	for index := range processes {
		command, err := processes[index].Start()
		if err != nil {
			return err
		}
		started := &child{&processes[index], command.Process, make(chan struct{})}
		s.children = append(s.children, started)
		go func() {
			command.Wait()
			close(started.exited)
		}()
	}
	return s.waitUntilReady(ctx, s.children[firstIndex:])
}

func (s *supervisor) waitUntilReady(ctx context.Context, children []*child) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	progressTime := time.Now()
	for readyCount := 0; readyCount < len(children); {
		next := children[readyCount].description
		err := next.CheckReady(ctx)
		if err == nil {
			readyCount++
			continue
		}
		if index := slices.IndexFunc(s.children, (*child).hasExited); index >= 0 {
			failed := s.children[index].description
			return fmt.Errorf("%s exited during start-up; %s", failed.ID, readLogTail(failed))
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%s is not ready: %w; %s", next.ID, ctx.Err(), readLogTail(next))
		}
		if time.Since(progressTime) > progressInterval {
			fmt.Fprintf(s.progress, "Waiting for %s (%d of %d ready): %v\n", next.ID, readyCount, len(children), err)
			progressTime = time.Now()
		}
		time.Sleep(pollInterval)
	}
	return nil
}

func readLogTail(process *clusterfile.Process) string {
	data, err := os.ReadFile(process.GetLogPath())
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return process.GetLogPath() + " ends with:\n" + strings.Join(lines[max(len(lines)-logTailLineCount, 0):], "\n")
}

// stopProcesses ends the children and the current instance of each listed process, which another
// program may have restarted. That instance is found by its directory lock, because the process ID
// in cluster.json may by now belong to an unrelated process.
func (s *supervisor) stopProcesses(listed []clusterfile.Process) {
	// The control plane stops last, so that the others do not log its absence.
	for _, isControl := range []bool{false, true} {
		signalAll := func(signal syscall.Signal) (runningCount int) {
			for _, started := range s.children {
				if (started.description.Role == clusterfile.RoleControl) == isControl && !started.hasExited() {
					started.process.Signal(signal)
					runningCount++
				}
			}
			for _, process := range listed {
				if pid := process.FindLockHolder(); pid > 1 && (process.Role == clusterfile.RoleControl) == isControl {
					syscall.Kill(pid, signal)
					runningCount++
				}
			}
			return runningCount
		}
		signalAll(syscall.SIGTERM)
		signalAll(syscall.SIGCONT)
		waitForExit := func() {
			for deadline := time.Now().Add(stopTimeout); signalAll(0) > 0 && time.Now().Before(deadline); {
				time.Sleep(pollInterval)
			}
		}
		waitForExit()
		signalAll(syscall.SIGKILL)
		waitForExit()
	}
}
