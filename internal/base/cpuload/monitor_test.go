package cpuload

import (
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestThreadRestoresItsTimerSlack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0); errno != 0 {
		t.Skip("a build with cgo cannot change all threads")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	expected := getTimerSlack()
	defer syscall.AllThreadsSyscall(syscall.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(expected), 0)
	SlowRuntimeMonitor()
	require.Equal(t, monitorSlack, getTimerSlack())
	RestoreTimerSlack()
	require.Equal(t, expected, getTimerSlack())
}
