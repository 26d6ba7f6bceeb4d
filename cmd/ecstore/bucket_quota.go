package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

func newBucketQuotaCommand() *cobra.Command {
	var limits catalog.Quota
	var command *cobra.Command
	command = newOperatorCommand("quota NAME [--bytes SIZE] [--objects COUNT]", "Limit the bytes or the objects of a bucket", cobra.ExactArgs(1),
		func(ctx context.Context, s *operatorSession, arguments []string) error {
			if limits.MaxObjects < 0 {
				return fmt.Errorf("--objects is %d: expected a count, or 0 for no limit", limits.MaxObjects)
			}
			updateLimits := func(quota *catalog.Quota) {
				if command.Flags().Changed("bytes") {
					quota.MaxBytes = limits.MaxBytes
				}
				if command.Flags().Changed("objects") {
					quota.MaxObjects = limits.MaxObjects
				}
			}
			return s.useCatalogLog(ctx, func(log *mirror.Log) error {
				quota, err := s.UpdateQuota(ctx, log, arguments[0], updateLimits)
				if err != nil {
					return err
				}
				s.recordAction(ctx)
				quota.IsReached = false // The leader has not yet compared the new limits.
				return s.printMessage(quota, "Quota of %s: %s", arguments[0], formatQuota(quota))
			})
		})
	command.Flags().Var((*byteSize)(&limits.MaxBytes), "bytes", "limit on the size of the objects and of the parts of unfinished uploads; 0 removes it")
	command.Flag("bytes").DefValue = ""
	command.Flags().Int64Var(&limits.MaxObjects, "objects", 0, "limit on the number of objects and unfinished uploads; 0 removes it")
	command.MarkFlagsOneRequired("bytes", "objects")
	return command
}

func formatQuota(quota catalog.Quota) string {
	if !quota.HasLimit() {
		return "none"
	}
	var terms []string
	if quota.MaxBytes > 0 {
		terms = append(terms, formatBytes(quota.MaxBytes))
	}
	if quota.MaxObjects > 0 {
		terms = append(terms, fmt.Sprint(quota.MaxObjects, " objects"))
	}
	if quota.IsReached {
		terms = append(terms, "reached")
	}
	return strings.Join(terms, ", ")
}
