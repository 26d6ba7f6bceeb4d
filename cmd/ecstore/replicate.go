package main

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"

	"ecstore/internal/base/admin"
	"ecstore/internal/tools/replicate"
)

const maxReplicationConcurrency = 16384

type replicateFlags struct {
	config           replicate.Config
	adminAddress     string
	progressInterval time.Duration
}

func newReplicateCommand() *cobra.Command {
	var options replicateFlags
	command := &cobra.Command{
		Use:   "replicate SOURCE DESTINATION",
		Short: "Keep a bucket of a second cluster current",
		Long: `Copy a bucket to a second cluster, and then follow its change feed, until interrupted. The command also copies the
bucket's policy, ACL, CORS and lifecycle rules. Its progress is stored in the source cluster, so it continues there after a restart.

A location is http[s]://HOST[:PORT]/BUCKET[/PREFIX], and can name several proxies as HOST:PORT,HOST:PORT.
The destination's credentials are AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_DEFAULT_REGION. The source has the
same variables with the prefix SOURCE_.`,
		Args: cobra.ExactArgs(2),
		RunE: options.runReplicator,
	}
	flags := command.Flags()
	flags.IntVar(&options.config.Concurrency, "concurrency", 512, "keys in progress at once; needs about the changes per second times the round trip")
	flags.BoolVar(&options.config.Overwrites, "overwrite", false, "permit a first copy into a bucket with objects, or a failback that discards changes")
	flags.BoolVar(&options.config.Compares, "compare", false, "compare all keys again")
	flags.BoolVar(&options.config.DeletesExtraKeys, "delete", false, "let the comparison at the start delete the keys of which the source has no record")
	flags.BoolVar(&options.config.SkipsSettings, "skip-settings", false, "leave the destination's policy, ACL, CORS and lifecycle rules as they are")
	flags.BoolVar(&options.config.StopsWhenCurrent, "until-current", false, "exit once the destination has every change from before the start")
	flags.StringVar(&options.adminAddress, "admin-listen", "", "serve /metrics at `ADDRESS`")
	flags.DurationVar(&options.progressInterval, "progress-interval", copyProgressInterval, "time between two lines of progress")
	return command
}

func openSite(location, variablePrefix string, logger *slog.Logger) (*replicate.Site, error) {
	region, credentials, err := readS3Environment(location, variablePrefix)
	if err != nil {
		return nil, err
	}
	return replicate.OpenSite(location, region, credentials, logger)
}

func (f *replicateFlags) runReplicator(command *cobra.Command, locations []string) (err error) {
	config := f.config
	if config.Concurrency < 1 || config.Concurrency > maxReplicationConcurrency {
		return fmt.Errorf("--concurrency is %d, and must be from 1 to %d", config.Concurrency, maxReplicationConcurrency)
	}
	if f.progressInterval <= 0 {
		return fmt.Errorf("--progress-interval is %s, and must be positive", f.progressInterval)
	}
	config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	config.ReportDiscardedKey = func(key string) { fmt.Fprintf(command.OutOrStdout(), "%q\n", key) }
	config.Source, err = openSite(locations[0], "SOURCE_", config.Logger)
	if err != nil {
		return err
	}
	config.Destination, err = openSite(locations[1], "", config.Logger)
	if err != nil {
		return err
	}
	// The heap is small beside the stacks of the workers and connections, which each collection scans.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	replicator := replicate.New(config)
	if f.adminAddress != "" {
		listener, err := net.Listen("tcp", f.adminAddress)
		if err != nil {
			return fmt.Errorf("--admin-listen: %w", err)
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		replicator.RegisterMetrics(registry)
		defer admin.Start(listener, admin.Options{
			Name: "replicator", Metrics: registry, GetStatus: func() any { return replicator.GetStatus() },
			GetMapVersion: func() uint64 { return 0 }, CheckReady: func() error { return nil },
		}).Close()
	}
	result := make(chan error)
	go func() { result <- replicator.Run(command.Context()) }()
	for ticks := time.Tick(f.progressInterval); ; {
		select {
		case <-ticks:
			logReplicationStatus(config.Logger, replicator.GetStatus())
		case err := <-result:
			if status := replicator.GetStatus(); config.StopsWhenCurrent && status.Lag != nil {
				logReplicationStatus(config.Logger, status)
			} else if command.Context().Err() != nil && !config.StopsWhenCurrent {
				return nil
			}
			return err
		}
	}
}

func logReplicationStatus(logger *slog.Logger, s replicate.Status) {
	var lag any = "unknown"
	if s.Lag != nil {
		lag = s.Lag.Round(100 * time.Millisecond)
	}
	attributes := []any{
		"lag", lag, "queued", s.QueuedCount, "failing", s.FailingKeyCount, "copied", s.Copied,
		"copied_size", humanize.IBytes(uint64(s.CopiedBytes)), "tagged", s.Retagged, "deleted", s.Deleted, "unchanged", s.Unchanged,
	}
	if s.ComparedKey != nil {
		attributes = append(attributes, "compared_up_to", *s.ComparedKey)
	}
	logger.Info("progress", attributes...)
}

func newPromoteCommand() *cobra.Command {
	var skipsSettings bool
	command := &cobra.Command{
		Use:   "promote LOCATION",
		Short: "Make the destination of a replication the primary",
		Long: `Make the destination of a replication the primary, before clients write to it. This stops its replicator, enables its
lifecycle rules, and starts to record its changes for the failback. The command can be repeated.

` + feedLocationHelp,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, locations []string) error {
			site, err := openSite(locations[0], "", slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
			if err != nil {
				return err
			}
			if err := site.Promote(command.Context(), skipsSettings); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s is the primary. Clients can write to it.\n", locations[0])
			return err
		},
	}
	command.Flags().BoolVar(&skipsSettings, "skip-settings", false, "leave the lifecycle rules as they are")
	return command
}
