package main

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"ecstore/internal/tools/demo"
)

func newDemoCommand() *cobra.Command {
	var config demo.Config
	command := &cobra.Command{Use: "demo", Short: "Serve a live map from a local cluster, with buttons that lag and restart servers", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		// The cluster's processes have their own process groups, and would outlive a closed terminal.
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
		defer stop()
		return demo.Run(ctx, config, command.OutOrStdout())
	}
	command.Flags().IntVar(&config.Port, "port", 8080, "loopback port of the page; 0 selects a free one")
	command.Flags().IntVar(&config.BasePort, "base-port", 9200, "first of the cluster's 128 loopback ports")
	return command
}
