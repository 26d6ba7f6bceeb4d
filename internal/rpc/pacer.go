package rpc

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The experiment switches select the designs that journal/rpc-batching.md compares.
var (
	experimentWriterPerConnection = hasExperiment("writer")
	experimentDirectWrite         = hasExperiment("direct")
	experimentReplyClocked        = hasExperiment("clocked")
	experimentOrdinarySyscalls    = hasExperiment("syscall")
	experimentSkipEAGAIN          = hasExperiment("skipread")
	experimentGoTimer             = hasExperiment("gotimer")
	experimentNanosleep           = hasExperiment("nanosleep")
	experimentShards              = hasExperiment("shards")
	experimentInterval, _         = strconv.Atoi(os.Getenv("RPC_INTERVAL_US"))
)

func hasExperiment(name string) bool { return strings.Contains(os.Getenv("RPC_DESIGN"), name) }

type pacer struct {
	timer      *os.File
	descriptor uintptr
	lastSweep  time.Duration
	expiration [8]byte
}

func (p *pacer) waitForSweep() {
	if experimentInterval == 0 {
		return
	}
	if delay := p.lastSweep + time.Duration(experimentInterval)*time.Microsecond - readClock(); delay > 0 {
		p.sleepFor(delay)
	}
	p.lastSweep = readClock()
}

func (p *pacer) sleepFor(delay time.Duration) {
	if experimentGoTimer {
		time.Sleep(delay)
		return
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	if experimentNanosleep {
		unix.Nanosleep(&setting.Value, nil)
		return
	}
	if p.timer == nil {
		descriptor, _ := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		p.descriptor, p.timer = uintptr(descriptor), os.NewFile(uintptr(descriptor), "timerfd")
	}
	syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, p.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	p.timer.Read(p.expiration[:])
}

func (p *pacer) recordSweep(linkCount, frameCount int) {}
func (p *pacer) closeTimer()                           { p.timer.Close() }
