package eventloop

import (
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// clockOrigin makes every result of readClock positive.
var clockOrigin = time.Now().Add(-time.Second)

func readClock() time.Duration { return time.Since(clockOrigin) }

// timerList holds the tasks that have a wakeTime. They are few, so it is not sorted. It is guarded by loop.mutex.
type timerList struct {
	tasks []*Task
	// alarmTime is the expiration for which the timerfd is armed, or 0.
	alarmTime time.Duration
	// latestAlarmTime, unless it is 0, counts as the wakeTime of the loop itself.
	latestAlarmTime time.Duration
}

// setWakeTime takes 0 to cancel the timer of t.
func (l *timerList) setWakeTime(t *Task, wakeTime time.Duration) {
	if t.wakeTime == 0 && wakeTime != 0 {
		l.tasks = append(l.tasks, t)
	} else if t.wakeTime != 0 && wakeTime == 0 {
		index := slices.Index(l.tasks, t)
		l.tasks = slices.Delete(l.tasks, index, index+1)
	}
	t.wakeTime = wakeTime
}

func (l *timerList) expireTimers() {
	if len(l.tasks) == 0 && l.alarmTime == 0 {
		return
	}
	now := readClock()
	if l.alarmTime <= now {
		l.alarmTime = 0
	}
	l.tasks = slices.DeleteFunc(l.tasks, func(t *Task) bool {
		if t.wakeTime > now {
			return false
		}
		t.wakeTime = 0
		t.wakeLocked()
		return true
	})
}

// armAlarm makes the timerfd expire at the earliest wakeTime and at no other, because a needless wake-up costs more than this call.
func (l *timerList) armAlarm(descriptor int) {
	earliest := l.latestAlarmTime
	for _, t := range l.tasks {
		if earliest == 0 || t.wakeTime < earliest {
			earliest = t.wakeTime
		}
	}
	if earliest == l.alarmTime {
		return
	}
	var setting unix.ItimerSpec
	if earliest != 0 {
		setting.Value = unix.NsecToTimespec(int64(max(earliest-readClock(), 1)))
	}
	l.alarmTime = earliest
	// The arguments are valid, so the call cannot fail.
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}
