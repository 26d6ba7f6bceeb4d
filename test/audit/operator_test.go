package audit

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/inspect"
)

// controlState is what the control plane knows about the cluster and the bucket of its clients.
type controlState struct {
	*placement.Map
	bucket      *catalog.Bucket
	credentials *security.Credentials
}

func (c *cluster) readControlState() (s controlState) {
	config, err := devcluster.ReadConfig(c.Directory)
	require.NoError(c.t, err)
	s.credentials, err = security.LoadCredentials(config.GetSecretFile())
	require.NoError(c.t, err)
	operator, err := operator.New(control.Access{Endpoints: config.GetControlEndpoints(), TLS: s.credentials.NewClientTLSConfig()})
	require.NoError(c.t, err)
	defer operator.Close()
	s.Map, err = operator.ReadMap(c.t.Context())
	require.NoError(c.t, err)
	s.bucket, err = operator.ReadBucket(c.t.Context(), c.clients[0].Bucket)
	require.NoError(c.t, err)
	return s
}

// listHolders returns the servers of partition by slot.
func (c *cluster) listHolders(partition protocol.PartitionID) (names []string) {
	state := c.readControlState()
	for _, id := range state.Partitions[partition].Nodes {
		names = append(names, state.GetNode(id).Name)
	}
	return names
}

// generateKeys returns count keys of partition 0.
func (c *cluster) generateKeys(count int) (keys []string) {
	state := c.readControlState()
	for index := 0; len(keys) < count; index++ {
		if key := fmt.Sprint("tile/", index); state.GetPartition(state.bucket.FormatKey(key)) == 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

func (c *cluster) inspectKeys(keys []string) (reports []*inspect.Report) {
	state := c.readControlState()
	client := rpc.NewClient(rpc.ClientConfig{ClusterID: state.ClusterID, Name: "audit", Credentials: state.credentials})
	defer client.Close()
	for _, key := range keys {
		reports = append(reports, inspect.InspectKey(c.t.Context(), client, state.Map, state.bucket.FormatKey(key)))
	}
	return reports
}

// requireCompleteObjects waits for moves and repair, requires that every object has its 14 home fragments,
// and reads every key. It returns the number of objects.
func (c *cluster) requireCompleteObjects() (count int) {
	// A server that has returned after its replacement can get a slot back later, and that slot then lacks its fragments for a while.
	var reports []*inspect.Report
	c.waitUntil("no slot moves during an inspection", func() bool {
		c.RunCommand("node", "wait")
		before := c.readControlState()
		c.waitUntilHealthy()
		reports = c.inspectKeys(c.listRequestedKeys())
		return len(before.Moves) == 0 && c.readControlState().Version == before.Version
	})
	for _, report := range reports {
		if marker := report.Slots[0].Marker; marker != nil && marker.Confirmed && !marker.Deleted {
			count++
		}
		if !hasAllFragments(report) {
			encoded, _ := json.Marshal(report)
			c.t.Errorf("an object is incomplete: %s", encoded)
		}
	}
	c.readAllKeys(c.clients[uncachedProxy])
	return count
}

// hasAllFragments ignores the remains of failed writes, which are collected later.
// readAllKeysWithout kills the named servers, and reads every key. A whole copy serves a small object that lacks
// fragments, so it first requires 10 indexes on the other servers.
func (c *cluster) readAllKeysWithout(names []string) {
	for _, report := range c.inspectKeys(c.listRequestedKeys()) {
		if dependsOnServers(report, names) {
			encoded, _ := json.Marshal(report)
			c.t.Errorf("an object has fewer than 10 fragments without %v: %s", names, encoded)
		}
	}
	c.Kill(names...)
	c.logEvent("final reads without %v", names)
	c.readAllKeys(c.clients[uncachedProxy])
}

// dependsOnServers reports whether the version that 10 slots have is live, and has fewer than 10 indexes without the named servers.
// A slot that has not answered counts as having its fragment.
func dependsOnServers(report *inspect.Report, names []string) bool {
	markerCounts := map[string]int{}
	for _, slot := range report.Slots {
		if slot.Marker != nil && !slot.Marker.Deleted {
			markerCounts[slot.Marker.Version]++
		}
	}
	for version, markerCount := range markerCounts {
		indexes := map[int]bool{}
		for _, slot := range report.Slots {
			if slices.Contains(names, slot.Node) {
				continue
			}
			if slot.Error != "" {
				indexes[slot.Slot] = true
			}
			for _, fragment := range slot.Fragments {
				if fragment.Version == version {
					indexes[fragment.Index] = true
				}
			}
		}
		if markerCount >= dataFragmentCount && len(indexes) < dataFragmentCount {
			return true
		}
	}
	return false
}

func hasAllFragments(report *inspect.Report) bool {
	return !slices.ContainsFunc(report.Slots, func(source inspect.SlotReport) bool {
		isLive := source.Marker != nil && source.Marker.Confirmed && !source.Marker.Deleted
		return source.Error != "" || isLive && slices.ContainsFunc(report.Slots, func(s inspect.SlotReport) bool {
			return !slices.Contains(s.Fragments, inspect.FragmentReport{Version: source.Marker.Version, Index: s.Slot, Durable: true})
		})
	})
}

func (c *cluster) addNode(node health.Node) {
	c.RunCommand("node", "add", node.Name, "--address", node.Address, "--admin-address", node.AdminAddress, "--rack", node.Rack, "--host", node.Host)
}

func (c *cluster) wipeServers(names ...string) {
	c.Kill(names...)
	c.replaceDisks("", names...)
	c.Restart(names...)
}

func (c *cluster) decodeOutput(result any, arguments ...string) {
	require.NoError(c.t, json.Unmarshal([]byte(c.RunCommand(append(arguments, "--json")...)), result))
}

// listNodes returns the newest node of each name.
func (c *cluster) listNodes() map[string]health.Node {
	var nodes []health.Node
	c.decodeOutput(&nodes, "node", "list")
	newest := map[string]health.Node{}
	for _, node := range nodes {
		newest[node.Name] = node
	}
	return newest
}

func (c *cluster) getStatus() (status operator.ClusterStatus) {
	c.decodeOutput(&status, "status")
	return status
}

// waitUntilHealthy does not wait for planned moves, which must cost no tolerated loss.
func (c *cluster) waitUntilHealthy() {
	c.waitUntil("health is ok", func() bool { return c.getStatus().Health == health.StateOK })
}

func (c *cluster) logHealthOnFailure() {
	if !c.t.Failed() {
		return
	}
	for _, command := range []string{"status", "node list", "repair status", "object list-unreadable"} {
		c.t.Log(c.TryCommand(strings.Fields(command)...))
	}
}

func (c *cluster) backUpControlPlane() (path string) {
	path = filepath.Join(c.t.TempDir(), "backup")
	c.RunCommand("control", "backup", path)
	return path
}

// restoreControlPlane follows docs/operator/restore.md.
func (c *cluster) restoreControlPlane(backup string, resumeFlags ...string) {
	c.EmptyControlPlane()
	c.RunCommand("control", "restore", backup)
	c.ResumeMembership(resumeFlags...)
	c.logEvent("the control plane is restored")
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(200 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
	c.logEvent("%s", description)
}
