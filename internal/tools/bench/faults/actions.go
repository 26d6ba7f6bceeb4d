package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"

	"ecstore/internal/base/fault"
	"ecstore/internal/base/interruptible"
)

// action begins and ends one fault on one process. After end, the process serves again.
type action struct{ begin, end func() error }

// newAction returns the steps of spec on t. For a Restore, the snapshot must exist.
func newAction(spec *Fault, t *target, random *rand.Rand) action {
	kill := func() error { return t.stop(syscall.SIGKILL) }
	switch spec.Kind {
	case Pause:
		return action{t.pause, t.resume}
	case Kill:
		return action{kill, t.start}
	case Restart:
		return action{func() error { return t.stop(syscall.SIGTERM) }, t.start}
	case Wipe:
		return action{kill, t.startWithEmptyDisk}
	case LoseFlash:
		return action{kill, func() error { return errors.Join(t.replaceFlashDirectories(), t.start()) }}
	case Restore:
		return action{kill, func() error { return errors.Join(t.restoreSnapshot(), t.start()) }}
	case Corrupt:
		return action{func() error { return corruptFiles(t.DataDirectory, spec.ByteCount, random) }, t.restartAfterCorruption}
	default:
		return action{func() error { return t.applySettings(spec.buildSettings()) }, func() error { return t.applySettings(fault.Settings{}) }}
	}
}

func (t *target) startWithEmptyDisk() error {
	return errors.Join(createEmptyDirectory(t.DataDirectory), t.start())
}

// restartAfterCorruption exposes damage to files that are read only at start-up,
// while the server still counts as a data loss. A server that exits because of
// the damage gets an empty disk, as it would from an operator.
func (t *target) restartAfterCorruption() error {
	if t.isRunning() {
		if err := t.stop(syscall.SIGKILL); err != nil {
			return err
		}
	}
	if err := t.start(); !errors.Is(err, errExited) {
		return err
	}
	t.replacedDiskCount.Add(1)
	return t.startWithEmptyDisk()
}

// runFault applies spec to t, and ends it after its duration or with loadCtx.
func (i *Injector) runFault(loadCtx context.Context, spec Fault, t *target, random *rand.Rand) *Event {
	t.faultMutex.Lock()
	defer t.faultMutex.Unlock()
	if spec.Kind != Restore {
		return i.performAction(loadCtx, &spec, t, newAction(&spec, t, random))
	}
	// The snapshot ages for the fault's duration, and then replaces the disk at once.
	copying := i.performAction(loadCtx, &Fault{Kind: Pause}, t, action{func() error { return errors.Join(t.pause(), t.takeSnapshot()) }, t.resume})
	if copying.Error != "" {
		return copying
	}
	interruptible.Sleep(loadCtx, spec.Duration)
	spec.Duration = 0
	restoring := i.performAction(loadCtx, &spec, t, newAction(&spec, t, random))
	copying.impairedUntil = restoring.Began
	return restoring
}

// performAction runs both steps of steps, spec.Duration apart, and records their times.
func (i *Injector) performAction(loadCtx context.Context, spec *Fault, t *target, steps action) *Event {
	event := &Event{Kind: spec.Kind, Process: t.ID, Role: t.Role, Parameters: spec.describeParameters(),
		Began: i.readClock(), isTolerable: spec.Kind == Skew || spec.Kind.lowersCapacity() || (spec.Kind == Lag && spec.Delay < stallDelay)}
	i.addEvent(event)
	err := steps.begin()
	event.Applied = i.readClock()
	if err == nil {
		interruptible.Sleep(loadCtx, spec.Duration)
	}
	event.Ending = i.readClock()
	// The end step runs even after an error, so that no process stays paused or stopped.
	event.setError(errors.Join(err, steps.end()))
	event.Available = i.readClock()
	return event
}
