package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"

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

func (s *operatorSession) describeAction(subjects ...string) operator.Action {
	host, _ := os.Hostname() // An empty name is still worth the log line.
	return operator.Action{Command: s.commandLine, User: cmp.Or(os.Getenv("SUDO_USER"), os.Getenv("USER")), Host: host, Subject: strings.Join(subjects, ",")}
}

// recordAction follows a change, so its own failure is only a warning.
func (s *operatorSession) recordAction(ctx context.Context, subjects ...string) {
	if err := s.RecordAction(context.WithoutCancel(ctx), s.describeAction(subjects...)); err != nil {
		fmt.Fprintln(s.errorOutput, "The command may be missing from the control plane's log:", err)
	}
}

// failedSubject marks the action of a command that has failed, and may have taken effect in part or in full.
const failedSubject = "failed"

// runAudited records the failure of a command after its first write, which may precede or follow its own call of recordAction.
func (s *operatorSession) runAudited(ctx context.Context, run operatorFunc, arguments []string) error {
	var hasChanged atomic.Bool
	s.ReportChange = func() { hasChanged.Store(true) }
	err := run(ctx, s, arguments)
	if err != nil && hasChanged.Load() {
		s.recordAction(ctx, failedSubject)
	}
	return err
}
