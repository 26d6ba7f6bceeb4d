package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/spf13/cobra"

	"ecstore/internal/control"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
)

func newRepairCommand() *cobra.Command {
	return newGroupCommand("repair", "Show and pace repair", newRepairStatusCommand(), newRepairThrottleCommand(), newAcceptLossCommand())
}

func newRepairStatusCommand() *cobra.Command {
	var wait bool
	command := newOperatorCommand("status", "Show the repair backlog and the servers that have one", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		var answer *operator.HealthAnswer
		var err error
		if wait {
			answer, err = waitForRepair(ctx, s)
		} else {
			answer, err = s.QueryHealth(ctx, s.credentials, operator.HealthQuery{})
		}
		if err != nil {
			return err
		}
		return printRepairStatus(s, answer)
	})
	command.Flags().BoolVar(&wait, "wait", false, "first wait until every slot is up and caught up, and no key is unsettled")
	return command
}

func waitForRepair(ctx context.Context, s *operatorSession) (*operator.HealthAnswer, error) {
	return s.waitWithProgress(ctx, "Repairing keys", operator.HealthQuery{}, func(answer *operator.HealthAnswer) int64 {
		return answer.Status.UnsettledKeys + int64(answer.Status.DegradedPartitions)
	})
}

func printRepairStatus(s *operatorSession, answer *operator.HealthAnswer) error {
	summary, settings := answer.Status.Summary, answer.Status.Settings
	pendingNodes := slices.DeleteFunc(answer.Nodes, func(node health.Node) bool {
		return node.Slots == 0 || node.Condition == health.ConditionUp && node.Status.UnsettledKeys == 0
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
			s.recordAction(ctx)
			return s.printMessage(settings, "Repair pacing: %s.", formatRepairRate(settings.RepairBytesPerSecond))
		})
}

func newScrubCommand() *cobra.Command {
	var wait bool
	command := newOperatorCommand("scrub", "Make every server verify its checksums and repair what is damaged", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		// The step is random, so that a control plane restored from a backup repeats no generation.
		settings, err := s.UpdateSettings(ctx, func(settings *control.Settings) { settings.ScrubGeneration += 1 + rand.Uint64N(1<<24) })
		if err != nil {
			return err
		}
		s.recordAction(ctx)
		result := map[string]any{"scrub_generation": settings.ScrubGeneration, "completed": wait}
		if !wait {
			return s.printMessage(result, "Requested scrub %d.", settings.ScrubGeneration)
		}
		if _, err := s.waitWithProgress(ctx, "Scrubbing servers", operator.HealthQuery{}, countUnscrubbedNodes); err != nil {
			return err
		}
		if _, err := waitForRepair(ctx, s); err != nil {
			return err
		}
		return s.printMessage(result, "Every server has completed scrub %d.", settings.ScrubGeneration)
	})
	command.Flags().BoolVar(&wait, "wait", false, "wait until every server that holds a slot has finished and the damage is repaired; fail if an object is lost")
	return command
}

// countUnscrubbedNodes follows a scrub that is requested later, because that replaces the earlier one.
func countUnscrubbedNodes(answer *operator.HealthAnswer) (count int64) {
	for _, node := range answer.Nodes {
		if node.Slots > 0 && (node.Status == nil || node.Status.ScrubGeneration != answer.Status.Settings.ScrubGeneration) {
			count++
		}
	}
	return count
}
