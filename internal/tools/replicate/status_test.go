package replicate

import (
	"math"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestLagIsInfiniteUntilTheProgressIsKnown(t *testing.T) {
	site, err := OpenSite("http://127.0.0.1:9/tiles", "us-east-1", aws.Credentials{}, nil)
	require.NoError(t, err)
	registry := prometheus.NewRegistry()
	New(Config{Source: site, Destination: site}).RegisterMetrics(registry)
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.Metric[0].GetGauge().GetValue()
	}
	require.Equal(t, math.Inf(1), values["ecstore_replication_lag_seconds"])
}
