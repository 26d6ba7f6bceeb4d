package coordinator

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Only outliers get a series, so a healthy cluster has few whatever its size.
const (
	outlierFactor   = 2
	maxOutlierCount = 16
	maxLatencyAge   = time.Minute
)

var (
	classNames = [trafficClassCount]string{"vote", "fetch", "change", "bulk_change", "window"}

	medianDescription = prometheus.NewDesc("ecstore_proxy_backend_latency_seconds",
		"Recent median reply latency of all storage servers.", []string{"class"}, nil)
	outlierDescription = prometheus.NewDesc("ecstore_proxy_slow_server_latency_seconds",
		"Recent mean reply latency of the 16 slowest servers per class that exceed twice that of the median server.", []string{"class", "server"}, nil)
	hedgesDescription = prometheus.NewDesc("ecstore_proxy_hedges_total",
		"Hedges of reads and stripes that were due, by the decision of the hedge budget.", []string{"decision"}, nil)
)

// serverLatency is a moving average for one server. Concurrent steps may overwrite each other.
type serverLatency struct{ mean, observedAt atomic.Int64 }

func (l *serverLatency) observeLatency(latency, now time.Duration) {
	mean, isRecent := l.getMean(now)
	if !isRecent {
		mean = latency
	}
	l.mean.Store(int64(mean + (latency-mean)/16))
	l.observedAt.Store(int64(now))
}

func (l *serverLatency) getMean(now time.Duration) (_ time.Duration, isRecent bool) {
	observedAt := time.Duration(l.observedAt.Load())
	return time.Duration(l.mean.Load()), observedAt != 0 && now-observedAt < maxLatencyAge
}

// Describe implements prometheus.Collector.
func (c *Cluster) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- medianDescription
	descriptions <- outlierDescription
	descriptions <- hedgesDescription
}

// Collect implements prometheus.Collector.
func (c *Cluster) Collect(samples chan<- prometheus.Metric) {
	samples <- prometheus.MustNewConstMetric(hedgesDescription, prometheus.CounterValue, float64(c.hedges.hedgeCount.Load()), "sent")
	samples <- prometheus.MustNewConstMetric(hedgesDescription, prometheus.CounterValue, float64(c.hedges.postponedCount.Load()), "postponed")
	for class := range trafficClassCount {
		samples <- prometheus.MustNewConstMetric(medianDescription, prometheus.GaugeValue, c.latencies[class].getMedian().Seconds(), classNames[class])
		for _, o := range c.findOutliers(class) {
			samples <- prometheus.MustNewConstMetric(outlierDescription, prometheus.GaugeValue, o.latency.Seconds(), classNames[class], o.serverName)
		}
	}
}

type outlier struct {
	serverName string
	latency    time.Duration
}

func (c *Cluster) findOutliers(class trafficClass) (servers []outlier) {
	v, now := c.getView(), getUptime()
	for index := range v.clusterMap.Nodes {
		if node := v.nodes[index+1].Load(); node != nil {
			if mean, isRecent := node.latencies[class].getMean(now); isRecent {
				servers = append(servers, outlier{v.clusterMap.Nodes[index].Name, mean})
			}
		}
	}
	slices.SortFunc(servers, func(a, b outlier) int { return cmp.Compare(b.latency, a.latency) })
	count := 0
	for count < min(len(servers), maxOutlierCount) && servers[count].latency > outlierFactor*servers[len(servers)/2].latency {
		count++
	}
	return servers[:count]
}
