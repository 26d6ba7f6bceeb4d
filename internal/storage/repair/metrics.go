package repair

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ecstore/internal/base/admin"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/storage/engine"
)

// metrics holds the counters of one boot.
type metrics struct {
	scannedEntryCount, examinedKeyCount             atomic.Int64
	abandonedFragmentCount, reclaimedTombstoneCount atomic.Int64
	abandonedMarkerCount                            atomic.Int64
	rebuiltFragmentCount, failedRebuildCount        atomic.Int64
	rebuiltBytes, fetchedBytes                      atomic.Int64
	scrubbedBytes, scrubProgressBytes               atomic.Int64
	failureCount, catchUpNanos                      atomic.Int64

	scrubGeneration atomic.Uint64
	isScrubbing     atomic.Bool
	lastFailure     atomic.Pointer[string]
	caughtUp        sync.Once
}

func (m *metrics) countProgress(progress *recovery.Progress) {
	m.scannedEntryCount.Add(int64(progress.ScannedEntries))
	m.examinedKeyCount.Add(int64(progress.ExaminedKeys))
	m.abandonedFragmentCount.Add(int64(progress.AbandonedFragments))
	m.abandonedMarkerCount.Add(int64(progress.AbandonedMarkers))
	m.reclaimedTombstoneCount.Add(int64(progress.ReclaimedTombstones))
}

// recordVoter notes the end of the boot's catch-up, when the last partition has become a voter.
func (s *Service) recordVoter() {
	if status := s.Server.GetStatus(); status.VoterPartitions == status.Partitions {
		s.metrics.caughtUp.Do(func() {
			uptime := s.Server.Now().Uptime
			s.metrics.catchUpNanos.Store(int64(uptime))
			s.Server.GetLogger().Info("caught up", "partitions", status.Partitions, "uptime", uptime.Round(time.Millisecond))
		})
	}
}

// countUnsettledKeys leaves out writes in flight, so that it is 0 in a healthy cluster under load.
// It reads only the oldest keys of each partition, and counts all if one of those is unsettled.
func (s *Service) countUnsettledKeys() (count int64) {
	const sampleSize = 16
	s.recordHistory()
	for _, id := range s.store.ListPartitions(engine.FilterNeedsRepair) {
		w, view := s.getWorker(id), s.Server.GetPartition(id)
		if view == nil || !view.IsHolder {
			continue
		}
		overdue := w.FindSequence(s.Timing.GetRecoveryInterval())
		entryOverdue := w.FindSequence(overdueDeadlines * s.Timing.Deadline)
		hasUnsettledKey := func(limit int) bool {
			records, err := listOldestUnsettled(w, limit)
			return err != nil || slices.ContainsFunc(records, func(r protocol.Record) bool {
				// Each overwrite of a hot versioned key can leave an entry whose updates have raced. Repair gets time to examine those.
				if object.IsEntryKey(r.Key) && isConfirmedObject(&r) {
					return r.Sequence <= entryOverdue || r.IsDefective(view.Slot)
				}
				return r.Sequence <= overdue || r.IsDefective(view.Slot)
			})
		}
		// The cheaper conditions suffice during recovery, when CPU time is scarce.
		if w.IsRebuilding() || w.getProgress().Backlog.ChangingKeys > 0 || hasUnsettledKey(1) || hasUnsettledKey(sampleSize) {
			count += s.store.GetPartitionStats(id).NeedsRepairCount
		}
	}
	return count
}

