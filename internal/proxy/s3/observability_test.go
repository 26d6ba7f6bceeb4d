package s3_test

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"ecstore/internal/proxy/s3"
)

// lineWriter passes on each log line.
type lineWriter chan string

func (w lineWriter) Write(line []byte) (int, error) {
	w <- string(line)
	return len(line), nil
}

func TestFailureIsLoggedAndCounted(t *testing.T) {
	lines, registry := make(lineWriter, 2), prometheus.NewRegistry()
	f := newFixture(t, func(config *s3.Config) {
		config.Logger, config.AccessLog, config.Registerer = slog.New(slog.NewTextHandler(lines, nil)), true, registry
	})
	f.injectError("Get", errors.New("internal detail"))
	failed := f.sendSigned("GET", "/tiles/a", "")
	f.requireError(500, "InternalError", failed)
	require.NotContains(t, failed.body, "internal detail")
	requestID := failed.Header.Get("x-amz-request-id")
	require.Contains(t, failed.body, "<RequestId>"+requestID+"</RequestId>")
	require.Regexp(t, "level=ERROR .*request_id="+requestID+".*internal detail", <-lines)
	require.Regexp(t, "level=INFO .*request_id="+requestID+" operation=GetObject.*status=500", <-lines)

	families, err := registry.Gather()
	require.NoError(t, err)
	counts := map[string]uint64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			name := family.GetName()
			for _, label := range metric.Label {
				name += " " + label.GetValue()
			}
			if count := uint64(metric.Counter.GetValue()) + metric.Histogram.GetSampleCount(); count > 0 {
				counts[name] = count
			}
		}
	}
	require.Equal(t, map[string]uint64{"ecstore_s3_errors_total InternalError GetObject": 1, "ecstore_s3_request_duration_seconds GetObject": 1}, counts)
}
