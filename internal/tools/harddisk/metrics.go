package harddisk

import (
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// Flag is the flag of a storage process that emulates its disks.
const Flag = "emulate-hard-disk"

const metricPrefix = "ecstore_emulated_disk_"

// getMetrics returns the fields of c by the names of their metrics, without metricPrefix.
func (c *Counters) getMetrics() map[string]*int64 {
	return map[string]*int64{
		"read_seeks_total": &c.ReadSeekCount, "write_seeks_total": &c.WriteSeekCount,
		"read_bytes_total": &c.ReadBytes, "written_bytes_total": &c.WrittenBytes, "busy_nanoseconds_total": (*int64)(&c.BusyDuration),
	}
}

// Describe implements prometheus.Collector.
func (d *Disk) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(d, descriptions)
}

// Collect implements prometheus.Collector.
func (d *Disk) Collect(samples chan<- prometheus.Metric) {
	for name, value := range new(d.GetCounters()).getMetrics() {
		description := prometheus.NewDesc(metricPrefix+name, "A counter of the emulated hard disk.", nil, nil)
		samples <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(*value))
	}
}

// ParseCounters returns the counters in the text of a server's /metrics.
func ParseCounters(text string) (counters Counters) {
	fields := counters.getMetrics()
	for line := range strings.Lines(text) {
		name, number, _ := strings.Cut(strings.TrimPrefix(line, metricPrefix), " ")
		if value, err := strconv.ParseFloat(strings.TrimSpace(number), 64); err == nil && fields[name] != nil {
			*fields[name] = int64(value)
		}
	}
	return counters
}
