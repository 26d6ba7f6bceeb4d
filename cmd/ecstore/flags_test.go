package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestArgumentsThatWouldBeIgnoredAreRefused(t *testing.T) {
	for line, expected := range map[string]string{
		"node ok-to-stop --rack r1 --rack r2":           "exactly one value",
		"node safe-to-destroy --host h1 --host h2":      "exactly one value",
		"node maintenance start --rack= --host h1":      "exactly one value",
		"node add --nodes-file nodes.json --weight 200": "none of the others can be",
		"object list": "unknown command",
	} {
		root := &cobra.Command{Use: "ecstore"}
		root.AddCommand(newNodeCommand(), newObjectCommand())
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs(strings.Fields(line))
		require.ErrorContains(t, root.Execute(), expected, line)
	}
}
