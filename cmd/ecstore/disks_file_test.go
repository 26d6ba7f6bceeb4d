package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDisksFileRefusesNamesThatNoMapCanHave(t *testing.T) {
	for name, expected := range map[string]string{"a ": "trailing whitespace", `a\u0000`: "non-printable", `u\u0308`: "normalization form C"} {
		path := filepath.Join(t.TempDir(), "disks.json")
		content := fmt.Appendf(nil, `[{"name": "%s", "directory": "00", "address": "127.0.0.1:1", "admin_address": "127.0.0.1:2"}]`, name)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err := readDisksFile(path)
		require.ErrorContains(t, err, expected)
	}
}
