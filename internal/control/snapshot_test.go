package control

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotOfAnUnknownFormatIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		`{"format": 2}`:                "has format 2: expected 1",
		`{"format": 1, "map": "Ag=="}`: "map format 2 is not supported: expected 1",
	} {
		path := filepath.Join(t.TempDir(), CacheFileName)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := readSnapshot(path)
		require.ErrorContains(t, err, expected)
	}
}
