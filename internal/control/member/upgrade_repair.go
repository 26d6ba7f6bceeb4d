package member

import (
	"context"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/health"
	"ecstore/internal/protocol"
)

// A change that failed at cluster version 1 or 2 has no reservation. At version 4 a conditional write cannot know of it while the
// servers with its marker are down, and a later restart of the others can commit it above that write. The fences of version 3
// prevent that, so the cluster stays at version 3 until no such marker is left. Meanwhile each change needs
// a reply from all 14 slots, because the marker may also have a timestamp in the future: see change.Origin.MayMeetUnreserved.

// checkRepair clears Settings.AwaitsUpgradeRepair once the monitor has found each partition settled.
func (u *upgrader) checkRepair(ctx context.Context) error {
	m := u.monitor.Load()
	if m == nil {
		return nil
	}
	latest := m.latest.Load()
	if latest == nil || !u.recordSettledPartitions(latest.cluster) {
		return nil
	}
	return u.setAwaitsRepair(ctx, false)
}

func (u *upgrader) setAwaitsRepair(ctx context.Context, awaitsRepair bool) error {
	_, err := u.UpdateSettings(ctx, func(settings *control.Settings) { settings.AwaitsUpgradeRepair = awaitsRepair })
	return err
}

// recordSettledPartitions reports whether every partition has been settled in this or an earlier observation. They need
// not be settled at the same time, because every change from version 3 on has a reservation.
func (u *upgrader) recordSettledPartitions(cluster *health.Cluster) (areAllSettled bool) {
	if cluster.Map.ClusterVersion < format.Version3 {
		return false
	}
	if u.settledPartitions == nil {
		u.settledPartitions = map[protocol.PartitionID]bool{}
	}
	for index := range cluster.Partitions {
		if partition := &cluster.Partitions[index]; partition.Voters == protocol.AllSlots && partition.Unsettled == 0 {
			u.settledPartitions[protocol.PartitionID(index)] = true
		}
	}
	return len(u.settledPartitions) == len(cluster.Partitions)
}
