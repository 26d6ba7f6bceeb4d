package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func newOKToStopCommand() *cobra.Command {
	query := operator.HealthQuery{Stop: new(health.Selection), WithProxies: true}
	command := newNodeCheckCommand("ok-to-stop", "Exit with 0 if the servers can stop now without making an object unavailable", "stop", &query, query.Stop)
	command.Flags().IntVar(&query.MaxUnavailable, "max-unavailable", protocol.ToleratedLossCount, "unavailable servers to allow per partition; 3 or 4 also require that repair is idle")
	return command
}

func newSafeToDestroyCommand() *cobra.Command {
	query := operator.HealthQuery{Destroy: new(health.Selection)}
	return newNodeCheckCommand("safe-to-destroy", "Exit with 0 if no object depends on the disks of the servers", "destroy", &query, query.Destroy)
}

// newNodeCheckCommand returns a command that fills in selection, which is part of query, and fails on a refusal.
func newNodeCheckCommand(name, short, action string, query *operator.HealthQuery, selection *health.Selection) *cobra.Command {
	command := newOperatorCommand(name+" [NAME...]", short, cobra.ArbitraryArgs, func(ctx context.Context, s *operatorSession, names []string) error {
		selection.Names = names
		answer, err := s.QueryHealth(ctx, s.credentials, *query)
		if err != nil {
			return err
		}
		if answer.Refusal != "" {
			return errors.Join(s.printMessage(map[string]any{"ok": false, "reason": answer.Refusal}, "Not safe to %s.", action), errors.New(answer.Refusal))
		}
		return s.printMessage(map[string]any{"ok": true}, "Safe to %s %d of %d servers.", action, answer.SelectedCount, answer.Status.Nodes)
	})
	addSelectionFlags(command, selection)
	return command
}

// addSelectionFlags leaves selection.Names, which are the command's arguments, to the caller.
func addSelectionFlags(command *cobra.Command, selection *health.Selection) {
	command.Flags().StringVar(&selection.Rack, "rack", "", "also select every server in this rack")
	command.Flags().StringVar(&selection.Host, "host", "", "also select every server on this host")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("rack", completeNodeField(func(node placement.Node) string { return node.Rack })))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("host", completeNodeField(func(node placement.Node) string { return node.GetHost() })))
	command.ValidArgsFunction = completeNodeNames
}
