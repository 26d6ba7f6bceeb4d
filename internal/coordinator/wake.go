package coordinator

import (
	"sync"
	"time"

	"ecstore/internal/base/cpuload"
	"ecstore/internal/base/finetimer"
)

// An Operation polls with WakeAfter. Each poll is an event, so a busy process spaces them, and an idle one makes them punctual.
const (
	// halfLoadWakeDelay is the shortest delay while half of the processor time is in use.
	halfLoadWakeDelay = 300 * time.Microsecond
	maxLoadWakeDelay  = 600 * time.Microsecond
	// An idle process can fire a Go timer runtimeTimerResolution late. From busyUtilization on, it rarely sleeps that long.
	runtimeTimerResolution = time.Millisecond
	busyUtilization        = 0.5
	// alarmMargin lets the alarm follow the Go timer, which the end of the event arms.
	alarmMargin = 20 * time.Microsecond
)

// alarm ends the sleep of the runtime at the uptime dueTime. One serves the whole process.
var alarm struct {
	mutex   sync.Mutex
	timer   finetimer.Timer
	dueTime time.Duration
}

// WakeAfter implements quorum.Sender.
func (r *Run) WakeAfter(delay time.Duration) {
	utilization := cpuload.GetUtilization()
	delay = max(delay, cpuload.ScaleInterval(utilization, halfLoadWakeDelay, maxLoadWakeDelay))
	r.schedule.wake = r.now + delay
	if delay < runtimeTimerResolution && utilization < busyUtilization {
		setAlarm(delay + alarmMargin)
	}
}

// setAlarm keeps an earlier alarm, which leaves the later timer to the runtime.
func setAlarm(delay time.Duration) {
	alarm.mutex.Lock()
	defer alarm.mutex.Unlock()
	if now := getUptime(); alarm.dueTime <= now || now+delay < alarm.dueTime {
		alarm.dueTime = now + delay
		alarm.timer.WakePollerAfter(delay)
	}
}
