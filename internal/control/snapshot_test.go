package control

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
)

func TestSnapshotOfAnUnknownFormatIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), CacheFileName)
	require.NoError(t, os.WriteFile(path, []byte(`{"format": 2}`), 0o600))
	_, err := readSnapshot(path)
	require.ErrorContains(t, err, "has format 2: expected 1")
}

func TestCacheIsWrittenOnlyWhenItsContentsChange(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(*state)
		isWritten bool
	}{
		"incarnation": {func(s *state) { s.incarnations[1]++ }, false},
		"map":         {func(s *state) { s.clusterMap = &placement.Map{Version: 2} }, true},
		"settings":    {func(s *state) { s.settings.RepairBytesPerSecond++ }, true},
		"catalog":     {func(s *state) { s.catalog.LogSequence++ }, true},
	} {
		c, first := &Client{options: ClientOptions{Directory: t.TempDir()}}, newState()
		first.clusterMap = new(placement.Map)
		c.state.Store(first)
		c.writeCache()
		require.NoError(t, os.Remove(c.getCachePath()))
		next := first.clone()
		test.change(next)
		c.state.Store(next)
		c.writeCache()
		_, err := os.Stat(c.getCachePath())
		require.Equal(t, test.isWritten, err == nil, name)
	}
}
