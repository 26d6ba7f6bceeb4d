package member

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

var (
	firstHistorySeed = flag.Uint64("history-seed", 1, "first seed of TestRestoresKeepOneHistory")
	historySeedCount = flag.Uint64("history-seeds", 3, "number of seeds of TestRestoresKeepOneHistory")
	historyStepCount = flag.Int("history-steps", 20, "steps per seed of TestRestoresKeepOneHistory")
)

// historyStep is one action of an operator, or one fault. Any command in it may be refused.
type historyStep struct {
	name   string
	weight int
	run    func(*historyTest)
}

var historySteps = []historyStep{
	{name: "create a key", weight: 2, run: (*historyTest).createKey},
	{name: "revoke a key", weight: 3, run: func(h *historyTest) { h.revokeKey(h.control) }},
	{name: "create a bucket", weight: 2, run: (*historyTest).createBucket},
	{name: "add a node", weight: 2, run: (*historyTest).addNode},
	{name: "update a node", weight: 3, run: (*historyTest).updateNode},
	{name: "remove a node", weight: 1, run: (*historyTest).removeNode},
	{name: "take backups", weight: 2, run: (*historyTest).takeBackups},
	{name: "restore", weight: 3, run: (*historyTest).restoreAnyFile},
	{name: "rehearse", weight: 2, run: (*historyTest).rehearse},
	{name: "use a second control plane", weight: 1, run: (*historyTest).useSecondControlPlane},
	{name: "start a server on a directory of another control plane", weight: 1, run: (*historyTest).startForeignServer},
	{name: "restart a proxy on any directory", weight: 3, run: (*historyTest).restartProxy},
	{name: "roll the member back", weight: 1, run: (*historyTest).rollBackMember},
	{name: "stop servers", weight: 3, run: (*historyTest).stopSomeServers},
	{name: "recover", weight: 4, run: (*historyTest).recoverCluster},
}

// TestRestoresKeepOneHistory mixes changes, restores, rehearsals, old directories and outages. No acknowledged change may
// disappear, no revoked key may work, and no change of a rehearsal may reach the cluster.
//
// A seed determines the choice of steps, but not the scheduling of the processes.
func TestRestoresKeepOneHistory(t *testing.T) {
	t.Parallel()
	for seed := *firstHistorySeed; seed < *firstHistorySeed+*historySeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			t.Logf("to repeat: go test ./internal/control/member -run TestRestoresKeepOneHistory -history-seed=%d -history-seeds=1 -history-steps=%d", seed, *historyStepCount)
			h := startHistoryTest(t, seed)
			for _, step := range chooseHistorySteps(h.random, *historyStepCount) {
				t.Log("step:", step.name)
				step.run(h)
				h.checkProxies()
				require.False(t, h.control.isSuperseded(), "the member has stopped")
			}
			h.recoverCluster()
		})
	}
}

func chooseHistorySteps(random *rand.Rand, count int) (steps []historyStep) {
	var candidates []historyStep
	for _, step := range historySteps {
		candidates = append(candidates, slices.Repeat([]historyStep{step}, step.weight)...)
	}
	for range count {
		steps = append(steps, chooseElement(random, candidates))
	}
	return steps
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// historyTest is a cluster, and the changes that it has acknowledged.
type historyTest struct {
	*restorableCluster
	random  *rand.Rand
	proxies [2]*runningProxy
	// scratch is the control plane of the rehearsals.
	scratch *controlPlane

	validKeyIDs, revokedKeyIDs, bucketNames []string
	// expectedNodes has the nodes that the map must have, by name.
	expectedNodes map[string]*expectedNode
	changeCount   int

	// lastBackup is from the real control plane. restorableFiles also has the caches of proxies, and the files of scratch.
	lastBackup      string
	restorableFiles []string
	// proxyDirectories has old copies of real proxies' directories, and the directories of the proxies of scratch.
	proxyDirectories []string
	// foreignDirectories has the directories of servers that have followed scratch.
	foreignDirectories []string
	// memberDirectory is a copy of the real member's directory since the last resume, or "".
	memberDirectory string
}

// expectedNode has the states that the acknowledged and the failed commands allow.
type expectedNode struct {
	id                      protocol.NodeID
	adminAddresses          []string
	isRemoved, mayBeRemoved bool
}

func startHistoryTest(t *testing.T, seed uint64) *historyTest {
	h := &historyTest{restorableCluster: startRestorableCluster(t), random: rand.New(rand.NewPCG(seed, 0)), expectedNodes: map[string]*expectedNode{}}
	for _, node := range h.servers[0].client.GetMap().Nodes {
		h.expectNode(&node)
	}
	for index := range h.proxies {
		h.proxies[index] = h.startProxy(h.control, t.TempDir())
	}
	h.scratch = h.startControlPlane()
	for range 3 {
		h.createKey()
	}
	require.Len(t, h.validKeyIDs, 3)
	h.takeBackups()
	return h
}

func (h *historyTest) expectNode(node *placement.Node) {
	h.expectedNodes[node.Name] = &expectedNode{id: node.ID, adminAddresses: []string{node.AdminAddress}}
}

// runCommand reports whether command has succeeded.
func (h *historyTest) runCommand(name string, command func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Minute)
	defer cancel()
	start := time.Now()
	err := command(ctx)
	h.t.Logf("  %s: error=%v duration=%s", name, err, time.Since(start).Round(time.Millisecond))
	return err == nil
}

