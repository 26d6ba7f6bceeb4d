package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/fault"
	"ecstore/internal/base/fsutil"
	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/devcluster/devclustertest"
)

const controlName = "control-0"

// startSmallHarness has few partitions, so that servers catch up quickly.
func startSmallHarness(t *testing.T, nodeCount int) *harness {
	return startHarnessWith(t, devclustertest.Options{NodeCount: nodeCount, Arguments: []string{"--proxy-cache-size", "0", "--partitions", "8"}})
}

// startProcess does not wait until the process is ready.
func (h *harness) startProcess(name string) {
	command, err := h.GetProcess(name).Start()
	require.NoError(h.t, err)
	go command.Wait()
}

func (h *harness) waitForLog(name, expected string) {
	h.t.Helper()
	require.EventuallyWithT(h.t, func(t *assert.CollectT) {
		log, _ := os.ReadFile(h.GetProcess(name).GetLogPath())
		require.Contains(t, string(log), expected)
	}, waitTimeout, 50*time.Millisecond)
}

func (h *harness) waitForExit(name, expectedError string) {
	h.t.Helper()
	h.waitForLog(name, expectedError)
	require.Eventually(h.t, func() bool { return fsutil.FindLockHolder(h.GetProcess(name).DataDirectory) == 0 }, waitTimeout, 50*time.Millisecond, "%s still runs", name)
	h.Kill(name)
}

func (h *harness) killAndWipe(names ...string) {
	h.Kill(names...)
	for _, name := range names {
		require.NoError(h.t, os.RemoveAll(h.GetProcess(name).DataDirectory))
	}
}

// runInit runs `ecstore init` with the names and addresses of the first map.
func (h *harness) runInit() (output []byte, _ error) {
	var nodes []map[string]string
	for _, node := range h.clusterMap.Nodes {
		nodes = append(nodes, map[string]string{"name": node.Name, "address": node.Address, "admin_address": node.AdminAddress, "rack": node.Rack, "host": node.Name})
	}
	content, err := json.Marshal(nodes)
	require.NoError(h.t, err)
	path := filepath.Join(h.t.TempDir(), "nodes.json")
	require.NoError(h.t, os.WriteFile(path, content, 0o600))
	return exec.Command(devclustertest.BuildBinary(h.t), "init", "--dir", h.Directory, "--nodes-file", path, "--partitions", "8", "--json").CombinedOutput()
}

func TestInitIsRefusedWhileServersHaveData(t *testing.T) {
	h := startSmallHarness(t, 14)
	h.putObject("tile", generateBody(1, 5000))
	h.killAndWipe(controlName)
	h.Restart(controlName)
	output, err := h.runInit()
	require.Error(t, err)
	require.Contains(t, string(output), "ecstore control restore")
	h.requireObject("tile", generateBody(1, 5000), "")
}

