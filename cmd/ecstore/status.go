package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ecstore/internal/control"
)

type clusterStatus struct {
	// Health is "ok", "degraded" or "unavailable".
	Health     string `json:"health"`
	ClusterID  string `json:"cluster_id"`
	MapVersion uint64 `json:"map_version"`
	control.Summary
	ControlMembers []control.Member  `json:"control_members"`
	Settings       *control.Settings `json:"settings"`
}

func newStatusCommand() *cobra.Command {
	return newOperatorCommand("status", "Show the health of the cluster", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		health, err := s.ReadHealth(ctx)
		if err != nil {
			return err
		}
		status := clusterStatus{Health: "ok", ClusterID: health.Map.ClusterID, MapVersion: health.Map.Version, Summary: health.Summarize()}
		if status.ControlMembers, err = s.ListMembers(ctx); err != nil {
			return err
		}
		if status.Settings, err = s.ReadSettings(ctx); err != nil {
			return err
		}
		if status.UnavailablePartitions > 0 {
			status.Health = "unavailable"
		} else if status.DegradedPartitions+status.CatchingUpNodes > 0 || status.countReachableMembers() < len(status.ControlMembers) {
			status.Health = "degraded"
		}
		return s.printResult(status, status.writeText)
	})
}

func (s *clusterStatus) countReachableMembers() int {
	count := 0
	for _, member := range s.ControlMembers {
		if member.Reachable {
			count++
		}
	}
	return count
}

func (s *clusterStatus) writeText(w io.Writer) {
	fmt.Fprintf(w, "Health:\t%s\n", s.Health)
	fmt.Fprintf(w, "Cluster:\t%s, map version %d\n", s.ClusterID, s.MapVersion)
	fmt.Fprintf(w, "Control:\t%d of %d members reachable\n", s.countReachableMembers(), len(s.ControlMembers))
	fmt.Fprintf(w, "Nodes:\t%d (%d down, %d catching up)\n", s.Nodes, s.DownNodes, s.CatchingUpNodes)
	fmt.Fprintf(w, "Partitions:\t%d (%d degraded, %d unavailable)\n", s.Partitions, s.DegradedPartitions, s.UnavailablePartitions)
	replacement := "automatic replacement off"
	if timeout := s.Settings.DeadServerTimeout; timeout != 0 {
		replacement = "dead-server timeout " + timeout.String()
	}
	fmt.Fprintf(w, "Membership:\t%d planned moves, %d joining slots, %s\n", s.PendingMoves, s.JoiningSlots, replacement)
	fmt.Fprintf(w, "Repair:\t%d unsettled keys, %s\n", s.UnsettledKeys, formatRepairRate(s.Settings.RepairBytesPerSecond))
	fmt.Fprintf(w, "Data:\t%s live, %s on disk\n", formatBytes(s.LiveBytes), formatBytes(s.DiskBytes))
	if s.Settings.MembershipPaused {
		fmt.Fprintln(w, "Warning:\tmembership changes are paused until `ecstore control resume`")
	}
}
