package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/tools/feedclient"
	"ecstore/internal/tools/notify"
)

// authorizationVariable is no flag, because other users of a machine can see the arguments of a process.
const authorizationVariable = "ECSTORE_NOTIFY_AUTHORIZATION"

type notifyFlags struct {
	job       notify.Job
	target    string
	purges    bool
	batchSize int
	timeout   time.Duration
}

func newNotifyCommand() *cobra.Command {
	var options notifyFlags
	command := newFeedClientCommand("notify LOCATION --target NAME=URL", "Send a bucket's notifications to a webhook, or purge a cache", 1, options.runJob)
	command.Long += `

It sends the events of the notification rules whose Queue is arn:ecstore:sqs:::NAME, and repeats each request until it
gets a 2xx status. Its position is stored in the cluster under NAME, so it continues there after a restart.
` + authorizationVariable + ` is the Authorization header of the requests.`
	flags := command.Flags()
	flags.StringVar(&options.target, "target", "", "the target of the rules, and its URL, as `NAME=URL`")
	flags.BoolVar(&options.purges, "purge", false, "send PURGE URL/KEY for each event, instead of a POST with S3's Records")
	flags.IntVar(&options.batchSize, "batch-size", 500, "most records in one POST")
	flags.IntVar(&options.job.Concurrency, "concurrency", 8, "requests in progress at once; those of one key stay in order")
	flags.DurationVar(&options.timeout, "timeout", 30*time.Second, "time after which a request is repeated")
	flags.StringVar(&options.job.Start, "start", feedapi.CursorOldest, "where a new target begins: oldest or now")
	flags.BoolVar(&options.job.SkipsGaps, "skip-gaps", false, "continue after events were lost, instead of exiting")
	return command
}

func (f *notifyFlags) runJob(command *cobra.Command, client *feedclient.Client) error {
	const maxConcurrency = 1024
	name, rawURL, hasURL := strings.Cut(f.target, "=")
	switch {
	case !hasURL || !feedapi.IsValidName(name):
		return errors.New("--target must be NAME=URL, with a NAME of " + feedapi.NameRule)
	case f.job.Concurrency < 1 || f.job.Concurrency > maxConcurrency:
		return fmt.Errorf("--concurrency is %d, and must be from 1 to %d", f.job.Concurrency, maxConcurrency)
	case f.batchSize < 1:
		return fmt.Errorf("--batch-size is %d, and must be at least 1", f.batchSize)
	case f.timeout <= 0:
		return fmt.Errorf("--timeout is %s, and must be positive", f.timeout)
	case f.job.Start != feedapi.CursorOldest && f.job.Start != feedapi.CursorNow:
		return fmt.Errorf("--start is %q, and must be oldest or now", f.job.Start)
	}
	endpoint, err := notify.NewEndpoint(rawURL, os.Getenv(authorizationVariable), f.timeout)
	if err != nil {
		return fmt.Errorf("--target: %w", err)
	}
	f.job.Feed, f.job.Target, f.job.Logger = client, name, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	f.job.Sender = &notify.Webhook{Endpoint: endpoint, Region: client.Region, Bucket: client.Bucket, BatchSize: f.batchSize}
	if f.purges {
		f.job.Sender = notify.Cache{Endpoint: endpoint}
	}
	return f.job.Run(command.Context())
}
