package devclustertest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/coordinator"
	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster"
)

const (
	// spareNodeCount nodes can be added to a cluster within its reserved ports.
	spareNodeCount = 10
	waitTimeout    = 3 * time.Minute
	pollInterval   = 20 * time.Millisecond
)

// Options configures Start.
type Options struct {
	// Binary runs the cluster. Default: that of BuildBinary, which RunCommand always uses.
	Binary string
	// NodeCount defaults to 14.
	NodeCount int
	// Arguments are further flags of `ecstore dev`.
	Arguments []string
	// PrepareDirectory, if not nil, fills the directory before the first launch.
	PrepareDirectory func(directory string, basePort int)
}

// Cluster is a running `ecstore dev`. Its methods fail the test on any error.
type Cluster struct {
	// Cluster is the content of cluster.json.
	*clusterfile.Cluster
	Directory string

	t              testing.TB
	binary         string
	arguments      []string
	launcher       *exec.Cmd
	launcherExited chan struct{}
}

// Start runs a cluster in a temporary directory until the test ends.
func Start(t testing.TB, options Options) *Cluster {
	nodeCount := cmp.Or(options.NodeCount, devcluster.DefaultConfig.NodeCount)
	basePort := testport.Reserve(t, devcluster.CountPorts(nodeCount+spareNodeCount))
	c := &Cluster{Directory: t.TempDir(), t: t, binary: cmp.Or(options.Binary, BuildBinary(t))}
	c.arguments = append([]string{"dev", "--dir", c.Directory, "--nodes", strconv.Itoa(nodeCount), "--base-port", strconv.Itoa(basePort)}, options.Arguments...)
	if options.PrepareDirectory != nil {
		options.PrepareDirectory(c.Directory, basePort)
	}
	t.Cleanup(c.Stop)
	t.Cleanup(c.reportProblems)
	c.Launch()
	return c
}

// Launch runs the launcher again, after Stop or KillAll, and waits until the cluster is ready.
func (c *Cluster) Launch() {
	path := filepath.Join(c.Directory, clusterfile.FileName)
	require.NoError(c.t, os.RemoveAll(path))
	var output bytes.Buffer
	launcher, exited := exec.Command(c.binary, c.arguments...), make(chan struct{})
	launcher.Stdout, launcher.Stderr = &output, &output
	require.NoError(c.t, launcher.Start())
	c.launcher, c.launcherExited = launcher, exited
	go func() {
		launcher.Wait()
		close(exited)
	}()
	for {
		if _, err := os.Stat(path); err == nil {
			c.Reload()
			return
		}
		select {
		case <-exited:
			c.t.Fatalf("ecstore dev exited:\n%s", &output)
		case <-time.After(pollInterval):
		}
	}
}

// Reload reads cluster.json again, after another program has changed it.
func (c *Cluster) Reload() {
	cluster, err := clusterfile.Read(c.Directory)
	require.NoError(c.t, err)
	c.Cluster = cluster
}

// Stop ends the launcher with SIGTERM, which stops every process.
func (c *Cluster) Stop() {
	if c.launcher != nil {
		c.launcher.Process.Signal(syscall.SIGTERM)
		<-c.launcherExited
	}
}

// KillAll ends the launcher and every process with SIGKILL.
func (c *Cluster) KillAll() {
	require.NoError(c.t, c.launcher.Process.Kill())
	<-c.launcherExited
	var names []string
	for _, process := range c.Processes {
		names = append(names, process.ID)
	}
	c.Kill(names...)
}

// GetProcess returns the process with a name such as "storage-3".
func (c *Cluster) GetProcess(name string) *clusterfile.Process {
	index := slices.IndexFunc(c.Processes, func(process clusterfile.Process) bool { return process.ID == name })
	require.GreaterOrEqual(c.t, index, 0, "cluster.json has no process %q", name)
	return &c.Processes[index]
}

// Kill sends SIGKILL to those of the named processes that run, and waits until they have ended.
func (c *Cluster) Kill(names ...string) { c.endProcesses(syscall.SIGKILL, names) }

// Terminate is Kill with SIGTERM.
func (c *Cluster) Terminate(names ...string) { c.endProcesses(syscall.SIGTERM, names) }

func (c *Cluster) endProcesses(signal syscall.Signal, names []string) {
	for _, name := range names {
		if pid := c.GetProcess(name).FindLockHolder(); pid != 0 {
			require.NoError(c.t, syscall.Kill(pid, signal))
		}
	}
	for _, name := range names {
		// The kernel can release the directory lock of a killed process before its ports.
		process := c.GetProcess(name)
		peerAddress, hasPeerAddress := process.LookupFlag("--peer-address")
		require.Eventually(c.t, func() bool {
			return process.FindLockHolder() == 0 && isPortFree(process.Address) && isPortFree(c.GetAdminAddress(name)) &&
				(!hasPeerAddress || isPortFree(peerAddress))
		}, waitTimeout, pollInterval)
	}
}

func isPortFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}

// Restart starts killed processes again, updates cluster.json and waits until they are ready.
// A proxy need not reach the storage servers.
func (c *Cluster) Restart(names ...string) {
	for _, name := range names {
		command, err := c.GetProcess(name).Start()
		require.NoError(c.t, err)
		go command.Wait()
	}
	require.NoError(c.t, clusterfile.Write(filepath.Join(c.Directory, clusterfile.FileName), c.Cluster))
	for _, name := range names {
		process := c.GetProcess(name)
		isReady := assert.Eventually(c.t, func() bool {
			err := process.CheckReady(c.t.Context())
			return err == nil || strings.Contains(err.Error(), coordinator.ErrTooFewServers.Error())
		}, waitTimeout, pollInterval, "%s is not ready", name)
		if !isReady {
			content, _ := os.ReadFile(process.GetLogPath())
			c.t.Fatalf("the log of %s ends with:\n%s", name, content[max(0, len(content)-8<<10):])
		}
	}
}

// WaitUntil polls condition on the calling goroutine, so condition may fail the test.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

// GetAdminAddress returns the HOST:PORT of the admin server of the named process.
func (c *Cluster) GetAdminAddress(name string) string {
	address, _ := c.GetProcess(name).LookupFlag("--admin-address")
	return address
}

// RunCommand runs an ecstore command with this cluster's --dir and returns its standard output.
func (c *Cluster) RunCommand(arguments ...string) string {
	output, err := c.TryCommand(arguments...)
	require.NoError(c.t, err)
	return output
}

// TryCommand is RunCommand for a command that may fail. The error contains the standard error output.
func (c *Cluster) TryCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, BuildBinary(c.t), append(arguments, "--dir", c.Directory)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("ecstore %v: %w: %s", arguments, err, &errorOutput)
	}
	return string(output), err
}
