package member

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"ecstore/internal/control/health"
	"ecstore/internal/control/usage"
)

// ServerStatus is the /status document of a member. Only the leader fills in more than HasQuorum.
type ServerStatus struct {
	HasQuorum  bool   `json:"has_quorum"`
	Leader     bool   `json:"leader"`
	MapVersion uint64 `json:"map_version"`
	// ReplacementSuspended is set while too many servers are down to replace any automatically.
	ReplacementSuspended bool `json:"replacement_suspended"`
	health.Summary
}

// GetStatus returns the current status of the member.
func (s *Server) GetStatus() ServerStatus {
	var status ServerStatus
	if monitor := s.monitor.Load(); monitor != nil {
		status.Leader = true
		if latest := monitor.latest.Load(); latest != nil {
			status.MapVersion, status.ReplacementSuspended, status.Summary = latest.cluster.Map.Version, latest.liveness.IsSuspended(), latest.summary
		}
	}
	select {
	case <-s.etcd.Server.ReadyNotify():
		status.HasQuorum = s.etcd.Server.Leader() != 0 && s.verifier.isVerified()
	default:
	}
	return status
}

// RegisterMetrics publishes the fields of ServerStatus as gauges.
func (s *Server) RegisterMetrics(registerer prometheus.Registerer) {
	registerer.MustRegister(prometheus.CollectorFunc(s.collectMetrics))
}

func (s *Server) collectMetrics(samples chan<- prometheus.Metric) {
	emit := func(name string, labels prometheus.Labels, value int64, help string) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc("ecstore_control_"+name, help, nil, labels), prometheus.GaugeValue, float64(value))
	}
	status, toInteger := s.GetStatus(), map[bool]int64{true: 1}
	emit("has_quorum", nil, toInteger[status.HasQuorum], "1 if this member knows a leader, and has verified its database.")
	emit("leader", nil, toInteger[status.Leader], "1 if this member runs the controller.")
	emit("alarms", nil, int64(len(s.etcd.Server.Alarms())), "Alarms of etcd, which refuses changes while it has one.")
	emit("database_bytes", nil, s.etcd.Server.Backend().Size(), "Size of this member's database.")
	emit("down_nodes", nil, int64(status.DownNodes), "Storage servers that did not answer their last probe; 0 on followers.")
	emit("joining_slots", nil, int64(status.JoiningSlots), "Slots whose new holder has not caught up; 0 on followers.")
	emit("pending_moves", nil, int64(status.PendingMoves), "Planned moves in progress; 0 on followers.")
	emit("replacement_suspended", nil, toInteger[status.ReplacementSuspended], "1 while too many servers are down for automatic replacement.")
	if monitor := s.monitor.Load(); monitor != nil {
		emitUsage(emit, monitor.usage.Load())
	}
	// Without a round of probes, a 0 would claim health that nobody has seen.
	if status.Partitions == 0 {
		return
	}
	emit("degraded_partitions", nil, int64(status.DegradedPartitions), "Partitions in which an object may lack a fragment, or a write a slot.")
	emit("unavailable_partitions", nil, int64(status.UnavailablePartitions), "Partitions that refuse writes.")
	emit("missing_fragments", nil, status.MissingFragments, "Upper estimate of the fragments on servers that are down, or that are not yet rebuilt.")
	emit("unfound_objects", nil, status.UnfoundObjects, "Objects of which repair reaches fewer than 10 fragments.")
	emit("near_full_nodes", nil, int64(status.NearFullNodes), "Storage servers that are close to refusing fragments.")
	for slotCount, partitionCount := range status.PartitionsBySlots {
		emit("partitions", prometheus.Labels{"available_slots": strconv.Itoa(slotCount)}, int64(partitionCount), "Partitions by their slots that vote, have their fragments and accept writes.")
	}
	for _, condition := range health.Conditions {
		emit("nodes", prometheus.Labels{"condition": string(condition)}, int64(status.NodesByCondition[condition]), "Storage servers by their condition.")
	}
}

// emitUsage omits the buckets unless report covers every partition.
func emitUsage(emit func(name string, labels prometheus.Labels, value int64, help string), report *usage.Report) {
	if report == nil {
		return
	}
	emit("uncounted_partitions", nil, int64(report.UncountedPartitions), "Partitions in which no voter has reported its usage.")
	if report.UncountedPartitions > 0 {
		return
	}
	for _, bucket := range report.Buckets {
		labels := prometheus.Labels{"bucket": bucket.Name}
		emit("bucket_objects", labels, bucket.Objects, "Objects in the bucket.")
		emit("bucket_bytes", labels, bucket.Bytes, "Total size of the objects in the bucket, before erasure coding.")
		emit("bucket_uploads", labels, bucket.Uploads, "Unfinished multipart uploads to the bucket.")
		emit("bucket_upload_bytes", labels, bucket.UploadBytes, "Total size of the parts of those uploads.")
		emit("bucket_versions", labels, bucket.Versions, "Noncurrent versions in the bucket, without delete markers.")
		emit("bucket_version_bytes", labels, bucket.VersionBytes, "Total size of those versions.")
		if quota := bucket.Quota; quota.HasLimit() {
			emit("bucket_quota_bytes", labels, quota.MaxBytes, "Limit on the bytes of the bucket, its versions and its uploads, or 0.")
			emit("bucket_quota_objects", labels, quota.MaxObjects, "Limit on the objects, versions and uploads of the bucket, or 0.")
		}
	}
}
