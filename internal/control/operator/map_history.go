package operator

import (
	"sync"
	"time"

	"ecstore/internal/control/health"
)

// MapPropagationTimeout is the age of a map version from which a running holder without it is reported.
const MapPropagationTimeout = time.Minute

// mapHistory samples one map version per MapPropagationTimeout. It is safe for concurrent use.
type mapHistory struct {
	mutex                           sync.Mutex
	requiredVersion, sampledVersion uint64
	sampleTime                      time.Time
}

func (h *mapHistory) RecordVersion(version uint64, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.sampleTime) >= MapPropagationTimeout {
		h.requiredVersion, h.sampledVersion, h.sampleTime = h.sampledVersion, version, now
	}
}

// getRequiredVersion returns a version up to currentVersion that is at least MapPropagationTimeout old, or 0.
func (h *mapHistory) getRequiredVersion(currentVersion uint64) uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return min(h.requiredVersion, currentVersion)
}

// reportOutdatedMaps lowers the health if a holder has a map below requiredVersion, because it would miss a change of its slots.
func (s *ClusterStatus) reportOutdatedMaps(cluster *health.Cluster, requiredVersion uint64) {
	names := cluster.FormatOutdatedHolders(requiredVersion)
	if names == "" {
		return
	}
	s.Problems = append(s.Problems, health.Problem{Code: "outdated-map", Message: "servers that do not receive new maps from the control plane: " + names})
	if s.Health == health.StateOK {
		s.Health = health.StateDegraded
	}
}