// GetStatus returns the /status document of the storage server.
func (s *Service) GetStatus() admin.StorageStatus {
	m, status := &s.metrics, s.Server.GetStatus()
	// The generation is loaded first, so that the count includes what that scrub has marked.
	status.ScrubGeneration = m.scrubGeneration.Load()
	// The keys of a missing segment enter the backlog only as the store finds them.
	status.UnsettledKeys = max(s.countUnsettledKeys(), min(status.MissingBytes, 1))
	status.Repair = admin.RepairStatus{
		CatchUpSeconds:     time.Duration(m.catchUpNanos.Load()).Seconds(),
		CatchUpEntries:     m.scannedEntryCount.Load(),
		ExaminedKeys:       m.examinedKeyCount.Load(),
		RebuiltFragments:   m.rebuiltFragmentCount.Load(),
		RebuiltBytes:       m.rebuiltBytes.Load(),
		FetchedBytes:       m.fetchedBytes.Load(),
		BytesPerSecond:     s.scheduler.GetRate(),
		DamagedFragments:   s.store.GetStats().DamagedFragmentCount,
		Failures:           m.failureCount.Load(),
		ObjectsByFragments: make(map[int]int),
	}
	repair := &status.Repair
	if failure := m.lastFailure.Load(); failure != nil {
		repair.LastFailure = *failure
	}
	repair.Scrubbing = m.isScrubbing.Load()
	if repair.Scrubbing {
		repair.ScrubProgress = min(float64(m.scrubProgressBytes.Load())/float64(max(status.LiveBytes, 1)), 1)
	}
	for _, progress := range s.listProgress {
		backlog := &progress.Backlog
		repair.AbstainingKeys += backlog.AbstainingKeys
		repair.OldestNonDurableSeconds = max(repair.OldestNonDurableSeconds, backlog.OldestNonDurable.Seconds())
		for fragmentCount, objectCount := range backlog.ByFragments {
			if objectCount > 0 {
				repair.ObjectsByFragments[fragmentCount] += objectCount
			}
		}
	}
	return status
}

var objectsDescription = prometheus.NewDesc("ecstore_repair_objects",
	"Incomplete objects that this server has queried, by reachable fragments. Two servers may count one object.", []string{"fragments"}, nil)

// Describe implements prometheus.Collector.
func (s *Service) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(s, descriptions)
}

// Collect implements prometheus.Collector.
func (s *Service) Collect(samples chan<- prometheus.Metric) {
	m, serverStatus := &s.metrics, s.GetStatus()
	status := &serverStatus.Repair
	emit := func(valueType prometheus.ValueType, name string, value float64, help string) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc("ecstore_repair_"+name, help, nil, nil), valueType, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	emit(gauge, "unsettled_keys", float64(serverStatus.UnsettledKeys), "The backlog: keys that repair has to examine or rebuild.")
	emit(gauge, "catch_up_seconds", status.CatchUpSeconds, "Time from the start until the server voted in all partitions, or 0.")
	emit(gauge, "abstaining_keys", float64(status.AbstainingKeys), "Keys on which the server has no vote.")
	emit(gauge, "oldest_non_durable_seconds", status.OldestNonDurableSeconds, "Age of the oldest non-durable fragment.")
	emit(gauge, "rate_bytes_per_second", float64(status.BytesPerSecond), "The rate of `repair throttle`, or 0 without a limit.")
	emit(gauge, "slowdown_ratio", s.scheduler.GetSlowdown(), "Factor by which repair yields to queueing client requests, from 1 to 16.")
	emit(gauge, "scrub_progress_ratio", status.ScrubProgress, "Share of the live bytes that the running scrub has verified in this boot.")
	emit(counter, "catch_up_entries_total", float64(status.CatchUpEntries), "Entries that catch-up compared.")
	emit(counter, "examined_keys_total", float64(status.ExaminedKeys), "Keys that were queried or copied.")
	emit(counter, "rebuilt_fragments_total", float64(status.RebuiltFragments), "Fragments that were decoded or copied.")
	emit(counter, "failed_rebuilds_total", float64(m.failedRebuildCount.Load()), "Rebuilds that their sources or the disk failed.")
	emit(counter, "rebuilt_bytes_total", float64(status.RebuiltBytes), "Fragment bytes that repair wrote.")
	emit(counter, "fetched_bytes_total", float64(status.FetchedBytes), "Fragment bytes that repair fetched from peers.")
	emit(counter, "abandoned_fragments_total", float64(m.abandonedFragmentCount.Load()), "Fragments of failed writes that were collected.")
	emit(counter, "abandoned_markers_total", float64(m.abandonedMarkerCount.Load()), "Markers of failed writes that were collected.")
	emit(counter, "reclaimed_tombstones_total", float64(m.reclaimedTombstoneCount.Load()), "Tombstones that were reclaimed.")
	emit(counter, "scrubbed_bytes_total", float64(m.scrubbedBytes.Load()), "Bytes that scrub verified.")
	emit(counter, "damaged_fragments_total", float64(status.DamagedFragments), "Fragments that a read or a scrub found damaged or missing.")
	emit(counter, "failures_total", float64(status.Failures), "Steps that failed and will be retried.")
	for fragmentCount := range protocol.SlotCount + 1 {
		samples <- prometheus.MustNewConstMetric(objectsDescription, gauge, float64(status.ObjectsByFragments[fragmentCount]), strconv.Itoa(fragmentCount))
	}
}
