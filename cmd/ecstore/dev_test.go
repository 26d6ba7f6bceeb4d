package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fsutil"
	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/tools/devcluster/devclustertest"
)

const testObjectCount = 50

var testBucket = aws.String("tiles")

func formatTestBody(index int) string { return strings.Repeat(fmt.Sprint("tile ", index), 1000) }

func putTestObjects(t *testing.T, client *s3.Client) {
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: testBucket})
	require.NoError(t, err)
	for index := range testObjectCount {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: testBucket, Key: aws.String(fmt.Sprint(index)), Body: strings.NewReader(formatTestBody(index))})
		require.NoError(t, err)
	}
}

// requireTestObjects retries refusals, which follow a restart, but accepts no other wrong answer.
func requireTestObjects(t *testing.T, client *s3.Client) {
	deadline := time.Now().Add(time.Minute)
	for index := 0; index < testObjectCount; {
		output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: testBucket, Key: aws.String(fmt.Sprint(index))})
		if err != nil && strings.Contains(err.Error(), "StatusCode: 503") && time.Now().Before(deadline) {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		require.NoError(t, err)
		body, err := io.ReadAll(output.Body)
		require.NoError(t, err)
		require.NoError(t, output.Body.Close())
		require.Equal(t, formatTestBody(index), string(body))
		index++
	}
}

// runFailingCommand returns the output of an ecstore command that must exit with an error.
func runFailingCommand(t *testing.T, arguments ...string) string {
	output, err := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), arguments...).CombinedOutput()
	require.Error(t, err, "ecstore %v: %s", arguments, output)
	return string(output)
}

func runJSONCommand[T any](t *testing.T, cluster *devclustertest.Cluster, arguments ...string) (result T) {
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCommand(append(arguments, "--json")...)), &result))
	return result
}

func TestDevClusterKeepsDataThroughKillsAndControlOutage(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{})
	putTestObjects(t, cluster.NewS3Client(0))
	require.Contains(t, runFailingCommand(t, "dev", "--dir", cluster.Directory), "is in use by process")

	client := cluster.NewS3Client(1)
	cluster.KillAll()
	require.Contains(t, runFailingCommand(t, "dev", "--dir", cluster.Directory, "--nodes", "15"), "cannot change")
	cluster.Launch()
	requireTestObjects(t, client)

	cluster.Kill("control-0", "storage-3", "proxy-1")
	cluster.Restart("storage-3", "proxy-1")
	requireTestObjects(t, client)

	cluster.Stop()
	for _, process := range cluster.Processes {
		require.Zero(t, fsutil.FindLockHolder(process.DataDirectory), "%s is still running", process.ID)
	}
}

func TestOperatorCommandsReportAndChangeTheCluster(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{})
	putTestObjects(t, cluster.NewS3Client(0))
	require.Equal(t, health.StateOK, runJSONCommand[operator.ClusterStatus](t, cluster, "status").Health)
	require.Contains(t, cluster.RunCommand("node", "list"), "storage-13")
	cluster.RunCommand("repair", "throttle", "5MiB")
	require.Contains(t, cluster.RunCommand("repair", "status"), "5.0 MiB/s")

	key := runJSONCommand[catalog.AccessKey](t, cluster, "key", "create", "--read-only", "--bucket", *testBucket)
	client := cluster.NewS3ClientWithKey(1, key.ID, key.Secret)
	requireTestObjects(t, client)
	_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: testBucket, Key: aws.String("0")})
	require.ErrorContains(t, err, "AccessDenied")
	listing := cluster.RunCommand("key", "list", "--json")
	require.Contains(t, listing, key.ID)
	require.NotContains(t, listing, key.Secret)
	cluster.RunCommand("key", "revoke", key.ID)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: testBucket})
		require.ErrorContains(collect, err, "InvalidAccessKeyId")
	}, time.Minute, 10*time.Millisecond)

	for expected, arguments := range map[string][]string{
		"storage-13": {"node", "drain"},
		"rack-13":    {"node", "ok-to-stop", "--rack"},
		"control-0":  {"control", "member", "remove"},
	} {
		arguments = slices.Concat([]string{"__complete"}, arguments[:2], []string{"--dir", cluster.Directory}, arguments[2:], []string{""})
		candidates, err := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), arguments...).Output()
		require.NoError(t, err)
		require.Contains(t, strings.Fields(string(candidates)), expected)
	}

	cluster.RunCommand("node", "ok-to-stop", "storage-0", "--rack", "rack-1")
	cluster.Kill("storage-5")
	require.Equal(t, health.StateDegraded, runJSONCommand[operator.ClusterStatus](t, cluster, "status").Health)
	require.Contains(t, runFailingCommand(t, "node", "ok-to-stop", "storage-0", "--rack", "rack-1", "--dir", cluster.Directory), "storage-5")
	require.Contains(t, runFailingCommand(t, "node", "ok-to-stop", "--rack", "rack-99", "--dir", cluster.Directory), "no node has the rack")
}

func TestFaultFileRequiresLoopback(t *testing.T) {
	directory := t.TempDir()
	secretFile := filepath.Join(directory, "secret")
	require.NoError(t, security.GenerateSecretFile(secretFile))
	for _, role := range []string{"storage", "proxy"} {
		output := runFailingCommand(t, role, "--name", "test", "--dir", directory, "--secret-file", secretFile, "--control", "127.0.0.1:0",
			"--listen", "0.0.0.0:0", "--admin-address", "127.0.0.1:0", "--fault-file", filepath.Join(directory, "faults.json"))
		require.Contains(t, output, "--fault-file requires a loopback")
	}
}

func TestNodesFileRefusesUnknownField(t *testing.T) {
	path := filepath.Join(t.TempDir(), "nodes.json")
	require.NoError(t, os.WriteFile(path, []byte(`[{"name": "storage-0", "rak": "rack-1"}]`), 0o600))
	_, err := readNodesFile(path)
	require.ErrorContains(t, err, `unknown field "rak"`)
}
