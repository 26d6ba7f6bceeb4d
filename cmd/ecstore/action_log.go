package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ecstore/internal/control/operator"
)

// formatCommand omits the flags of newOperatorCommand. No operator command takes a secret as an argument.
func formatCommand(command *cobra.Command) string {
	words := append([]string{command.CommandPath()}, command.Flags().Args()...)
	command.Flags().Visit(func(flag *pflag.Flag) {
		if !slices.Contains([]string{"dir", "control", "secret-file", "json"}, flag.Name) {
			words = append(words, fmt.Sprintf("--%s=%s", flag.Name, flag.Value))
		}
	})
	return strings.Join(words, " ")
}

// recordAction follows a change that has succeeded, so its own failure is only a warning.
func (s *operatorSession) recordAction(ctx context.Context, subjects ...string) {
	host, _ := os.Hostname() // An empty name is still worth the log line.
	action := operator.Action{Command: s.commandLine, User: cmp.Or(os.Getenv("SUDO_USER"), os.Getenv("USER")), Host: host, Subject: strings.Join(subjects, ",")}
	if err := s.RecordAction(context.WithoutCancel(ctx), action); err != nil {
		fmt.Fprintln(s.errorOutput, "The command has taken effect, but may be missing from the control plane's log:", err)
	}
}
