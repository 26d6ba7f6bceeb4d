package deploy_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/test/clients"
)

// testRange replaces every range in a query, so that a fault ages out within the test.
const testRange = "[4s]"

// prometheusServer runs the shipped configuration with shorter durations, lower thresholds and no other change.
type prometheusServer struct {
	v1.API
	t *testing.T
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func findProgram(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	clients.RequireInstalled(t, name, err)
	return path
}

// shortenRanges lets the alerts begin and end within a test.
func shortenRanges(rules string) string {
	rules = regexp.MustCompile(`(_lag_seconds.*) > \d+`).ReplaceAllString(rules, "$1 > 20")
	rules = strings.ReplaceAll(rules, "start_time_seconds < 3600", "start_time_seconds < 4")
	return regexp.MustCompile(`\[\d+[mh]\]`).ReplaceAllString(rules, testRange)
}

func startPrometheus(t *testing.T, program string, cluster *devclustertest.Cluster, scaleRules func(string) string, replicatorAddresses ...string) *prometheusServer {
	directory := t.TempDir()
	writeFile := func(name string, content []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	writeFile("prometheus.yml", regexp.MustCompile(`_interval: \w+`).ReplaceAll(readFile(t, "prometheus/prometheus.yml"), []byte("_interval: 1s")))
	rules := regexp.MustCompile(`for: \w+`).ReplaceAll(readFile(t, "prometheus/alerts.yml"), []byte("for: 1s"))
	writeFile("alerts.yml", []byte(scaleRules(string(rules))))
	addressesByRole := map[string][]string{"replicator": replicatorAddresses}
	for _, role := range []string{"control", "proxy"} {
		for _, process := range cluster.FilterByRole(role) {
			addressesByRole[role] = append(addressesByRole[role], cluster.GetAdminAddress(process.ID))
		}
	}
	for role, addresses := range addressesByRole {
		targets, err := json.Marshal([]map[string]any{{"targets": addresses}})
		require.NoError(t, err)
		writeFile(role+"-targets.json", targets)
	}
	writeFile("storage-targets.json", []byte(cluster.RunCommand("node", "targets")))
	address := fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1))
	command := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=error")
	command.Dir, command.Stderr = directory, os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() { command.Wait() })
	client, err := api.NewClient(api.Config{Address: "http://" + address})
	require.NoError(t, err)
	return &prometheusServer{v1.NewAPI(client), t}
}

// waitForResult waits until query returns a sample.
func (p *prometheusServer) waitForResult(query string) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(c *assert.CollectT) {
		result, _, _, err := p.Query(p.t.Context(), query, time.Now())
		require.NoError(c, err)
		require.NotEmpty(c, result.(model.Vector))
	}, 2*time.Minute, 100*time.Millisecond, query)
}

func (p *prometheusServer) waitForAlerts(names ...string) {
	p.t.Helper()
	for _, name := range names {
		p.waitForResult(fmt.Sprintf(`ALERTS{alertname="Ecstore%s", alertstate="firing"}`, name))
	}
}

// waitForSilence waits for 3 s without a firing alert. The host's free disk space is not the test's to control.
func (p *prometheusServer) waitForSilence() {
	p.t.Helper()
	p.waitForResult(`absent_over_time(ALERTS{alertstate="firing", alertname!="EcstoreDiskAlmostFull"}[3s])`)
}

// listRules fails if a rule has not been evaluated without error.
func (p *prometheusServer) listRules() (rules []v1.AlertingRule) {
	result, err := p.Rules(p.t.Context(), nil)
	require.NoError(p.t, err)
	require.Len(p.t, result.Groups, 1)
	for _, entry := range result.Groups[0].Rules {
		rule := entry.(v1.AlertingRule)
		require.EqualValues(p.t, v1.RuleHealthGood, rule.Health, "%s: %s", rule.Name, rule.LastError)
		rules = append(rules, rule)
	}
	return rules
}
