package health

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/devcluster/devclustertest"
)

const (
	bucket      = "tiles"
	objectCount = 24
	waitTimeout = 2 * time.Minute
)

// harness is a cluster with objectCount objects and one proxy, which has no cache.
type harness struct {
	*devclustertest.Cluster
	t      *testing.T
	client *s3.Client
	// bodies holds the content of every acknowledged object.
	bodies map[string][]byte
	// repeatCount gives the size of new objects, in units of about 22 bytes.
	repeatCount int
}

func startHarness(t *testing.T, nodeCount int) *harness {
	return startHarnessWithProxies(t, nodeCount, 1)
}

// startHarnessWithProxies sends all requests to the first proxy.
func startHarnessWithProxies(t *testing.T, nodeCount, proxyCount int, arguments ...string) *harness {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{NodeCount: nodeCount, Arguments: append(arguments, "--partitions", "8", "--proxies", fmt.Sprint(proxyCount), "--proxy-cache-size", "0")})
	h := &harness{cluster, t, cluster.NewS3Client(0), map[string][]byte{}, 1000}
	_, err := h.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)})
	require.NoError(t, err)
	h.putAllObjects()
	h.waitForState(health.StateOK)
	return h
}

func (h *harness) putObject(key string) error {
	body := bytes.Repeat(fmt.Appendf(nil, "%s %d ", key, rand.Uint64()), h.repeatCount)
	_, err := h.client.PutObject(h.t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucket), Key: &key, Body: bytes.NewReader(body)})
	delete(h.bodies, key)
	if err == nil {
		h.bodies[key] = body
	}
	return err
}

func (h *harness) putAllObjects() {
	for index := range objectCount {
		require.NoError(h.t, h.putObject(fmt.Sprint(index)))
	}
}

// getObject fails the test on any answer other than the object or a 503.
func (h *harness) getObject(key string) error {
	output, err := h.client.GetObject(h.t.Context(), &s3.GetObjectInput{Bucket: aws.String(bucket), Key: &key})
	if err != nil {
		require.ErrorContains(h.t, err, "StatusCode: 503", key)
		return err
	}
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	require.NoError(h.t, err)
	require.True(h.t, bytes.Equal(h.bodies[key], body), "object %s has other bytes", key)
	return nil
}

// listRefusedKeys reads every object.
func (h *harness) listRefusedKeys() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.bodies)), func(key string) bool { return h.getObject(key) == nil })
}

// tryCommand returns an error with the output of a command that fails.
func (h *harness) tryCommand(arguments ...string) error {
	ctx, cancel := context.WithTimeout(h.t.Context(), waitTimeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, devclustertest.BuildBinary(h.t), append(arguments, "--dir", h.Directory)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (h *harness) getStatus() (status operator.ClusterStatus) {
	require.NoError(h.t, json.Unmarshal([]byte(h.RunCommand("status", "--json")), &status))
	return status
}

func (h *harness) listNodes() (nodes []health.Node) {
	require.NoError(h.t, json.Unmarshal([]byte(h.RunCommand("node", "list", "--json")), &nodes))
	return nodes
}

func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(500 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("timeout while waiting for %s:\n%s%s", description, h.RunCommand("status"), h.RunCommand("node", "list"))
		}
	}
}

func (h *harness) waitForState(expected health.State) {
	h.t.Helper()
	h.waitUntil("health "+string(expected), func() bool { return h.getStatus().Health == expected })
}

// waitForVoters asks the servers themselves, not the health service.
func (h *harness) waitForVoters(names ...string) {
	h.t.Helper()
	for _, name := range names {
		h.waitUntil("the catch-up of "+name, func() bool {
			status, err := admin.GetStorageStatus(h.t.Context(), h.GetAdminAddress(name))
			return err == nil && status.VoterPartitions == status.Partitions
		})
	}
}

// formatNames returns the names of the servers from index start up to end.
func formatNames(start, end int) (names []string) {
	for index := start; index < end; index++ {
		names = append(names, fmt.Sprint("storage-", index))
	}
	return names
}

func (h *harness) removeDirectories(names ...string) {
	for _, name := range names {
		require.NoError(h.t, os.RemoveAll(h.GetProcess(name).DataDirectory))
	}
}

func (h *harness) wipeServers(names ...string) {
	h.Kill(names...)
	h.removeDirectories(names...)
	h.Restart(names...)
}

// restartWithOtherPort changes the port in one of the server's flags.
func (h *harness) restartWithOtherPort(name, flag string) {
	h.Kill(name)
	arguments := h.GetProcess(name).Argv
	arguments[slices.Index(arguments, flag)+1] = fmt.Sprint("127.0.0.1:", testport.Reserve(h.t, 1))
	h.Restart(name)
}
