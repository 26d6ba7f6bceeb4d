// Command ecstore runs every role of the object store, a local cluster, and the operator commands.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// version is set by scripts/build-release.
var version string

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "ecstore:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "ecstore",
		Short:         "An S3-compatible, erasure-coded object store",
		SilenceUsage:  true,
		SilenceErrors: true,
		Version:       describeVersion(),
	}
	root.SetVersionTemplate("{{.Version}}\n")
	root.AddCommand(newBenchCommand())
	root.AddCommand(newBucketCommand())
	root.AddCommand(newControlCommand())
	root.AddCommand(newCopyCommand(), newReplicateCommand(), newPromoteCommand())
	root.AddCommand(newDemoCommand())
	root.AddCommand(newDevCommand())
	root.AddCommand(newFeedCommand(), newNotifyCommand())
	root.AddCommand(newInitCommand())
	root.AddCommand(newSimulateCommand())
	root.AddCommand(newObjectCommand())
	root.AddCommand(newProxyCommand())
	root.AddCommand(newStorageCommand(), newStorageHostCommand())
	root.AddCommand(newStatusCommand(), newNodeCommand(), newRepairCommand(), newScrubCommand(), newKeyCommand())
	root.AddCommand(newProfileTokenCommand(), newRoutesCommand())
	root.AddCommand(newVersionCommand())
	root.AddCommand(newVersioningCommand(), newRestoreObjectsCommand())
	checkStringFlags(root)
	return root
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), describeVersion())
		},
	}
}

func describeVersion() string {
	info, _ := debug.ReadBuildInfo()
	return fmt.Sprint("ecstore ", cmp.Or(version, info.Main.Version), " ", info.GoVersion)
}
