package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/fsutil"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestStorageHostRestartsEachDiskByItself(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{NodeCount: 16, Arguments: []string{"--disks-per-host", "2", "--partitions", "16"}})
	historyPath := filepath.Join(t.TempDir(), "history")
	runLoad := func(arguments ...string) {
		runBenchCommand(t, append(arguments, "--cluster", cluster.Directory, "--rate", "200", "--warmup", "0", "--duration", "2s", "--save-history", historyPath)...)
	}
	runLoad("--keys", "100", "--size", "1KiB", "--fault", "at=500ms,for=500ms,kind=kill,servers=1")
	cluster.Reload()
	host := cluster.GetProcess("host-0")
	disks := slices.Clone(host.Disks)
	reloadDisks := func(disks []clusterfile.Disk) {
		host.Disks = disks
		require.NoError(t, host.PrepareDisks())
		require.NoError(t, host.SignalGroup(syscall.SIGHUP))
	}
	readLog := func() string {
		content, err := os.ReadFile(host.GetLogPath())
		require.NoError(t, err)
		return string(content)
	}
	waitUntil := func(condition func() bool) {
		t.Helper()
		if !assert.Eventually(t, condition, time.Minute, 20*time.Millisecond) {
			t.Fatal(readLog())
		}
	}

	reloadDisks(disks[1:])
	waitUntil(func() bool { return fsutil.FindLockHolder(disks[0].Directory) == 0 })
	require.NoError(t, os.WriteFile(filepath.Join(disks[0].Directory, "store", "IDENTITY"), []byte("damaged"), 0o600))
	reloadDisks(disks)
	waitUntil(func() bool { return strings.Contains(readLog(), `"the disk has stopped" process=storage-0`) })
	runLoad("--resume-history", historyPath)

	require.NoError(t, os.RemoveAll(filepath.Join(disks[0].Directory, "store")))
	reloadDisks(disks)
	waitUntil(func() bool {
		status, err := admin.GetStorageStatus(t.Context(), disks[0].AdminAddress)
		return err == nil && status.LiveBytes > 0 && status.VoterPartitions == status.Partitions && status.UnsettledKeys == 0
	})
	require.NotRegexp(t, `stopped"? process=storage-1`, readLog())
	require.Equal(t, host.PID, fsutil.FindLockHolder(disks[0].Directory))
}

func TestReadDisksFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disks.json")
	const disk = `{"name": "a", "directory": "00", "address": "h:1", "admin_address": "h:2"}`
	require.NoError(t, os.WriteFile(path, []byte("["+disk+"]"), 0o600))
	disks, err := readDisksFile(path)
	require.NoError(t, err)
	require.Equal(t, []clusterfile.Disk{{Name: "a", Directory: filepath.Join(filepath.Dir(path), "00"), Address: "h:1", AdminAddress: "h:2"}}, disks)
	for content, expected := range map[string]string{
		"":                "has 0 disks",
		`{"name": "a"}`:   "directory is missing",
		disk + "," + disk: `disk 2 of 2: name "a" is used twice`,
		`{"name": "a", "directory": "/a", "flash_directory": "/a/", "address": "h:1", "admin_address": "h:2"}`: `flash_directory "/a" is used twice`,
	} {
		require.NoError(t, os.WriteFile(path, []byte("["+content+"]"), 0o600))
		_, err := readDisksFile(path)
		require.ErrorContains(t, err, expected)
	}
}
