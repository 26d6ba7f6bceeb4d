package member

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
)

// countUndetectedFlips inverts the lowest bit of each byte of data in turn, and counts the calls of decode that succeed.
func countUndetectedFlips(data []byte, decode func() error) (flipCount int) {
	for index := range data {
		data[index] ^= 1
		if decode() == nil {
			flipCount++
		}
		data[index] ^= 1
	}
	return flipCount
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	path := startLoggingCluster(t).takeBackup()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Zero(t, countUndetectedFlips(data, func() error { _, err := control.DecodeSnapshot(path, data); return err }))
	withoutChecksum, _, _ := bytes.Cut(data, []byte(control.ChecksumPrefix))
	_, err = control.DecodeSnapshot(path, append(withoutChecksum, '}'))
	require.NoError(t, err)
}

// countUndetectedFlipsInEtcd damages the value of an etcd key, and the part of the key after prefix.
func (c *testCluster) countUndetectedFlipsInEtcd(prefix, name string) int {
	response, err := c.ReadKeys(c.t.Context(), prefix+name)
	require.NoError(c.t, err)
	entry := response.Kvs[0]
	applyKey := func() error { return control.NewState().ApplyKey(entry) }
	require.NoError(c.t, applyKey())
	return countUndetectedFlips(entry.Value, applyKey) + countUndetectedFlips(entry.Key[len(prefix):], applyKey)
}

func TestDamagedEntryOfTheCatalogIsRefused(t *testing.T) {
	c := startLoggingCluster(t)
	require.Zero(t, c.countUndetectedFlipsInEtcd(control.AccessKeyPrefix, c.accessKey.ID))
	backup, proxy := c.takeBackup(), c.connect(t.TempDir(), true)
	require.NoError(t, proxy.CreateBucket(t.Context(), catalog.Bucket{Name: "tiles", ID: "FIRST"}))
	require.NoError(t, proxy.Close())
	require.Zero(t, c.countUndetectedFlipsInEtcd(control.BucketPrefix, "tiles"))
	c.restoreBackup(backup)
	require.NoError(t, c.ReplayCatalogLog(t.Context(), c.Log, false))
	require.Zero(t, c.countUndetectedFlipsInEtcd(control.AccessKeyPrefix, c.accessKey.ID)+c.countUndetectedFlipsInEtcd(control.BucketPrefix, "tiles"))
}