func (h *historyTest) createKey() {
	key := operator.GenerateAccessKey("test")
	if h.runCommand("key create", func(ctx context.Context) error { return h.control.CreateAccessKey(ctx, h.Log, key) }) {
		h.validKeyIDs = append(h.validKeyIDs, key.ID)
	}
}

// revokeKey leaves a key unchecked if the command fails, because the revocation may still take effect.
func (h *historyTest) revokeKey(control *controlPlane) {
	if len(h.validKeyIDs) == 0 {
		return
	}
	id := h.validKeyIDs[0]
	h.validKeyIDs = h.validKeyIDs[1:]
	if h.runCommand("key revoke "+id, func(ctx context.Context) error { return control.RevokeAccessKey(ctx, h.Log, id) }) {
		h.revokedKeyIDs = append(h.revokedKeyIDs, id)
	}
}

func (h *historyTest) createBucket() {
	h.changeCount++
	name := fmt.Sprint("bucket-", h.changeCount)
	proxy := chooseElement(h.random, h.proxies[:])
	if proxy != nil && h.runCommand("create "+name, func(ctx context.Context) error { return proxy.CreateBucket(ctx, catalog.Bucket{Name: name}) }) {
		h.bucketNames = append(h.bucketNames, name)
	}
}

// changeNodes returns nil if the command has failed.
func (h *historyTest) changeNodes(control *controlPlane, changes operator.NodeChanges) (m *placement.Map) {
	isAcknowledged := h.runCommand(fmt.Sprint("change ", changes.ListNames()), func(ctx context.Context) (err error) {
		m, err = control.ChangeNodes(ctx, changes)
		return err
	})
	if !isAcknowledged {
		return nil
	}
	return m
}

func (h *historyTest) addNode() {
	server := h.createServer()
	m := h.changeNodes(h.control, operator.NodeChanges{Add: []placement.Node{server.node}})
	if m != nil {
		h.expectNode(m.FindNode(server.node.Name))
		h.servers = append(h.servers, server)
		h.startServers([]*restartableServer{server})
	}
}

func (h *historyTest) updateNode() {
	h.changeCount++
	name := chooseElement(h.random, h.servers).node.Name
	address := fmt.Sprint("updated.invalid:", h.changeCount)
	expected := h.expectedNodes[name]
	update := operator.NodeUpdate{Name: name, Apply: func(node *placement.Node) { node.AdminAddress = address }}
	if h.changeNodes(h.control, operator.NodeChanges{Update: []operator.NodeUpdate{update}}) != nil {
		expected.adminAddresses = nil
	}
	expected.adminAddresses = append(expected.adminAddresses, address)
}

func (h *historyTest) removeNode() {
	name := chooseElement(h.random, h.servers).node.Name
	expected := h.expectedNodes[name]
	expected.mayBeRemoved = true
	if h.changeNodes(h.control, operator.NodeChanges{Remove: []string{name}}) != nil {
		expected.isRemoved = true
	}
}

