package clusterfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteThenRead(t *testing.T) {
	directory := t.TempDir()
	expected := &Cluster{System: "ecstore", API: APIS3, Endpoints: []string{"http://127.0.0.1:9000"},
		Processes: []Process{{Role: RoleProxy, ID: "proxy-0"}, {Role: RoleStorage, ID: "storage-0"}}}
	path := filepath.Join(directory, FileName)
	require.NoError(t, Write(path, expected))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	actual, err := Read(directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, []*Process{&actual.Processes[1]}, actual.FilterByRole(RoleStorage))
}

func TestStartAppliesEnvironmentAndProcessGroup(t *testing.T) {
	process := Process{ID: "shell", Argv: []string{"sh", "-c", "echo $VALUE"},
		Env: map[string]string{"VALUE": "42"}, DataDirectory: filepath.Join(t.TempDir(), "shell")}
	command, err := process.Start()
	require.NoError(t, err)
	groupID, err := syscall.Getpgid(process.PID)
	require.NoError(t, err)
	require.Equal(t, process.PID, groupID)
	require.NoError(t, command.Wait())
	output, err := os.ReadFile(process.GetLogPath())
	require.NoError(t, err)
	require.Equal(t, "42\n", string(output))
}

func TestSignalGroupRefusesMissingPID(t *testing.T) {
	require.ErrorContains(t, (&Process{ID: "storage-0"}).SignalGroup(0), "pid=0")
}

func TestLookupFlag(t *testing.T) {
	process := Process{Argv: []string{"ecstore", "--rack", "r1", "--zone=z1", "--last"}}
	for name, expected := range map[string]string{"--rack": "r1", "--zone": "z1", "--last": ""} {
		value, found := process.LookupFlag(name)
		require.Equal(t, expected, value)
		require.Equal(t, expected != "", found)
	}
}
