package operator

import (
	"slices"
	"strings"

	"ecstore/internal/control"
	"ecstore/internal/control/health"
)

// ProxyStatus names the proxies that have answered a query. The cluster has no list of proxies, so a stopped one is simply missing.
type ProxyStatus struct {
	Ready    []string `json:"ready"`
	NotReady []string `json:"not_ready"`
}

// describeProxies adds to status, and lowers its health if no proxy serves requests. It needs cluster version 4.
func (s *ClusterStatus) describeProxies(answers []control.ReachabilityAnswer) {
	proxies := &ProxyStatus{Ready: []string{}, NotReady: []string{}}
	for _, answer := range answers {
		if answer.IsServing {
			proxies.Ready = append(proxies.Ready, answer.Name)
		} else {
			proxies.NotReady = append(proxies.NotReady, answer.Name)
		}
	}
	slices.Sort(proxies.Ready)
	slices.Sort(proxies.NotReady)
	s.Proxies = proxies
	if len(proxies.NotReady) > 0 {
		s.Problems = append(s.Problems, health.Problem{Code: "proxy-not-ready", Message: "proxies whose /readyz fails: " + strings.Join(proxies.NotReady, ", ")})
	}
	if len(proxies.Ready) == 0 {
		// A proxy that is cut off from the control plane may still serve, so this is no proof that requests fail.
		s.Problems = append(s.Problems, health.Problem{Code: "no-proxy", Message: "no proxy is known to serve requests"})
		if s.Health == health.StateOK {
			s.Health = health.StateDegraded
		}
	}
}
