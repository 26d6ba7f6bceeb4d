package control

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

var partitionsDescription = prometheus.NewDesc("ecstore_control_partitions",
	"Partitions by their slots that are neither down nor joining; only on the leader.", []string{"available_slots"}, nil)

// partitionCollector publishes ServerStatus.PartitionsBySlots.
type partitionCollector struct{ server *Server }

// Describe implements prometheus.Collector.
func (partitionCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- partitionsDescription
}

// Collect implements prometheus.Collector.
func (c partitionCollector) Collect(samples chan<- prometheus.Metric) {
	for slotCount, partitionCount := range c.server.GetStatus().PartitionsBySlots {
		samples <- prometheus.MustNewConstMetric(partitionsDescription, prometheus.GaugeValue, float64(partitionCount), strconv.Itoa(slotCount))
	}
}

// RegisterMetrics publishes the fields of ServerStatus as gauges.
func (s *Server) RegisterMetrics(registerer prometheus.Registerer) {
	register := func(name, help string, getValue func(ServerStatus) int) {
		options := prometheus.GaugeOpts{Namespace: "ecstore", Subsystem: "control", Name: name, Help: help}
		registerer.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue(s.GetStatus())) }))
	}
	registerer.MustRegister(partitionCollector{s})
	toInteger := map[bool]int{true: 1}
	register("has_quorum", "1 if this member knows a leader.", func(s ServerStatus) int { return toInteger[s.HasQuorum] })
	register("leader", "1 if this member runs the controller.", func(s ServerStatus) int { return toInteger[s.Leader] })
	register("down_nodes", "Storage servers that failed their last probe; 0 on followers.", func(s ServerStatus) int { return s.DownNodes })
	register("joining_slots", "Slots whose new holder has not caught up; 0 on followers.", func(s ServerStatus) int { return s.JoiningSlots })
	register("pending_moves", "Planned moves in progress; 0 on followers.", func(s ServerStatus) int { return s.PendingMoves })
	register("replacement_suspended", "1 while too many servers are down for automatic replacement.", func(s ServerStatus) int { return toInteger[s.ReplacementSuspended] })
}
