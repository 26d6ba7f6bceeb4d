package repair

import "ecstore/internal/protocol"

const (
	// An announcement begins when most slots are empty, or when 1/announcedShareDivisor of the keys have to be rebuilt. It ends
	// below that share of empty slots and minAnnouncedKeyCount keys, which take about a second.
	minAnnouncedKeyCount  = 20_000
	announcedShareDivisor = 10
)

// announceRebuild tells the proxies whether the server is refilling its disk. It then has few whole copies, and is the
// busiest of its partitions, so a read that asks it gains little and waits longest (journal/rebuild-rate.md).
func (s *Service) announceRebuild() {
	var keyCount, missingCount int64
	slotCount, emptySlotCount := 0, 0
	for id, view := range s.listPartitions() {
		if !view.IsHolder {
			continue
		}
		stats := s.store.GetPartitionStats(id)
		keyCount += stats.KeyCount
		if s.getWorker(id).IsRebuilding() {
			missingCount += stats.NeedsRepairCount
		}
		slotCount++
		if view.ReplicaState >= protocol.ReplicaEmpty {
			emptySlotCount++
		}
	}
	isLarge := s.scheduler.IsRebuilding.Load() || missingCount >= keyCount/announcedShareDivisor
	isRebuilding := 2*emptySlotCount > slotCount || isLarge && missingCount >= minAnnouncedKeyCount ||
		s.scheduler.IsRebuilding.Load() && emptySlotCount > slotCount/announcedShareDivisor
	s.scheduler.IsRebuilding.Store(isRebuilding)
	s.Server.SetRebuilding(isRebuilding)
}
