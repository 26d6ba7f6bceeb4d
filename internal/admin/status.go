package admin

// StorageStatus is the /status document of a storage server.
type StorageStatus struct {
	// Partitions counts the partitions in which the server holds a slot.
	Partitions int `json:"partitions"`
	// VoterPartitions counts those in which it has caught up.
	VoterPartitions int `json:"voter_partitions"`
	// UnsettledKeys counts the keys that repair still has to examine or rebuild.
	UnsettledKeys int64 `json:"unsettled_keys"`
	LiveBytes     int64 `json:"live_bytes"`
	DiskBytes     int64 `json:"disk_bytes"`
	// ScrubGeneration is the newest requested scrub that the server has completed.
	ScrubGeneration uint64 `json:"scrub_generation"`
}
