package admin

// StorageStatus is the /status document of a storage server.
type StorageStatus struct {
	// Partitions counts the partitions in which the server holds a slot.
	Partitions int `json:"partitions"`
	// VoterPartitions counts those in which it has caught up.
	VoterPartitions int `json:"voter_partitions"`
	// UnsettledKeys counts the keys that repair still has to examine or rebuild. IncompleteKeys adds
	// those of the latest second, which their writers normally complete.
	UnsettledKeys  int64 `json:"unsettled_keys"`
	IncompleteKeys int64 `json:"incomplete_keys"`
	LiveBytes      int64 `json:"live_bytes"`
	DiskBytes      int64 `json:"disk_bytes"`
	// CapacityBytes and AvailableBytes describe the file system of the data directory. Both are 0 if it reports no usage.
	CapacityBytes  int64 `json:"capacity_bytes"`
	AvailableBytes int64 `json:"available_bytes"`
	// Flash is nil without a flash directory. LiveBytes and DiskBytes include its bytes.
	Flash *FlashStatus `json:"flash,omitempty"`
	// Full says that the server refuses fragments, and NearFull that it will after a tenth more data.
	NearFull bool `json:"near_full"`
	Full     bool `json:"full"`
	// WritesFailing says that the latest write of the log or of the index has failed.
	WritesFailing bool `json:"writes_failing"`
	// MissingBytes is the size of the fragments in missing segment files that are not yet rebuilt.
	MissingBytes int64 `json:"missing_bytes"`
	// ScrubGeneration is the latest requested scrub that the server has completed.
	ScrubGeneration uint64       `json:"scrub_generation"`
	Repair          RepairStatus `json:"repair"`
}

// FlashStatus describes the flash directory of a server, or totals those of a cluster.
type FlashStatus struct {
	// CapacityBytes is the quota, or less if its file system lacks the space for that.
	CapacityBytes  int64 `json:"capacity_bytes"`
	AvailableBytes int64 `json:"available_bytes"`
	LiveBytes      int64 `json:"live_bytes"`
	// BacklogBytes is the part of LiveBytes in segments whose large records have yet to move to the hard disk.
	BacklogBytes int64 `json:"backlog_bytes"`
	// UnsortedDiskBytes is the live bytes of the segments on the hard disk that may have small records.
	UnsortedDiskBytes int64 `json:"unsorted_disk_bytes"`
}

// Add adds other to f.
func (f *FlashStatus) Add(other *FlashStatus) {
	f.CapacityBytes += other.CapacityBytes
	f.AvailableBytes += other.AvailableBytes
	f.LiveBytes += other.LiveBytes
	f.BacklogBytes += other.BacklogBytes
	f.UnsortedDiskBytes += other.UnsortedDiskBytes
}

// RepairStatus describes the background work of a storage server. Counts begin at its start.
type RepairStatus struct {
	// CatchUpSeconds is the time from the start until the server voted in all partitions, or 0.
	CatchUpSeconds float64 `json:"catch_up_seconds"`
	CatchUpEntries int64   `json:"catch_up_entries"`
	// AbstainingKeys counts the keys that catch-up could not resolve, on which the server has no vote.
	AbstainingKeys int `json:"abstaining_keys"`
	// ObjectsByFragments counts the queried, incomplete objects by their reachable fragments.
	ObjectsByFragments      map[int]int `json:"objects_by_fragments"`
	OldestNonDurableSeconds float64     `json:"oldest_non_durable_seconds"`

	ExaminedKeys     int64 `json:"examined_keys"`
	RebuiltFragments int64 `json:"rebuilt_fragments"`
	RebuiltBytes     int64 `json:"rebuilt_bytes"`
	FetchedBytes     int64 `json:"fetched_bytes"`
	// BytesPerSecond is the rate of `repair throttle`, or 0 without a limit.
	BytesPerSecond int64 `json:"bytes_per_second"`

	Scrubbing        bool    `json:"scrubbing"`
	ScrubProgress    float64 `json:"scrub_progress"`
	DamagedFragments int64   `json:"damaged_fragments"`

	// Failures counts the steps that failed and will be retried.
	Failures    int64  `json:"failures"`
	LastFailure string `json:"last_failure,omitempty"`
}
