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
	nodes, err := readContent("\ufeff[\r\n{\"name\": \"a\", \"address\": \"a.invalid:1\", \"rack\": \"Zürich 1\", \"weight\": 50}\r\n]\r\n")
	require.NoError(t, err)
	require.Equal(t, []placement.Node{{Name: "a", Address: "a.invalid:1", Rack: "Zürich 1", Weight: 50}}, nodes)
	const first = `[{"name": "a", "address": "a.invalid:1", "rack": "r", "zone": "z"},` + "\n"
	for _, test := range []struct{ content, expected string }{
		{" \n", "the file is empty"},
		{"\xff\xfe[\x00]\x00", "UTF-16"},
		{"[\n{\"name\": \"a\"},\n]", "line 3 is not valid JSON"},
		{"[{\"name\": \"a\"}]\n[{\"name\": \"b\"}]", "line 2 is not valid JSON"},
		{`{"name": "a"}`, "expected a JSON array"},
		{first + `{"weight": "100"}]`, "line 2: node 2 of 2: weight has the JSON string"},
		{first + "{\n\"weight\": 100.0}]", "line 3: node 2 of 2: weight has the JSON number 100.0: expected an integer"},
		{`[{"weight": 0}]`, "weight must be at least 1"},
		{`[{"rak": "r1"}]`, `unknown field "rak"`},
		{`[null]`, "expected a JSON object"},
		{`[{"weight": null}]`, "weight is null"},
		{`[{"rack": "r1", "Rack": "r2"}]`, "rack is set twice"},
		{"[{\"zone\": \"Z\xfcrich\"}]", "not UTF-8"},
		{first + `{"name": "a"}]`, `name "a" is used twice`},
		{`[{"state": "removed"}]`, "not by this file"},
		{first + `{"rack": "r"}]`, "with and without a zone"},
		{first + `{"name": "b", "address": "a.invalid:1"}]`, `line 2: node 2 of 2: node "b" at a.invalid:1 repeats`},
		{first + `{"name": "b", "address": "b.invalid:1", "zone": "Z"}]`, `line 2: node 2 of 2: zone "Z" of node "b" differs only in case from "z"`},
	} {
		_, err := readContent(test.content)
		require.ErrorContains(t, err, test.expected, test.content)
	}
}