// takeBackup returns "" if control is empty.
func (h *historyTest) takeBackup(control *controlPlane) string {
	path := filepath.Join(h.t.TempDir(), "backup")
	if !h.runCommand("backup", func(ctx context.Context) error { return control.Backup(ctx, path) }) {
		return ""
	}
	h.restorableFiles = append(h.restorableFiles, path)
	return path
}

// takeBackups copies the state of the control plane, and the cache of a proxy.
func (h *historyTest) takeBackups() {
	if path := h.takeBackup(h.control); path != "" {
		h.lastBackup = path
		h.memberDirectory = h.control.copyState()
	}
	if proxy := chooseElement(h.random, h.proxies[:]); proxy != nil {
		content, err := os.ReadFile(proxy.GetCachePath())
		require.NoError(h.t, err)
		directory := h.t.TempDir()
		path := filepath.Join(directory, client.CacheFileName)
		require.NoError(h.t, os.WriteFile(path, content, 0o600))
		h.proxyDirectories = append(h.proxyDirectories, directory)
		h.restorableFiles = append(h.restorableFiles, path)
	}
}

// resume does what `control resume` does.
func (h *historyTest) resume(ctx context.Context, control *controlPlane, force bool) error {
	m, err := control.ReadMap(ctx)
	if err != nil {
		return err
	}
	if control == h.control {
		h.memberDirectory = "" // A member on a copy from before a resume stops, as it should.
	}
	if err := control.ReplayCatalogLog(ctx, h.getLog(m.ClusterID), force); err != nil && !force {
		return err
	}
	return control.ResumeMembership(ctx, controltest.Credentials, force)
}

func (h *historyTest) restoreAnyFile() {
	path := chooseElement(h.random, h.restorableFiles)
	force := h.random.IntN(2) == 0
	h.control.restartIn(h.t.TempDir())
	if h.runCommand("restore", func(ctx context.Context) error { return h.control.Restore(ctx, path) }) {
		h.runCommand(fmt.Sprint("resume force=", force), func(ctx context.Context) error { return h.resume(ctx, h.control, force) })
	}
}

func (h *historyTest) rehearse() {
	h.scratch.restartIn(h.t.TempDir())
	_, err := h.scratch.RestoreRehearsal(h.t.Context(), h.lastBackup)
	require.NoError(h.t, err)
	h.changeScratchMap()
}

// useSecondControlPlane restores a backup beside the real control plane, which the processes keep following.
func (h *historyTest) useSecondControlPlane() {
	h.scratch.restartIn(h.t.TempDir())
	if h.runCommand("restore", func(ctx context.Context) error { return h.scratch.Restore(ctx, h.lastBackup) }) {
		h.revokeKey(h.scratch)
		h.changeScratchMap()
	}
}

// changeScratchMap tries to remove a node through the scratch control plane, and keeps the files that result.
func (h *historyTest) changeScratchMap() {
	h.scratch.FollowTimeout = 300 * time.Millisecond // The servers follow the real control plane, so each wait for them lasts this long.
	require.Error(h.t, h.scratch.ResumeMembership(h.t.Context(), controltest.Credentials, true))
	h.changeNodes(h.scratch, operator.NodeChanges{Remove: []string{chooseElement(h.random, h.servers).node.Name}})
	h.takeBackup(h.scratch)
	for _, withCatalog := range []bool{true, false} {
		directory := h.t.TempDir()
		client, err := h.scratch.connect(client.Options{Directory: directory, WithCatalog: withCatalog})
		require.NoError(h.t, err)
		require.NoError(h.t, client.Close())
		if withCatalog {
			h.proxyDirectories = append(h.proxyDirectories, directory)
		} else {
			h.foreignDirectories = append(h.foreignDirectories, directory)
		}
	}
}

// startForeignServer lets a process with the name of a real server meet the real control plane.
func (h *historyTest) startForeignServer() {
	if len(h.foreignDirectories) == 0 {
		return
	}
	directory := copyDirectory(h.t, chooseElement(h.random, h.foreignDirectories))
	client, err := h.control.connect(client.Options{Directory: directory, Name: chooseElement(h.random, h.servers).node.Name})
	if err == nil {
		require.NoError(h.t, client.Close())
	}
}

