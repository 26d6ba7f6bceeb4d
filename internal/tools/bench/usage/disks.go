package usage

import (
	"context"
	"slices"

	"ecstore/internal/base/admin"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/harddisk"
)

// EmulatedDisks totals the accesses of the emulated hard disks of a cluster.
type EmulatedDisks struct {
	DiskCount int `json:"disk_count"`
	harddisk.Counters
}

// readDiskCounters returns the counters of the servers that emulate their disk and answer, by name.
func readDiskCounters(ctx context.Context, processes []clusterfile.Process) map[string]harddisk.Counters {
	counters := map[string]harddisk.Counters{}
	for _, process := range processes {
		if !slices.Contains(process.Argv, "--"+harddisk.Flag) {
			continue
		}
		for _, server := range process.ListServers() {
			if text, err := admin.GetMetrics(ctx, server.AdminAddress); err == nil {
				counters[server.Name] = harddisk.ParseCounters(text)
			}
		}
	}
	return counters
}

// StartDiskCounter returns a function that totals the accesses since, or returns nil if no disk is emulated.
// It omits what a server has done before a restart.
func StartDiskCounter(ctx context.Context, processes []clusterfile.Process) (countAccesses func() *EmulatedDisks) {
	initial := readDiskCounters(ctx, processes)
	return func() *EmulatedDisks {
		final := readDiskCounters(ctx, processes)
		if len(final) == 0 {
			return nil
		}
		total := &EmulatedDisks{DiskCount: len(final)}
		for name, counters := range final {
			total.Add(counters, 1)
			if counters.BusyDuration >= initial[name].BusyDuration {
				total.Add(initial[name], -1)
			}
		}
		return total
	}
}
