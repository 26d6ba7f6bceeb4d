package faults

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/clusterfile"
)

func TestReusedPIDIsNotTheStoppedProcess(t *testing.T) {
	time.Sleep(20 * time.Millisecond) // The start times of the two processes have a resolution of 10 ms.
	process := clusterfile.Process{Argv: []string{"sleep", "600"}}
	command, err := process.Start()
	require.NoError(t, err)
	go command.Wait()
	stopped := newTarget(process, "")
	require.True(t, stopped.isRunning())
	require.NoError(t, stopped.stop(syscall.SIGKILL))
	stopped.PID = os.Getpid()
	require.False(t, stopped.isRunning())
}
