package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
)

func newStatusCommand() *cobra.Command {
	return newOperatorCommand("status", "Show the health of the cluster", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		answer, err := s.QueryHealth(ctx, s.credentials, operator.HealthQuery{WithControlPlane: true, WithProxies: true})
		if err != nil {
			return err
		}
		return s.printResult(answer.Status, func(w io.Writer) { writeStatus(w, &answer.Status) })
	})
}

func writeStatus(w io.Writer, s *operator.ClusterStatus) {
	fmt.Fprintf(w, "Health:\t%s\n", s.Health)
	for _, problem := range s.Problems {
		fmt.Fprintf(w, "Warning:\t%s\n", problem.Message)
	}
	fmt.Fprintf(w, "Cluster:\t%s, map version %d\n", s.ClusterID, s.MapVersion)
	fmt.Fprintf(w, "Version:\t%s\n", s.Upgrade)
	reachable := slices.DeleteFunc(slices.Clone(s.ControlMembers), func(member operator.Member) bool { return !member.Reachable })
	fmt.Fprintf(w, "Control:\t%d of %d members reachable\n", len(reachable), len(s.ControlMembers))
	if proxies := s.Proxies; proxies != nil {
		fmt.Fprintf(w, "Proxies:\t%d ready, %d not ready\n", len(proxies.Ready), len(proxies.NotReady))
	}
	var conditions []string
	for _, condition := range slices.Backward(health.Conditions) {
		if count := s.NodesByCondition[condition]; count > 0 {
			conditions = append(conditions, fmt.Sprint(count, " ", condition))
		}
	}
	fmt.Fprintf(w, "Nodes:\t%d (%s)\n", s.Nodes, strings.Join(conditions, ", "))
	fmt.Fprintf(w, "Can lose:\t%s\n", s.DomainTolerances)
	fmt.Fprintf(w, "Partitions:\t%d (%d degraded, %d unavailable)\n", s.Partitions, s.DegradedPartitions, s.UnavailablePartitions)
	replacement := "automatic replacement off"
	if timeout := s.Settings.DeadServerTimeout; timeout != 0 {
		replacement = "dead-server timeout " + timeout.String()
	}
	fmt.Fprintf(w, "Membership:\t%d planned moves, %d joining slots, %s\n", s.PendingMoves, s.JoiningSlots, replacement)
	fmt.Fprintf(w, "Repair:\t%d unsettled keys, about %d missing fragments, %s\n", s.UnsettledKeys, s.MissingFragments, formatRepairRate(s.Settings.RepairBytesPerSecond))
	fmt.Fprintf(w, "Data:\t%s live, %s on disk\n", formatBytes(s.LiveBytes), formatBytes(s.DiskBytes))
	if flash := s.Flash; flash.CapacityBytes != 0 {
		fmt.Fprintf(w, "Flash:\t%s live, %s used of %s, backlog %s\n", formatBytes(flash.LiveBytes),
			formatBytes(flash.CapacityBytes-flash.AvailableBytes), formatBytes(flash.CapacityBytes), formatBytes(flash.BacklogBytes))
		fmt.Fprintf(w, "Hard disks:\t%s live, %s unsorted\n", formatBytes(s.HardDiskLiveBytes), formatBytes(flash.UnsortedDiskBytes))
	}
}
