package percpu

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
	"github.com/stretchr/testify/require"
)

func TestConcurrentUpdatesAreAllExported(t *testing.T) {
	var counter Counter
	registry := prometheus.NewPedanticRegistry()
	histogram := NewHistogram(registry, float64(time.Second), prometheus.HistogramOpts{
		Name: "delay_seconds", Help: "Delay.", ConstLabels: prometheus.Labels{"operation": "get"}, Buckets: []float64{0.00025, 1},
	})
	var group sync.WaitGroup
	for range 40 {
		group.Go(func() {
			for range 100 {
				counter.Increment()
				for _, delay := range []time.Duration{0, 250 * time.Microsecond, 251 * time.Microsecond, 2 * time.Second} {
					histogram.Observe(int64(delay))
				}
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 4000, counter.GetSum())
	families, err := registry.Gather()
	require.NoError(t, err)
	var text strings.Builder
	_, err = expfmt.MetricFamilyToText(&text, families[0])
	require.NoError(t, err)
	require.Equal(t, `# HELP delay_seconds Delay.
# TYPE delay_seconds histogram
delay_seconds_bucket{operation="get",le="0.00025"} 8000
delay_seconds_bucket{operation="get",le="1"} 12000
delay_seconds_bucket{operation="get",le="+Inf"} 16000
delay_seconds_sum{operation="get"} 8002.004
delay_seconds_count{operation="get"} 16000
`, text.String())
}
