package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/testutil/testport"
	"ecstore/test/clients"
)

// startHAProxy runs deploy/haproxy/haproxy.cfg with table, in front of one server for each group, which calls handle.
// Each group also has a server that refuses connections, and that no health check has marked down.
func startHAProxy(t *testing.T, table routingTable, groupCount int, handle func(group int, w http.ResponseWriter, r *http.Request)) (endpoint string) {
	_, err := exec.LookPath("haproxy")
	clients.RequireInstalled(t, "haproxy", err)
	directory, address := t.TempDir(), fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1))
	example, err := os.ReadFile("../../deploy/haproxy/haproxy.cfg")
	require.NoError(t, err)
	configuration, backends, _ := strings.Cut(strings.NewReplacer("/etc/haproxy", directory, ":9000\n", address+"\n").Replace(string(example)), "\nbackend ")
	serverLines := regexp.MustCompile(`(?m)(^  server .*\n)+`)
	closedPort := testport.Reserve(t, 1)
	for group := range groupCount {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(group, w, r) }))
		t.Cleanup(server.Close)
		servers := fmt.Sprintf("  server stopped 127.0.0.1:%d\n  server proxy %s\n", closedPort, server.Listener.Addr())
		configuration += "\nbackend " + serverLines.ReplaceAllString(strings.ReplaceAll(backends, "group-0", fmt.Sprint("group-", group)), servers)
	}
	var routes bytes.Buffer
	table.writeText(&routes)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "routes.map"), routes.Bytes(), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "haproxy.cfg"), []byte(configuration), 0o600))
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", filepath.Join(directory, "haproxy.cfg"))
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { command.Wait() })
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + address)
		return err == nil && response.Body.Close() == nil
	}, time.Minute, 10*time.Millisecond)
	return "http://" + address
}

func TestHAProxyRoutesEachKeyToItsGroup(t *testing.T) {
	const partitionCount, groupCount = 4096, 61
	bucket := catalog.Bucket{Name: "tiles", ID: "N4TQ2XK7"}
	table := routingTable{KeyPrefixes: map[string]string{bucket.Name: bucket.FormatKey("")}}
	for partition := range uint32(partitionCount) {
		table.PartitionGroups = append(table.PartitionGroups, partition%groupCount)
	}
	endpoint := startHAProxy(t, table, groupCount, func(group int, w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, group, " ", r.RequestURI) })
	requireGroup := func(expectedGroup uint32, target string) {
		t.Helper()
		response, err := http.Get(endpoint + target)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(expectedGroup, " ", target), string(body))
	}
	keys := []string{"a b", "a+b", "100%", "a?b#c", "zürich/東京.png", "a//b", "/leading", "trailing/", "a/../b", strings.Repeat("k", 1024)}
	for index := range 100 {
		keys = append(keys, fmt.Sprintf("12/%d/%d.png", index, 7*index))
	}
	for _, key := range keys {
		group := table.PartitionGroups[object.GetPartitionIndex(bucket.FormatKey(key), partitionCount)]
		path := (&url.URL{Path: "/tiles/" + key}).EscapedPath()
		requireGroup(group, path)
		requireGroup(group, strings.ReplaceAll(path, "+", "%2B")+"?tagging")
	}
	for _, target := range []string{"/", "/unlisted/key", "/unlisted?list-type=2"} {
		requireGroup(0, target)
	}
}