// The two clusters have the same secret, names, addresses and keys. The other one has the newer
// versions, and leaves a running proxy and one directory behind.
func TestProcessesOfAnotherClusterAreRefused(t *testing.T) {
	const keyCount, foreignProxy, foreignServer = 20, "proxy-1", "storage-0"
	h := startSmallHarness(t, 14)
	servers := formatServerNames(0, 14)
	own := append([]string{controlName, "proxy-0"}, servers...)
	all := append(slices.Clone(own), foreignProxy)
	putObjects := func(round byte) {
		for key := range keyCount {
			h.putObject(fmt.Sprint(key), generateBody(round, 5000))
		}
	}
	putObjects(1)
	h.waitUntilSettled(servers...)
	h.Kill(all...)
	for _, name := range all {
		require.NoError(t, os.Rename(h.GetProcess(name).DataDirectory, h.GetProcess(name).DataDirectory+".own"))
	}

	h.Restart(controlName)
	output, err := h.runInit()
	require.NoError(t, err, "%s", output)
	var created map[string]any
	require.NoError(t, json.Unmarshal(output, &created))
	h.Restart(all[1:]...)
	ownClient, foreignClient := h.clients[0], h.NewS3ClientWithKey(1, created["access_key"].(string), created["secret_key"].(string))
	h.clients = []*s3.Client{foreignClient}
	_, err = foreignClient.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)})
	require.NoError(t, err)
	putObjects(2)
	h.waitUntilSettled(servers...)
	h.Kill(all...)
	foreignDirectory := h.GetProcess(foreignServer).DataDirectory + ".foreign"
	require.NoError(t, os.Rename(h.GetProcess(foreignServer).DataDirectory, foreignDirectory))
	h.killAndWipe(own...)
	for _, name := range own {
		require.NoError(t, os.Rename(h.GetProcess(name).DataDirectory+".own", h.GetProcess(name).DataDirectory))
	}
	// Without a control plane, the foreign proxy cannot find out that it is foreign.
	arguments := h.GetProcess(foreignProxy).Argv
	h.GetProcess(foreignProxy).Argv = replaceFlag(arguments, "--control", fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1)))
	h.Restart(all...)
	h.clients = []*s3.Client{ownClient}
	h.waitUntilSettled(servers...)

	var requests sync.WaitGroup
	requests.Go(func() {
		_, err := foreignClient.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String(bucket), Key: aws.String("0")})
		assert.Equal(t, http.StatusServiceUnavailable, getStatusCode(err), "GET through the foreign proxy")
	})
	requests.Go(func() {
		_, err := foreignClient.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucket), Key: aws.String("1")})
		assert.Equal(t, http.StatusServiceUnavailable, getStatusCode(err), "DELETE through the foreign proxy")
	})
	requests.Wait()

	h.Kill(controlName, foreignProxy, "storage-1")
	h.killAndWipe(foreignServer)
	require.NoError(t, os.Rename(foreignDirectory, h.GetProcess(foreignServer).DataDirectory))
	h.GetProcess(foreignProxy).Argv = arguments
	h.startProcess(foreignProxy)
	h.Restart(foreignServer)
	h.Restart("storage-1")
	h.waitUntilSettled(servers[1:]...)
	assert.Zero(t, h.getStorageStatus(t, foreignServer).VoterPartitions)
	for key := range keyCount {
		h.requireObject(fmt.Sprint(key), generateBody(1, 5000), "")
	}
	h.Restart(controlName)
	h.waitForExit(foreignServer, "belongs to another cluster")
	h.waitForExit(foreignProxy, "belongs to another cluster")
}

func replaceFlag(arguments []string, name, value string) []string {
	arguments = slices.Clone(arguments)
	arguments[slices.Index(arguments, name)+1] = value
	return arguments
}

// forwardConnections relays each connection to address to the current target, as a virtual IP address does.
func forwardConnections(t *testing.T, address string, getTarget func() string) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(destination, source net.Conn) {
		io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", getTarget())
			if err != nil {
				client.Close()
				continue
			}
			go relay(client, server)
			go relay(server, client)
		}
	}()
}

func TestNewerBootFencesAResumedServer(t *testing.T) {
	const keyCount = 40
	h := startSmallHarness(t, 14)
	all, originals := formatServerNames(0, 14), formatServerNames(0, 5)
	resume := h.writeThroughCopies(originals, keyCount)
	h.SetFaults(fault.Settings{ReplyDelayMilliseconds: 100}, all[5:]...)
	resume()

	// Five fragments of each object are lost with the copies, so a refusal is correct.
	// proxy-1 has never connected to a copy.
	var requests sync.WaitGroup
	for key := range keyCount {
		requests.Go(func() {
			if body, _, err := h.tryGet(key%2, fmt.Sprint(key), ""); getStatusCode(err) < http.StatusInternalServerError {
				assert.True(t, bytes.Equal(generateBody(2, 5000), body), "key=%d has an old answer with status=%d", key, getStatusCode(err))
			}
		})
	}
	requests.Wait()
	for _, name := range originals {
		h.waitForLog(name, "a newer boot")
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.NoError(t, h.tryPut(1, "0", generateBody(3, 5000))) }, waitTimeout, 100*time.Millisecond)
	h.requireObject("0", generateBody(3, 5000), "")
}

func TestReplacedServerTakesItsNewID(t *testing.T) {
	const wiped, intact = "storage-0", "storage-1"
	h := startSmallHarness(t, 16)
	h.putObject("tile", generateBody(1, uncopiedSize))
	h.killAndWipe(wiped)
	h.RunCommand("node", "replace", wiped, intact)
	h.startProcess(wiped)
	h.waitForLog(wiped, "waiting for `ecstore node add`")
	for _, name := range []string{wiped, intact} {
		// The address of a removed server that runs is refused while its fragments are needed.
		h.WaitUntil("the address of "+name+" is free", func() bool {
			_, err := h.TryCommand("node", "safe-to-destroy", name)
			return name == wiped || err == nil
		})
		node := h.clusterMap.FindNode(name)
		h.RunCommand("node", "add", name, "--address", node.Address, "--admin-address", node.AdminAddress, "--rack", node.Rack, "--host", name)
	}
	h.waitForExit(intact, "needs an empty directory")
	h.killAndWipe(intact)
	h.Restart(intact)

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var nodes []struct {
			ID, Slots int
			Status    *admin.StorageStatus
		}
		require.NoError(t, json.Unmarshal([]byte(h.RunCommand("node", "list", "--json")), &nodes))
		require.Equal(t, 18, nodes[len(nodes)-1].ID)
		for _, node := range nodes {
			if node.ID <= 2 {
				require.Nil(t, node.Status, "the removed node_id=%d is shown as up", node.ID)
				require.Zero(t, node.Slots)
			} else {
				require.NotNil(t, node.Status)
				require.Positive(t, node.Slots)
				require.Equal(t, node.Slots, node.Status.VoterPartitions)
			}
		}
	}, waitTimeout, 200*time.Millisecond)
	h.requireObject("tile", generateBody(1, uncopiedSize), "")
}

