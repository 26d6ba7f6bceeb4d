package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
)

func readKeysText(t *testing.T, text string) ([]catalog.AccessKey, error) {
	path := filepath.Join(t.TempDir(), "keys.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return readKeysFile(path)
}

func TestKeysFileKeepsTheRestrictions(t *testing.T) {
	keys, err := readKeysText(t, "\ufeff[\r\n{\"id\": \"a\", \"buckets\": [\"tiles/14\", \"layers\"], \"secret\": \"12345678\", \"read_only\": true}\r\n]\r\n")
	require.NoError(t, err)
	require.Equal(t, []catalog.AccessKey{{ID: "a", Secret: "12345678", ReadOnly: true, Buckets: []string{"tiles/14/", "layers"}}}, keys)
}

func TestInvalidKeysFilesAreRefusedWithTheirCause(t *testing.T) {
	const key = `{"id": "a", "secret": "12345678"`
	for text, expected := range map[string]string{
		`[{"id": "a"}]`:                         "the secret is missing",
		`[{"id": "a/b", "secret": "12345678"}]`: `id "a/b" is not`,
		`[{"id": "` + catalog.SessionKeyIDPrefix + `X", "secret": "12345678"}]`: "temporary credentials",
		"[" + key + "}," + key + "}]":                                           `key 2 of 2: id "a" is repeated`,
		"[" + key + `, "buckets": []}]`:                                         "buckets is empty",
		"[" + key + `, "buckets": null}]`:                                       "buckets is null",
		"[" + key + `, "buckets": ["*"]}]`:                                      "without wildcards",
		"[" + key + `, "readonly": true}]`:                                      `unknown field "readonly"`,
		"[" + key + `, "read_only": true, "read_only": false}]`:                 "read_only is set twice",
	} {
		_, err := readKeysText(t, text)
		require.ErrorContains(t, err, expected, text)
		require.NotContains(t, err.Error(), "12345678")
	}
}
