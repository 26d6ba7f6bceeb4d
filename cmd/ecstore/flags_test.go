package main

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
)

func executeLine(line string) error {
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(strings.Fields(line))
	return root.Execute()
}

func TestArgumentsThatWouldBeIgnoredAreRefused(t *testing.T) {
	for line, expected := range map[string]string{
		"node ok-to-stop --rack r1 --rack r2":           "exactly one value",
		"node safe-to-destroy --host h1 --host h2":      "exactly one value",
		"node maintenance start --rack= --host h1":      "exactly one value",
		"node add --nodes-file nodes.json --weight 200": "none of the others can be",
		"node replace s1 --rack r1":                     "needs --with",
		"status --dir=":                                 "not empty",
		"status --dir cluster --secret-file secret":     "none of the others can be",
		"object list": "unknown command",
	} {
		assert.ErrorContains(t, executeLine(line), expected, line)
	}
}

func listCommands(command *cobra.Command) []*cobra.Command {
	commands := []*cobra.Command{command}
	for _, subcommand := range command.Commands() {
		commands = append(commands, listCommands(subcommand)...)
	}
	return commands
}

func TestNoCommandIgnoresAValueOrASubcommand(t *testing.T) {
	for _, command := range listCommands(newRootCommand())[1:] {
		path := command.CommandPath()
		assert.NotNil(t, command.Args, "%s accepts any argument", path)
		if command.HasSubCommands() {
			assert.ErrorContains(t, executeLine(strings.TrimPrefix(path, "ecstore")+" misspelled"), "unknown command", path)
		}
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() != "string" || slices.Contains(overridableCommands, path) {
				return
			}
			if !slices.Contains(emptyValueFlags[path], flag.Name) {
				assert.Error(t, flag.Value.Set(""), "%s --%s", path, flag.Name)
			}
			assert.NoError(t, flag.Value.Set("first"), "%s --%s", path, flag.Name)
			assert.Error(t, flag.Value.Set("second"), "%s --%s", path, flag.Name)
		})
	}
}
