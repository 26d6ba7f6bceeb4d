package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/tools/feedclient"
)

const feedLocationHelp = `LOCATION is http[s]://HOST[:PORT]/BUCKET[/PREFIX]. It can name several proxies, as HOST:PORT,HOST:PORT.
The credentials are AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_DEFAULT_REGION.`

func newFeedCommand() *cobra.Command {
	return newGroupCommand("feed", "Manage and read the change feed of a bucket",
		newFeedEnableCommand(),
		newFeedClientCommand("disable LOCATION", "End the feed, which deletes its events and expires its cursors", 1,
			forWholeBucket(func(command *cobra.Command, client *feedclient.Client) error {
				return client.Disable(command.Context())
			})),
		newFeedClientCommand("status LOCATION", "Show the retention, the lag and the stored cursors", 1, forWholeBucket(printFeedStatus)),
		newFeedFollowCommand(),
		newFeedClientCommand("delete-cursor LOCATION NAME", "Delete a stored cursor, so that its consumer starts again", 2,
			func(command *cobra.Command, client *feedclient.Client) error {
				return deleteFeedCursor(command, client, command.Flags().Arg(1))
			}))
}

type feedAction func(*cobra.Command, *feedclient.Client) error

// newFeedClientCommand returns a command whose first argument is a location.
func newFeedClientCommand(use, summary string, argumentCount int, run feedAction) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: summary, Long: summary + ".\n\n" + feedLocationHelp, Args: cobra.ExactArgs(argumentCount),
		RunE: func(command *cobra.Command, arguments []string) error {
			region, credentials, err := readS3Environment(arguments[0], "")
			if err != nil {
				return err
			}
			client, err := feedclient.Open(arguments[0], region, credentials)
			if err != nil {
				return err
			}
			return run(command, client)
		},
	}
}

func forWholeBucket(run feedAction) feedAction {
	return func(command *cobra.Command, client *feedclient.Client) error {
		if client.Prefix != "" {
			return fmt.Errorf("a feed covers a whole bucket, but LOCATION has the prefix %q", client.Prefix)
		}
		return run(command, client)
	}
}

func newFeedEnableCommand() *cobra.Command {
	var retention time.Duration
	command := newFeedClientCommand("enable LOCATION", "Start the feed, or change its retention", 1, forWholeBucket(func(command *cobra.Command, client *feedclient.Client) error {
		if command.Flags().Changed("retention") && (retention < feedapi.MinRetention || retention > feedapi.MaxRetention) {
			return fmt.Errorf("--retention is %s, and must be from %s to %s", retention, feedapi.MinRetention, feedapi.MaxRetention)
		}
		return client.Enable(command.Context(), retention)
	}))
	command.Flags().DurationVar(&retention, "retention", 0, "how long events are kept (168h for a new feed)")
	return command
}

func printFeedStatus(command *cobra.Command, client *feedclient.Client) error {
	status, err := client.GetStatus(command.Context())
	if err != nil {
		return err
	}
	formatLag := func(watermark time.Time) string {
		if watermark.IsZero() {
			return "unknown"
		}
		return time.Since(watermark).Round(100 * time.Millisecond).String()
	}
	w := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "retention: %s\nlag: %s\n", time.Duration(status.RetentionSeconds)*time.Second, formatLag(status.Watermark))
	if len(status.Cursors) > 0 {
		fmt.Fprintln(w, "\nCURSOR\tPREFIX\tLAG")
	}
	for _, cursor := range status.Cursors {
		fmt.Fprintf(w, "%s\t%q\t%s\n", cursor.Name, cursor.Prefix, formatLag(cursor.Watermark))
	}
	return w.Flush()
}

// deleteFeedCursor fails for a cursor that does not exist, which is more likely a wrong name or prefix than a repetition.
func deleteFeedCursor(command *cobra.Command, client *feedclient.Client, name string) error {
	if _, err := client.LoadCursor(command.Context(), name); err != nil {
		return err
	}
	return client.DeleteCursor(command.Context(), name)
}

func newFeedFollowCommand() *cobra.Command {
	var consumer feedclient.Consumer
	command := newFeedClientCommand("follow LOCATION", "Print each event as a line of JSON, until interrupted", 1, func(command *cobra.Command, client *feedclient.Client) error {
		output := bufio.NewWriter(command.OutOrStdout())
		encoder := json.NewEncoder(output)
		encoder.SetEscapeHTML(false)
		consumer.ReportFailure = func(err error) { fmt.Fprintln(command.ErrOrStderr(), "retrying:", err) }
		consumer.Handle = func(_ context.Context, page *feedapi.Page) error {
			for index := range page.Events {
				if err := encoder.Encode(&page.Events[index]); err != nil {
					return err
				}
			}
			return output.Flush()
		}
		if err := client.Follow(command.Context(), consumer); command.Context().Err() == nil {
			return err
		}
		return nil
	})
	command.Flags().StringVar(&consumer.CursorName, "cursor", "", "resume from the stored cursor `NAME`, and advance it")
	command.Flags().StringVar(&consumer.Start, "start", feedapi.CursorNow, "where to begin without a stored cursor: now or oldest")
	return command
}
