package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/control/operator"
)

func newBucketCommand() *cobra.Command {
	return newGroupCommand("bucket", "Show buckets, and set their quotas", newBucketQuotaCommand(),
		newOperatorCommand("list", "List the buckets with their object counts and bytes", cobra.NoArgs, listBuckets))
}

func listBuckets(ctx context.Context, s *operatorSession, _ []string) error {
	answer, err := s.QueryHealth(ctx, s.credentials, operator.HealthQuery{WithUsage: true})
	if err != nil {
		return err
	}
	if count := answer.Usage.UncountedPartitions; count > 0 {
		return fmt.Errorf("cannot count the objects: no voter has answered for %d partitions; see `ecstore status`", count)
	}
	return s.printResult(answer.Usage.Buckets, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tCREATED\tOBJECTS\tSIZE\tUPLOADS\tUPLOAD-SIZE\tVERSIONS\tVERSION-SIZE\tQUOTA")
		for _, b := range answer.Usage.Buckets {
			fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%d\t%s\t%d\t%s\t%s\n", b.Name, b.Created.Format(time.RFC3339), b.Objects, formatBytes(b.Bytes),
				b.Uploads, formatBytes(b.UploadBytes), b.Versions, formatBytes(b.VersionBytes), formatQuota(b.Quota))
		}
	})
}
