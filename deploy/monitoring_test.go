// Package deploy_test tests the monitoring configuration and the systemd units.
package deploy_test

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/tools/devcluster/devclustertest"
)

var selectorPattern = regexp.MustCompile(`\b(ecstore_\w+|up)(\{[^}]*\})?`)

// startLoad writes and reads objects until the test ends. Failures are what the alerts report.
func startLoad(t *testing.T, cluster *devclustertest.Cluster) {
	client, bucket := cluster.NewS3Client(0), aws.String("tiles")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for index := range 8 {
		clients.Go(func() {
			for key := aws.String(fmt.Sprint(index)); t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader("tile")})
				if output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key}); err == nil {
					io.Copy(io.Discard, output.Body)
					output.Body.Close()
				}
				client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: aws.String("missing")})
			}
		})
	}
}

func listDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(readFile(t, "grafana/dashboard.json"), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "[$__rate_interval]", testRange))
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

// readLogSequence returns the number of entries in the catalog's log, which is 2 if a proxy has started it before the first bucket.
func readLogSequence(t *testing.T, cluster *devclustertest.Cluster) []byte {
	path := filepath.Join(t.TempDir(), "backup")
	cluster.RunCommand("control", "backup", path)
	match := regexp.MustCompile(`"log_sequence": *([12])\b`).FindSubmatch(readFile(t, path))
	require.NotNil(t, match)
	return match[1]
}

func TestDashboardAndAlerts(t *testing.T) {
	program := findProgram(t, "prometheus")
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "64", "--proxy-flag=--bucket-metrics"}})
	// The control plane probes ten times per timeout. With 14 servers it has no spare to use.
	cluster.RunCommand("node", "dead-timeout", "10s")
	startLoad(t, cluster)
	prometheus := startPrometheus(t, program, cluster, shortenRanges)
	var servers []string
	for _, process := range cluster.FilterByRole("storage") {
		servers = append(servers, process.ID)
	}

	t.Log("a healthy cluster fills every panel and raises no alert")
	for _, query := range listDashboardQueries(t) {
		prometheus.waitForResult("(" + query + ") >= 0")
	}
	prometheus.waitForResult(`ecstore_control_partitions{available_slots="14"} == 64`)
	prometheus.waitForResult(`count(up{server!="", rack!="", host!=""}) == 14`)
	prometheus.waitForResult(`ecstore_s3_bucket_received_bytes_total{bucket="tiles"} > 0 and ecstore_s3_bucket_sent_bytes_total{bucket="tiles"} > 0`)
	prometheus.waitForResult(fmt.Sprintf(`sum(ecstore_storage_keys) == 14 * (8 + %s)`, readLogSequence(t, cluster)))
	prometheus.waitForSilence()

	t.Log("slow servers, then a failing disk")
	cluster.SetFaults(fault.Settings{ReplyDelayMilliseconds: 600}, servers...)
	prometheus.waitForAlerts("SlowReads")
	cluster.SetFaults(fault.Settings{}, servers...)
	cluster.SetFaults(fault.Settings{SyncError: true}, servers[0])
	prometheus.waitForAlerts("DiskWriteErrors", "ServersNotWorking")
	cluster.SetFaults(fault.Settings{}, servers[0])

	t.Log("1, 3 and 5 servers down")
	cluster.Kill(servers[0])
	_, err := cluster.NewS3Client(0).PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String("tiles"), Key: aws.String("incomplete")})
	require.NoError(t, err)
	prometheus.waitForAlerts("ProcessDown", "PartitionsDegraded")
	prometheus.waitForResult(`ecstore_control_partitions{available_slots="13"} == 64`)
	prometheus.waitForResult(`ecstore_control_missing_fragments >= 9`)
	prometheus.waitForResult(`absent(ALERTS{alertname=~"Ecstore(PartitionsAtRisk|PartitionsUnavailable|RequestErrors)"})`)
	cluster.Kill(servers[1:3]...)
	prometheus.waitForAlerts("PartitionsAtRisk", "ReplacementSuspended")
	cluster.Kill(servers[3:5]...)
	prometheus.waitForAlerts("PartitionsUnavailable", "RequestErrors", "RepairBacklog", "ObjectsAtRisk", "ObjectsUnfound")

	t.Log("every selector of every rule matches a series")
	for _, rule := range prometheus.listRules() {
		selectors := selectorPattern.FindAllString(rule.Query, -1)
		require.NotEmpty(t, selectors, rule.Name)
		for _, selector := range selectors {
			// Only a proxy with TLS has a certificate, and only TestFeedAlerts has a consumer and a replicator.
			if !strings.Contains(selector, "certificate") && !strings.HasPrefix(selector, "ecstore_feed_consumer_lag_seconds") && selector != "ecstore_replication_lag_seconds" {
				prometheus.waitForResult(selector)
			}
		}
	}

	t.Log("recovery ends the alerts; then the control plane stops")
	cluster.Restart(servers[:5]...)
	prometheus.waitForSilence()
	cluster.Kill("control-0")
	prometheus.waitForAlerts("ControlPlaneDown")
}
