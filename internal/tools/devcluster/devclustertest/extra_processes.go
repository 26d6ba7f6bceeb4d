package devclustertest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
)

// CloneProcess lists a stopped process with the role and flags of template, and with its own name, ports and empty directory.
// Restart starts it. A control member forms a control plane of its own.
func (c *Cluster) CloneProcess(template, name string) {
	process := *c.GetProcess(template)
	firstPort := testport.Reserve(c.t, 3)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", firstPort+offset) }
	faultFile, _ := process.LookupFlag("--fault-file")
	process.ID, process.PID, process.Address = name, 0, formatAddress(0)
	process.DataDirectory = filepath.Join(c.Directory, name)
	process.Argv = slices.Clone(process.Argv)
	c.Processes = append(c.Processes, process)
	for flag, value := range map[string]string{
		"--name": name, "--dir": process.DataDirectory, "--listen": process.Address, "--admin-address": formatAddress(1),
		"--peer-address": formatAddress(2), "--members": name + "=" + formatAddress(2),
		"--fault-file": filepath.Join(filepath.Dir(faultFile), name+".json"),
	} {
		c.SetFlag(name, flag, value)
	}
}

// SetFlag replaces the value of flag, if the named process has it, from the next start on.
func (c *Cluster) SetFlag(name, flag, value string) {
	arguments := c.GetProcess(name).Argv
	if index := slices.Index(arguments, flag); index >= 0 {
		arguments[index+1] = value
	}
}

// FormatAddressFlags returns the flags with which `node add` describes the named server.
func (c *Cluster) FormatAddressFlags(name string) []string {
	return []string{"--address", c.GetProcess(name).Address, "--admin-address", c.GetAdminAddress(name)}
}

// FormatControlFlags returns the flags that direct an operator command to the named member, in place of --dir.
func (c *Cluster) FormatControlFlags(member string) []string {
	secretFile, _ := c.GetProcess(member).LookupFlag("--secret-file")
	return []string{"--control", c.GetProcess(member).Address, "--secret-file", secretFile}
}

// EmptyControlPlane restarts the only member without its state, as the first steps of a restore do.
func (c *Cluster) EmptyControlPlane() {
	const member = "control-0"
	c.Kill(member)
	require.NoError(c.t, os.RemoveAll(filepath.Join(c.GetProcess(member).DataDirectory, "etcd")))
	c.Restart(member)
}

// ResumeMembership repeats `control resume` with flags until it succeeds, as the last step of a restore does.
func (c *Cluster) ResumeMembership(flags ...string) {
	c.t.Helper()
	var lastMessage string
	c.WaitUntil("control resume succeeds", func() bool {
		_, err := c.TryCommand(append([]string{"control", "resume"}, flags...)...)
		if err != nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			c.t.Log(lastMessage)
		}
		return err == nil
	})
}
