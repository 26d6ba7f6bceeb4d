package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ecstore/internal/tools/bucketcopy"
	"ecstore/internal/tools/replicate"
)

const copyProgressInterval = 30 * time.Second

func newCopyCommand() *cobra.Command {
	job := &bucketcopy.Job{}
	var inventoryPath string
	var maxDeleteCount int
	command := &cobra.Command{
		Use:   "copy SOURCE DESTINATION",
		Short: "Copy a bucket or a Swift container with its metadata and tags",
		Long: `Copy a bucket or a Swift container with its metadata and tags. A repeated run transfers only what differs.

A location is http[s]://HOST[:PORT]/BUCKET[/PREFIX], and can name several proxies as HOST:PORT,HOST:PORT.
The source may also be swift:CONTAINER[/PREFIX].

The destination's credentials are AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_DEFAULT_REGION. An S3 source has
the same variables with the prefix SOURCE_, and Swift has those of its own client, OS_* or ST_*.

MinIO does not list the keys under "14/" if it also has an object "14". Name such keys with --keys-from, or state with
--trust-listing that there are none. With neither, a run from MinIO fails.

To restore, exchange the locations. --only-lost writes only the objects that the destination has lost, beside its clients.
--overwrite also undoes their later changes. With neither, a key fails if the destination has changed it since its copy.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, locations []string) error {
			if job.Concurrency < 1 {
				return fmt.Errorf("--concurrency is %d, and must be at least 1", job.Concurrency)
			}
			if command.Flags().Changed("max-delete") {
				if maxDeleteCount < 0 || !job.DeleteExtraKeys {
					return fmt.Errorf("--max-delete is %d, and needs --delete and a value of at least 0", maxDeleteCount)
				}
				job.MaxDeleteCount = &maxDeleteCount
			}
			if job.IsDryRun {
				job.ReportChange = func(action, key string) { fmt.Fprintf(command.OutOrStdout(), "%s %q\n", action, key) }
			}
			if command.Flags().Changed("keys-from") {
				inventory, err := bucketcopy.OpenInventory(inventoryPath)
				if err != nil {
					return fmt.Errorf("--keys-from: %w", err)
				}
				defer inventory.Close()
				job.Inventory = inventory
			}
			if err := openCopyLocations(command.Context(), job, locations[0], locations[1]); err != nil {
				return err
			}
			if err := applyReplicationRole(command, job, locations[0], locations[1]); err != nil {
				return err
			}
			return runCopyJob(command, job)
		},
	}
	command.Flags().IntVar(&job.Concurrency, "concurrency", 64, "keys in progress at once")
	command.Flags().BoolVar(&job.DeleteExtraKeys, "delete", false, "delete the destination's keys that the source lacks")
	command.Flags().IntVar(&maxDeleteCount, "max-delete", 0, "with --delete, delete nothing and fail if more than `N` keys would be deleted")
	command.Flags().BoolVar(&job.IsDryRun, "dry-run", false, "print the keys that differ, and write nothing")
	command.Flags().StringVar(&inventoryPath, "keys-from", "", "also copy the keys in `FILE`, which has one whole key of the source on each line")
	command.Flags().BoolVar(&job.TrustsListing, "trust-listing", false, "accept the listing of a MinIO source as complete")
	command.Flags().BoolVar(&job.RestoresOnlyLost, "only-lost", false, "write only the keys that the destination has lost; the default from its replica")
	command.Flags().BoolVar(&job.Overwrites, "overwrite", false, "permit a restore that undoes later changes, and a copy into a promoted bucket")
	command.MarkFlagsMutuallyExclusive("only-lost", "overwrite")
	command.MarkFlagsMutuallyExclusive("only-lost", "delete")
	return command
}

// applyReplicationRole keeps a copy from undoing the changes of a primary's clients.
func applyReplicationRole(command *cobra.Command, job *bucketcopy.Job, sourceLocation, destinationLocation string) (err error) {
	if job.Overwrites || job.RestoresOnlyLost {
		return nil
	}
	var source *replicate.Site
	if _, isBucket := job.Source.(*bucketcopy.Bucket); isBucket {
		if source, err = openSite(sourceLocation, "SOURCE_", nil); err != nil {
			return err
		}
	}
	destination, err := openSite(destinationLocation, "", nil)
	if err != nil {
		return err
	}
	switch role, err := replicate.ReadRole(command.Context(), source, destination); {
	case err != nil:
		return fmt.Errorf("check whether %s is the primary of a replication: %w", destinationLocation, err)
	case role.IsPrimaryOfSource && job.DeleteExtraKeys:
		return fmt.Errorf("%s is the replica of %s, and lacks its latest keys; omit --delete, or pass --overwrite", sourceLocation, destinationLocation)
	case role.IsPrimaryOfSource:
		job.RestoresOnlyLost = true
		fmt.Fprintln(command.ErrOrStderr(), "The source is the replica of the destination, so only lost objects are restored.")
	case role.IsPromoted:
		return fmt.Errorf("%s has been promoted, and can have newer objects; check the direction, or pass --only-lost or --overwrite", destinationLocation)
	}
	return nil
}

func openCopyLocations(ctx context.Context, job *bucketcopy.Job, source, destination string) (err error) {
	if job.Destination, err = openBucket(destination, ""); err != nil {
		return err
	}
	if container, isSwift := strings.CutPrefix(source, "swift:"); isSwift {
		job.Source, err = bucketcopy.OpenContainer(ctx, container)
		return err
	}
	job.Source, err = openBucket(source, "SOURCE_")
	return err
}

func openBucket(location, variablePrefix string) (*bucketcopy.Bucket, error) {
	region, credentials, err := readS3Environment(location, variablePrefix)
	if err != nil {
		return nil, err
	}
	return bucketcopy.OpenBucket(location, region, credentials)
}

// readS3Environment reads the AWS variables with variablePrefix, which apply to location.
func readS3Environment(location, variablePrefix string) (region string, _ aws.Credentials, _ error) {
	getVariable := func(name string) string { return os.Getenv(variablePrefix + name) }
	credentials := aws.Credentials{
		AccessKeyID: getVariable("AWS_ACCESS_KEY_ID"), SecretAccessKey: getVariable("AWS_SECRET_ACCESS_KEY"), SessionToken: getVariable("AWS_SESSION_TOKEN"),
	}
	if !credentials.HasKeys() {
		return "", credentials, fmt.Errorf("set %[1]sAWS_ACCESS_KEY_ID and %[1]sAWS_SECRET_ACCESS_KEY for %q", variablePrefix, location)
	}
	return cmp.Or(getVariable("AWS_DEFAULT_REGION"), "us-east-1"), credentials, nil
}

func runCopyJob(command *cobra.Command, job *bucketcopy.Job) error {
	job.ReportFailure = func(key string, err error) { fmt.Fprintf(command.ErrOrStderr(), "key %q: %q\n", key, err) }
	result := make(chan error)
	go func() { result <- job.Run(command.Context()) }()
	for ticks := time.Tick(copyProgressInterval); ; {
		select {
		case <-ticks:
			printCopySummary(command.ErrOrStderr(), job.GetSummary())
		case err := <-result:
			if job.IsDryRun {
				fmt.Fprint(command.OutOrStdout(), "Nothing was written. A run would end with: ")
			}
			printCopySummary(command.OutOrStdout(), job.GetSummary())
			for _, warning := range job.GetWarnings() {
				fmt.Fprintln(command.ErrOrStderr(), "warning:", warning)
			}
			return err
		}
	}
}

func printCopySummary(w io.Writer, s bucketcopy.Summary) {
	fmt.Fprintf(w, "%d copied (%s), %d re-tagged, %d unchanged, %d deleted, %d failed",
		s.Copied, humanize.IBytes(uint64(s.CopiedBytes)), s.Retagged, s.Unchanged, s.Deleted, s.Failed)
	if s.Kept > 0 {
		fmt.Fprintf(w, ", %d different but not lost", s.Kept)
	}
	fmt.Fprintln(w)
}
