package control

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotOfAnUnknownFormatIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), CacheFileName)
	require.NoError(t, os.WriteFile(path, []byte(`{"format": 2}`), 0o600))
	_, err := readSnapshot(path)
	require.ErrorContains(t, err, "has format 2: expected 1")
}