func TestIdentitySurvivesTheLossOfTheIndex(t *testing.T) {
	h := startSmallHarness(t, 14)
	h.putObject("tile", generateBody(1, 5000))
	h.Kill("storage-0")
	h.killAndWipe("storage-1")
	directory := h.GetProcess("storage-1").DataDirectory
	require.NoError(t, os.Rename(h.GetProcess("storage-0").DataDirectory, directory))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "store", "index")))
	h.startProcess("storage-1")
	h.waitForExit("storage-1", `node_id=1, which is not the server named "storage-1"`)
}

// writeThroughCopies pauses originals, the first five servers, and writes keyCount objects, half of them new, while copies
// of those servers run. It kills the copies and otherVictims, and then gives the addresses back to originals.
func (h *harness) writeThroughCopies(originals []string, keyCount int, otherVictims ...string) (resume func()) {
	t, all := h.t, formatServerNames(0, 14)
	basePort := testport.Reserve(t, 3*len(originals))
	formatAddress := func(index, offset int) string { return fmt.Sprint("127.0.0.1:", basePort+3*index+offset) }
	var targetOffset atomic.Int32
	h.Kill(originals...)
	for index, name := range originals {
		process := h.GetProcess(name)
		forwardConnections(t, process.Address, func() string { return formatAddress(index, int(targetOffset.Load())) })
		process.Argv = replaceFlag(process.Argv, "--listen", formatAddress(index, 0))
	}
	h.Restart(originals...)
	h.waitUntilSettled(all...)
	for key := range keyCount / 2 {
		h.putObject(fmt.Sprint(key), generateBody(1, 5000))
	}

	resume = h.pauseServers(originals...)
	var copies []string
	for index, name := range originals {
		process := *h.GetProcess(name)
		require.NoError(t, os.CopyFS(process.DataDirectory+"-copy", os.DirFS(process.DataDirectory)))
		process.ID, process.DataDirectory, process.Address = name+"-copy", process.DataDirectory+"-copy", formatAddress(index, 1)
		process.Argv = replaceFlag(replaceFlag(process.Argv, "--dir", process.DataDirectory), "--listen", process.Address)
		process.Argv = replaceFlag(process.Argv, "--admin-address", formatAddress(index, 2))
		h.Processes, copies = append(h.Processes, process), append(copies, process.ID)
	}
	targetOffset.Store(1)
	// The restarts replace the timeouts that would end the connections to the paused servers.
	reconnected := append(formatServerNames(5, 9), "proxy-0")
	h.Kill(reconnected...)
	h.Restart(append(reconnected, copies...)...)
	h.waitUntilSettled(append(copies, all[5:]...)...)
	for key := range keyCount {
		h.putObject(fmt.Sprint(key), generateBody(2, 5000))
	}
	h.Kill(append(copies, otherVictims...)...)
	targetOffset.Store(0)
	return resume
}

// Five servers whose memory is restored vote as current ones do, which is a stated limit. This test fails if the limit moves,
// so that the guarantees are then corrected.
func TestIsolatedProxyBelievesFiveResumedServers(t *testing.T) {
	h := startSmallHarness(t, 14)
	h.Kill(controlName)
	resumeProxy := h.pauseServers("proxy-1")
	resumeServers := h.writeThroughCopies(formatServerNames(0, 5), 2, append(formatServerNames(5, 9), "proxy-0")...)
	resumeServers()
	resumeProxy()
	var statusCode int
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		_, err := h.clients[1].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String(bucket), Key: aws.String("1")})
		statusCode = getStatusCode(err)
		if statusCode == http.StatusNotFound {
			break
		}
	}
	require.Equal(t, http.StatusNotFound, statusCode)
}
