package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/spf13/cobra"

	"ecstore/internal/s3api/versionapi"
	"ecstore/internal/tools/restore"
)

func newVersioningCommand() *cobra.Command {
	var interval time.Duration
	enable := newVersioningSubcommand("enable", "Keep the versions that writes and deletes replace", func(command *cobra.Command, client *s3.Client, bucket string) error {
		if interval < 0 || interval > versionapi.MaxInterval || interval%time.Second != 0 {
			return fmt.Errorf("--history-interval is %s, and must be whole seconds from 0s to %s", interval, versionapi.MaxInterval)
		}
		return restore.PutConfiguration(command.Context(), client, bucket, restore.Configuration{Status: types.BucketVersioningStatusEnabled, Interval: interval})
	})
	enable.Flags().DurationVar(&interval, "history-interval", 0, "keep only the last version that a key gets in each interval, such as 1h (default: keep all)")
	suspend := newVersioningSubcommand("suspend", "Keep the existing versions, but no further ones", func(command *cobra.Command, client *s3.Client, bucket string) error {
		return restore.PutConfiguration(command.Context(), client, bucket, restore.Configuration{Status: types.BucketVersioningStatusSuspended})
	})
	return newGroupCommand("versioning", "Manage the versioning of a bucket", enable, suspend,
		newVersioningSubcommand("status", "Show the status and the history interval", printVersioning))
}

func newVersioningSubcommand(name, summary string, run func(_ *cobra.Command, _ *s3.Client, bucket string) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " LOCATION", Short: summary, Long: summary + ".\n\n" + feedLocationHelp, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			opened, err := openBucket(arguments[0], "")
			if err != nil {
				return err
			}
			client, bucket, prefix := opened.NewRetryingClient()
			if prefix != "" {
				return fmt.Errorf("versioning covers a whole bucket, but LOCATION has the prefix %q", prefix)
			}
			return run(command, client, bucket)
		},
	}
}

func printVersioning(command *cobra.Command, client *s3.Client, bucket string) error {
	configuration, err := restore.GetConfiguration(command.Context(), client, bucket)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("status: %s\n", cmp.Or(configuration.Status, "Unversioned"))
	if configuration.Interval > 0 {
		text += fmt.Sprintf("history interval: %s\n", configuration.Interval)
	}
	_, err = fmt.Fprint(command.OutOrStdout(), text)
	return err
}
