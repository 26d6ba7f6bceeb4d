package devclustertest

import (
	"bytes"
	"os"
	"syscall"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
)

// SendSignal sends signal to the process group of each named process.
func (c *Cluster) SendSignal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.GetProcess(name).SignalGroup(signal))
	}
}

// SetFaults returns once the named processes have applied settings. None of them may be paused.
func (c *Cluster) SetFaults(settings fault.Settings, names ...string) {
	c.t.Helper()
	previousCounts := map[string]int{}
	for _, name := range names {
		previousCounts[name] = c.countFaultReloads(name)
		path, _ := c.GetProcess(name).LookupFlag("--fault-file")
		require.NoError(c.t, fault.WriteSettings(path, settings))
	}
	c.SendSignal(syscall.SIGUSR1, names...)
	for _, name := range names {
		c.WaitUntil(name+" has applied its fault settings", func() bool { return c.countFaultReloads(name) > previousCounts[name] })
	}
}

func (c *Cluster) countFaultReloads(name string) int {
	log, err := os.ReadFile(c.GetProcess(name).GetLogPath())
	require.NoError(c.t, err)
	return bytes.Count(log, []byte("fault settings applied"))
}
