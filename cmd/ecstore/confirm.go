package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

// askConfirmation returns nil if the user types yes.
func (s *operatorSession) askConfirmation(ctx context.Context) error {
	fmt.Fprint(s.errorOutput, "Type yes to continue: ")
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		lines <- strings.TrimSpace(line)
	}()
	select {
	case line := <-lines:
		if line == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("type yes, or pass --yes")
}

// newMembershipCommand is newOperatorCommand for a command that needs a majority of the storage servers.
func newMembershipCommand(use, short string, validateArguments cobra.PositionalArgs, run operatorFunc) *cobra.Command {
	var isMajorityLost, isConfirmed bool
	command := newOperatorCommand(use, short, validateArguments, func(ctx context.Context, s *operatorSession, arguments []string) error {
		if isMajorityLost {
			s.ConfirmMajorityLoss = func(serverNames []string) error {
				fmt.Fprintf(s.errorOutput, "These %d servers do not reply, or cannot write to their disks: %s\n"+
					"The command will continue without them. If they are only stopped or cut off, they may have changes of membership that will be lost.\n",
					len(serverNames), strings.Join(serverNames, " "))
				if isConfirmed {
					return nil
				}
				return s.askConfirmation(ctx)
			}
		}
		return run(ctx, s, arguments)
	})
	command.Flags().BoolVar(&isMajorityLost, "majority-lost", false, "continue, after a confirmation, if half or more of the storage servers are destroyed or cannot write")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm --majority-lost without a question")
	return command
}
