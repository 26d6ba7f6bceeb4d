package control

import "github.com/prometheus/client_golang/prometheus"

// RegisterMetrics publishes the fields of ServerStatus as gauges.
func (s *Server) RegisterMetrics(registerer prometheus.Registerer) {
	register := func(name, help string, getValue func(ServerStatus) int) {
		options := prometheus.GaugeOpts{Namespace: "ecstore", Subsystem: "control", Name: name, Help: help}
		registerer.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue(s.GetStatus())) }))
	}
	toInteger := map[bool]int{true: 1}
	register("has_quorum", "1 if this member knows a leader.", func(s ServerStatus) int { return toInteger[s.HasQuorum] })
	register("leader", "1 if this member runs the controller.", func(s ServerStatus) int { return toInteger[s.Leader] })
	register("down_nodes", "Storage servers that failed their last probe; 0 on followers.", func(s ServerStatus) int { return s.DownNodes })
	register("joining_slots", "Slots whose new holder has not caught up; 0 on followers.", func(s ServerStatus) int { return s.JoiningSlots })
	register("pending_moves", "Planned moves in progress; 0 on followers.", func(s ServerStatus) int { return s.PendingMoves })
	register("replacement_suspended", "1 while too many servers are down for automatic replacement.", func(s ServerStatus) int { return toInteger[s.ReplacementSuspended] })
}
