package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/placement"
)

func TestSnapshotOfAnUnknownFormatIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), CacheFileName)
	require.NoError(t, os.WriteFile(path, []byte(`{"format": 2}`), 0o600))
	_, err := control.ReadSnapshot(path)
	require.ErrorContains(t, err, "has format 2: expected 1")
}

func TestCacheIsWrittenOnlyWhenItsContentsChange(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(*control.State)
		isWritten bool
	}{
		"incarnation": {func(s *control.State) { s.Incarnations[1]++ }, false},
		"map":         {func(s *control.State) { s.ClusterMap = &placement.Map{Version: 2} }, true},
		"settings":    {func(s *control.State) { s.Settings.RepairBytesPerSecond++ }, true},
		"catalog":     {func(s *control.State) { s.Catalog.LogSequence++ }, true},
	} {
		c, first := &Client{Options: Options{Directory: t.TempDir()}}, control.NewState()
		first.ClusterMap = new(placement.Map)
		c.State.Store(first)
		c.writeCache()
		require.NoError(t, os.Remove(c.GetCachePath()))
		next := first.Clone()
		test.change(next)
		c.State.Store(next)
		c.writeCache()
		_, err := os.Stat(c.GetCachePath())
		require.Equal(t, test.isWritten, err == nil, name)
	}
}
