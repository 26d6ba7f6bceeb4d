package cpuload

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyThreadsWithoutGoroutinesKeepTheMonitorSlack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0); errno != 0 {
		t.Skip("a build with cgo cannot change all threads")
	}
	earlierThreads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	defaultSlack := getTimerSlack()
	SlowRuntimeMonitor()
	var slacks sync.Map
	runOnEveryThread(func() { slacks.Store(strconv.Itoa(unix.Gettid()), getTimerSlack()) })
	slowCount := 0
	for _, thread := range earlierThreads {
		if slack, runsGoroutines := slacks.Load(thread.Name()); runsGoroutines {
			require.Equal(t, defaultSlack, slack, "thread_id=%s", thread.Name())
		} else if text, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns"); err != nil {
			t.Skip("reading the slack of another thread needs CAP_SYS_NICE")
		} else if strings.TrimSpace(string(text)) == strconv.Itoa(int(monitorSlack)) {
			slowCount++
		}
	}
	require.Positive(t, slowCount)
}
