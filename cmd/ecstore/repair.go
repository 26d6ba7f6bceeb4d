package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"ecstore/internal/control"
)

func newRepairCommand() *cobra.Command {
	return newGroupCommand("repair", "Show and pace repair", newRepairStatusCommand(), newRepairThrottleCommand())
}

func newRepairStatusCommand() *cobra.Command {
	var wait bool
	command := newOperatorCommand("status", "Show the repair backlog and the servers that have one", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		health, err := s.ReadHealth(ctx)
		if err == nil && wait {
			err = s.waitWithProgress(ctx, "Repairing keys", func() (_ int64, err error) {
				if health, err = s.ReadHealth(ctx); err != nil {
					return 0, err
				}
				summary := health.Summarize()
				return summary.UnsettledKeys + int64(summary.CatchingUpNodes+summary.DegradedPartitions), nil
			})
		}
		if err != nil {
			return err
		}
		return printRepairStatus(ctx, s, health)
	})
	command.Flags().BoolVar(&wait, "wait", false, "first wait until every slot is up and caught up, and no key is unsettled")
	return command
}

func printRepairStatus(ctx context.Context, s *operatorSession, health *control.Health) error {
	settings, err := s.ReadSettings(ctx)
	if err != nil {
		return err
	}
	summary := health.Summarize()
	pendingNodes := slices.DeleteFunc(slices.Clone(health.Nodes), func(node control.NodeHealth) bool {
		return node.Slots == 0 || node.IsCaughtUp() && node.Status.UnsettledKeys == 0
	})
	result := map[string]any{"summary": summary, "repair_bytes_per_second": settings.RepairBytesPerSecond, "nodes": pendingNodes}
	return s.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "Unsettled keys:\t%d\nJoining slots:\t%d\nPlanned moves:\t%d\nPacing:\t%s\n",
			summary.UnsettledKeys, summary.JoiningSlots, summary.PendingMoves, formatRepairRate(settings.RepairBytesPerSecond))
		if len(pendingNodes) > 0 {
			fmt.Fprintln(w)
			writeNodeTable(w, pendingNodes)
		}
	})
}

func formatRepairRate(bytesPerSecond int64) string {
	if bytesPerSecond == 0 {
		return "no rate limit"
	}
	return "at most " + formatBytes(bytesPerSecond) + "/s per server"
}

func newRepairThrottleCommand() *cobra.Command {
	return newOperatorCommand("throttle (BYTES_PER_SECOND | off)", "Set the repair rate of each server, such as 64MiB", cobra.ExactArgs(1),
		func(ctx context.Context, s *operatorSession, arguments []string) error {
			var rate byteSize
			if arguments[0] != "off" {
				if err := rate.Set(arguments[0]); err != nil {
					return err
				}
				if rate == 0 {
					return errors.New(`repair cannot be stopped: specify a positive rate, or "off" for no limit`)
				}
			}
			settings, err := s.UpdateSettings(ctx, func(settings *control.Settings) { settings.RepairBytesPerSecond = int64(rate) })
			if err != nil {
				return err
			}
			return s.printMessage(settings, "Repair pacing: %s.", formatRepairRate(settings.RepairBytesPerSecond))
		})
}

func newScrubCommand() *cobra.Command {
	var wait bool
	command := newOperatorCommand("scrub", "Make every server verify its checksums and repair what is damaged", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		settings, err := s.UpdateSettings(ctx, func(settings *control.Settings) { settings.ScrubGeneration++ })
		if err != nil {
			return err
		}
		result := map[string]any{"scrub_generation": settings.ScrubGeneration, "completed": wait}
		if !wait {
			return s.printMessage(result, "Requested scrub %d.", settings.ScrubGeneration)
		}
		if err := s.waitWithProgress(ctx, "Scrubbing servers", func() (int64, error) { return countUnscrubbedNodes(ctx, s, settings.ScrubGeneration) }); err != nil {
			return err
		}
		return s.printMessage(result, "Every server has completed scrub %d.", settings.ScrubGeneration)
	})
	command.Flags().BoolVar(&wait, "wait", false, "wait until every server that holds a slot has finished")
	return command
}

func countUnscrubbedNodes(ctx context.Context, s *operatorSession, generation uint64) (count int64, err error) {
	health, err := s.ReadHealth(ctx)
	if err != nil {
		return 0, err
	}
	for _, node := range health.Nodes {
		if node.Slots > 0 && (node.Status == nil || node.Status.ScrubGeneration < generation) {
			count++
		}
	}
	return count, nil
}
