package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/control/health"
)

func newMaintenanceCommand() *cobra.Command {
	return newGroupCommand("maintenance", "Keep servers from being replaced while they are down", newMaintenanceStartCommand(), newMaintenanceEndCommand())
}

func newMaintenanceStartCommand() *cobra.Command {
	var selection health.Selection
	var expiry string
	command := newMembershipCommand("start [NAME...]", "Start maintenance, or change when it expires", cobra.ArbitraryArgs, func(ctx context.Context, s *operatorSession, names []string) error {
		end, err := parseExpiry(expiry, time.Now())
		if err != nil {
			return err
		}
		selection.Names = names
		if names, err = s.SetMaintenance(ctx, selection, end); err != nil {
			return err
		}
		s.recordAction(ctx, names...)
		return s.printMessage(map[string]any{"nodes": names, "maintenance_end": end},
			"%d servers are in maintenance until %s. Run `ecstore node ok-to-stop` before you stop them.", len(names), end.Format(time.RFC3339))
	})
	addSelectionFlags(command, &selection)
	command.Flags().StringVar(&expiry, "expires", "4h", "end of the maintenance: a duration, or an RFC 3339 time")
	return command
}

func newMaintenanceEndCommand() *cobra.Command {
	var selection health.Selection
	command := newMembershipCommand("end [NAME...]", "End maintenance now", cobra.ArbitraryArgs, func(ctx context.Context, s *operatorSession, names []string) (err error) {
		selection.Names = names
		if names, err = s.SetMaintenance(ctx, selection, time.Time{}); err != nil {
			return err
		}
		s.recordAction(ctx, names...)
		return s.printMessage(map[string]any{"nodes": names}, "%d servers are out of maintenance.", len(names))
	})
	addSelectionFlags(command, &selection)
	return command
}