func (h *historyTest) restartProxy() {
	index := h.random.IntN(len(h.proxies))
	directories := []string{h.t.TempDir(), copyDirectory(h.t, chooseElement(h.random, h.proxyDirectories))}
	if proxy := h.proxies[index]; proxy != nil {
		proxy.stop()
		directories = append(directories, proxy.Options.Directory)
	}
	directoryIndex := h.random.IntN(len(directories))
	h.t.Logf("  proxy=%d directory=%s", index, []string{"empty", "old", "own"}[directoryIndex])
	h.proxies[index] = h.startProxy(h.control, directories[directoryIndex])
}

func (h *historyTest) rollBackMember() {
	if h.memberDirectory != "" {
		h.control.restartIn(copyDirectory(h.t, h.memberDirectory))
	}
}

func (h *historyTest) stopSomeServers() {
	servers := slices.Clone(h.servers)
	h.random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	count := chooseElement(h.random, []int{3, 6, 10, len(servers)})
	h.t.Logf("  stopped_count=%d", count)
	h.startServers(servers[count:])
	h.stopServers(servers[:count])
}

// recoverCluster ends every fault as the restore guide says, and then requires all acknowledged changes.
func (h *historyTest) recoverCluster() {
	ctx := h.t.Context()
	h.startServers(h.servers)
	if _, err := h.control.ReadMap(ctx); err == control.ErrNotInitialized {
		require.NoError(h.t, h.control.Restore(ctx, h.lastBackup))
	}
	var resumeError error
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); interruptible.Sleep(ctx, client.MinRetryDelay) {
		h.startServers(h.servers)
		resumeError = h.resume(ctx, h.control, false)
		if resumeError == nil {
			break
		}
	}
	require.NoError(h.t, resumeError)
	for index, proxy := range h.proxies {
		if proxy != nil && proxy.GetMap().ClusterID == h.clusterID {
			continue
		} else if proxy != nil {
			proxy.stop()
		}
		h.proxies[index] = h.startProxy(h.control, h.t.TempDir())
	}
	for _, proxy := range h.proxies {
		waitUntil(h.t, "the proxy's lease", proxy.HasLease)
	}
	h.checkProxies()
	h.checkControlPlane()
}

// checkProxies allows a proxy to refuse a request, but not to give a wrong answer.
func (h *historyTest) checkProxies() {
	ctx := h.t.Context()
	for index, proxy := range h.proxies {
		if proxy == nil || proxy.ConfirmCatalog(ctx, catalogdb.MaxCatalogAge) != nil {
			continue
		}
		for _, id := range h.revokedKeyIDs {
			_, err := proxy.GetAccessKey(ctx, id)
			require.Error(h.t, err, "proxy %d accepts the revoked key %s", index, id)
		}
		for _, id := range h.validKeyIDs {
			_, err := proxy.GetAccessKey(ctx, id)
			require.NotErrorIs(h.t, err, catalog.ErrNoSuchAccessKey, "proxy %d", index)
		}
		for _, name := range h.bucketNames {
			_, err := proxy.GetBucket(ctx, name)
			require.NotErrorIs(h.t, err, catalog.ErrNoSuchBucket, "proxy %d", index)
		}
	}
}

func (h *historyTest) checkControlPlane() {
	s, err := h.control.ReadCatalog(h.t.Context())
	require.NoError(h.t, err)
	for _, id := range h.revokedKeyIDs {
		require.NotContains(h.t, s.Catalog.AccessKeys, id, "a revoked key has returned")
	}
	require.Subset(h.t, s.Catalog.AccessKeys, h.validKeyIDs)
	require.Subset(h.t, s.Catalog.Buckets, h.bucketNames)
	m, err := h.control.ReadMap(h.t.Context())
	require.NoError(h.t, err)
	require.Equal(h.t, h.clusterID, m.ClusterID)
	for name, expected := range h.expectedNodes {
		node := m.FindNode(name)
		require.NotNil(h.t, node, "the addition of %s is lost", name)
		require.Equal(h.t, expected.id, node.ID, "the ID of %s", name)
		require.Contains(h.t, expected.adminAddresses, node.AdminAddress, "the update of %s is lost", name)
		isRemoved := node.State == placement.StateRemoved
		require.True(h.t, isRemoved || !expected.isRemoved, "the removal of %s is lost", name)
		require.True(h.t, !isRemoved || expected.mayBeRemoved, "another control plane has removed %s", name)
	}
}
