package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
)

func TestReadNodesFile(t *testing.T) {
	readContent := func(content string) ([]placement.Node, error) {
		path := filepath.Join(t.TempDir(), "nodes.json")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return readNodesFile(path)
	}
	nodes, err := readContent("\ufeff[\r\n{\"name\": \"a\", \"rack\": \"Zürich 1\", \"weight\": 50}\r\n]\r\n")
	require.NoError(t, err)
	require.Equal(t, []placement.Node{{Name: "a", Rack: "Zürich 1", Weight: 50}}, nodes)
	for content, expected := range map[string]string{
		"":                         "the file is empty",
		"[\n{\"name\": \"a\"},\n]": "line 3 is not valid JSON",
		"[{\"name\": \"a\"}]\n[{\"name\": \"b\"}]": "line 2 is not valid JSON",
		`{"name": "a"}`:                  "expected a JSON array",
		`[{}, {"weight": "100"}]`:        "node 2 of 2: weight has the JSON string",
		"[{},\n{\n\"weight\": 100.0}]":   "line 3: node 2 of 2: weight has the JSON number 100.0: expected an integer",
		`[{"weight": 0}]`:                "weight must be at least 1",
		`[{"rak": "r1"}]`:                `unknown field "rak"`,
		`[null]`:                         "expected a JSON object",
		`[{"weight": null}]`:             "weight is null",
		`[{"rack": "r1", "Rack": "r2"}]`: "rack is set twice",
		"[{\"zone\": \"Z\xfcrich\"}]":    "not UTF-8",
		`[{"name": "a"}, {"name": "a"}]`: `name "a" is used twice`,
		`[{"state": "removed"}]`:         "not by this file",
		`[{"name": "a", "rack": "r", "zone": "z"}, {"rack": "r"}]`: "with and without a zone",
	} {
		_, err := readContent(content)
		require.ErrorContains(t, err, expected, content)
	}
}
