package fault

import (
	"sync"
	"time"
)

// sleepSlack is the idle time that a throttle makes up for, since a sleep lasts about that much too long.
const sleepSlack = 2 * time.Millisecond

// throttle models a device that serves one user at a time, in order of arrival.
type throttle struct {
	mutex   sync.Mutex
	busyEnd time.Time
}

// occupyDevice returns once the device has served amount, at ratePerSecond. A rate of 0 is unlimited.
func (t *throttle) occupyDevice(amount, ratePerSecond int) {
	if ratePerSecond == 0 {
		return
	}
	t.mutex.Lock()
	if earliestStart := time.Now().Add(-sleepSlack); t.busyEnd.Before(earliestStart) {
		t.busyEnd = earliestStart
	}
	t.busyEnd = t.busyEnd.Add(time.Duration(amount) * time.Second / time.Duration(ratePerSecond))
	end := t.busyEnd
	t.mutex.Unlock()
	time.Sleep(time.Until(end))
}

// IsDiskSlow reports whether every read of a fragment must call WaitForDiskRead, as if there were no page cache.
func (i *Injector) IsDiskSlow() bool {
	settings := i.getSnapshot()
	return settings.DiskReadsPerSecond > 0 || settings.DiskLatencyMilliseconds > 0
}

// WaitForDiskRead lasts as long as one read of the slow disk, with its queueing.
func (i *Injector) WaitForDiskRead() {
	if settings := i.getSnapshot(); i != nil {
		i.disk.occupyDevice(1, settings.DiskReadsPerSecond)
		time.Sleep(time.Duration(settings.DiskLatencyMilliseconds) * time.Millisecond)
	}
}

// Direction is one half of a full-duplex link.
type Direction int

// The directions, as seen from this process.
const (
	Inbound Direction = iota
	Outbound
)

const bytesPerMegabit = 125_000

// IsLinkLimited reports whether RPC traffic must call WaitForLink.
func (i *Injector) IsLinkLimited() bool { return i.getSnapshot().LinkMegabitsPerSecond > 0 }

// WaitForLink lasts until the limited link has carried byteCount bytes in direction.
func (i *Injector) WaitForLink(direction Direction, byteCount int) {
	if i != nil {
		i.link[direction].occupyDevice(byteCount, i.getSnapshot().LinkMegabitsPerSecond*bytesPerMegabit)
	}
}
