package faults

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/clusterfile"
)

func parseScript(t *testing.T, lines ...string) []Fault {
	var script []Fault
	for _, line := range lines {
		parsed, err := Parse(line)
		require.NoError(t, err)
		script = append(script, parsed)
	}
	return script
}

// describeCluster returns a dev cluster with 7 racks that is not running.
func describeCluster(t *testing.T, serverCount int) *clusterfile.Cluster {
	directory := t.TempDir()
	config := fmt.Sprintf(`{"nodes": %d, "proxies": 2, "controls": 3, "racks": 7, "base_port": 9000}`, serverCount)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "dev.json"), []byte(config), 0o600))
	cluster := &clusterfile.Cluster{}
	for role, count := range map[string]int{clusterfile.RoleStorage: serverCount, clusterfile.RoleProxy: 2, clusterfile.RoleControl: 3} {
		for index := range count {
			id := fmt.Sprint(role, "-", index)
			cluster.Processes = append(cluster.Processes, clusterfile.Process{Role: role, ID: id, DataDirectory: filepath.Join(directory, id)})
		}
	}
	return cluster
}

func TestParseRejectsInvalidFaults(t *testing.T) {
	for text, expectedMessage := range map[string]string{
		"servers=1":                       `kind=""`,
		"kind=lag":                        "exactly one of",
		"kind=lag,servers=1,racks=1":      "exactly one of",
		"kind=lag,servers=1,at=-1s":       "at=-1s",
		"kind=lag,servers=1,for=3":        "field for",
		"kind=cut,servers=1,direction=up": `direction="up"`,
		"kind=kill,node=1":                `field "node=1"`,
	} {
		_, err := Parse(text)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("at=10s,for=20s,kind=cut,ids=a+b,peers=c,direction=in")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := Parse(text); err == nil {
			require.True(t, parsed.overlaps(&parsed))
		}
	})
}

func TestResolveTargets(t *testing.T) {
	resolve := func(lines ...string) ([]Fault, error) {
		return resolveTargets(parseScript(t, lines...), describeCluster(t, 14), rand.New(rand.NewPCG(1, 0)))
	}
	script, err := resolve("kind=kill,racks=2", "kind=lag,servers=9", "kind=pause,ids=storage-3")
	require.NoError(t, err)
	require.Len(t, script[0].IDs, 4)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(script[0].IDs, script[1].IDs, script[2].IDs)))), 14)
	_, err = resolve("kind=kill,servers=14,for=1s", "kind=kill,servers=14,at=2s")
	require.NoError(t, err)
	_, err = resolve("kind=kill,servers=10", "kind=lag,servers=5,at=2s")
	require.ErrorContains(t, err, "servers=5 exceeds the 4")
	_, err = resolve("kind=kill,ids=storage-1", "kind=lag,ids=storage-1")
	require.ErrorContains(t, err, "storage-1 has another fault")
}

func TestEpisodesRespectLimits(t *testing.T) {
	const episodeCount = 3000
	cluster, seen, exceedingCount := describeCluster(t, 14), map[string]bool{}, 0
	for seed := range uint64(episodeCount) {
		episode := generateEpisode(cluster, randomKinds, rand.New(rand.NewPCG(seed, 0)))
		require.Equal(t, episode, generateEpisode(cluster, randomKinds, rand.New(rand.NewPCG(seed, 0))))
		affected, serverCount, dataLossCount := map[string]bool{}, 0, 0
		for _, generated := range episode {
			for _, id := range generated.IDs {
				role, _, _ := strings.Cut(id, "-")
				require.True(t, generated.Kind.supportsRole(role) && !affected[id])
				affected[id], seen[string(generated.Kind)+" "+role] = true, true
				if role == clusterfile.RoleStorage {
					serverCount++
				}
				if generated.Kind.losesData() {
					dataLossCount++
				}
			}
		}
		require.LessOrEqual(t, dataLossCount, 2)
		if serverCount > 4 {
			exceedingCount++
			require.Zero(t, dataLossCount)
		}
	}
	require.InEpsilon(t, episodeCount/6, exceedingCount, 0.2)
	require.Len(t, seen, 9+3) // nine kinds on storage, skew and kill on proxies, kill on control
}

// newEvents returns faults on count servers that last from 10 s to 20 s, with
// votes back at 25 s and full redundancy at 30 s.
func newEvents(kind Kind, firstIndex, count int, shift time.Duration) []*Event {
	getInstant := func(seconds time.Duration) Instant { return Instant(seconds*time.Second + shift) }
	var events []*Event
	for index := firstIndex; index < firstIndex+count; index++ {
		events = append(events, &Event{Kind: kind, Role: clusterfile.RoleStorage, Process: fmt.Sprint("storage-", index), isTolerable: kind == Lag,
			Began: getInstant(10), Applied: getInstant(10), Ending: getInstant(20), Available: getInstant(20), Voter: getInstant(25), Redundant: getInstant(30)})
	}
	return events
}

func TestClassifyRefusal(t *testing.T) {
	proxyKill := newEvents(Kill, 0, 1, 0)
	proxyKill[0].Role, proxyKill[0].Process = clusterfile.RoleProxy, "proxy-0"
	newRefusal := func(outcome history.Outcome, second int) history.Operation {
		return history.Operation{Outcome: outcome, Start: time.Duration(second) * time.Second, End: time.Duration(second+1) * time.Second}
	}
	otherEndpoint, otherKey, late := newRefusal(history.ConnectionLost, 15), newRefusal(history.Refused, 15), newRefusal(history.Dropped, 32)
	otherEndpoint.Endpoint, otherKey.Key, late.LatenessMicroseconds = 1, 1, 11_000_000
	for name, test := range map[string]struct {
		events   []*Event
		refusal  history.Operation
		expected Reason
	}{
		"no fault":                     {nil, newRefusal(history.Refused, 15), ReasonNotPermitted},
		"4 down":                       {newEvents(Kill, 0, 4, 0), newRefusal(history.Refused, 15), ReasonNotPermitted},
		"4 down and 3 lagging":         {append(newEvents(Kill, 0, 4, 0), newEvents(Lag, 4, 3, 0)...), newRefusal(history.Refused, 15), ReasonNotPermitted},
		"5 down":                       {newEvents(Kill, 0, 5, 0), newRefusal(history.Timeout, 15), ReasonTooFewAvailable},
		"5 down, 4 of them the key's":  {newEvents(Kill, 0, 5, 0), otherKey, ReasonNotPermitted},
		"5 down, status 500":           {newEvents(Kill, 0, 5, 0), newRefusal(history.UnexpectedStatus, 15), ReasonNotPermitted},
		"5 non-voters":                 {newEvents(Kill, 0, 5, 0), newRefusal(history.Refused, 22), ReasonTooFewRecovered},
		"5 intact voters in repair":    {newEvents(Kill, 0, 5, 0), newRefusal(history.Refused, 27), ReasonNotPermitted},
		"3 in repair and 2 down":       {append(newEvents(Kill, 0, 3, 0), newEvents(Kill, 3, 2, 15*time.Second)...), newRefusal(history.Refused, 27), ReasonTooFewRecovered},
		"the same 3 down again":        {append(newEvents(Kill, 0, 3, 0), newEvents(Kill, 0, 3, 15*time.Second)...), newRefusal(history.Refused, 27), ReasonNotPermitted},
		"kill during the request":      {newEvents(Kill, 0, 1, time.Second/2), newRefusal(history.Refused, 10), ReasonFaultTransition},
		"kill just after the request":  {newEvents(Kill, 0, 5, time.Second/2), newRefusal(history.Refused, 9), ReasonNotPermitted},
		"lag began during the request": {newEvents(Lag, 0, 3, time.Second/2), newRefusal(history.Refused, 10), ReasonNotPermitted},
		"own proxy down":               {proxyKill, newRefusal(history.ConnectionLost, 15), ReasonEndpointDown},
		"other proxy down":             {proxyKill, otherEndpoint, ReasonNotPermitted},
		"unreachable with a proxy up":  {proxyKill, newRefusal(history.Unreachable, 15), ReasonNotPermitted},
		"backlog after 5 down":         {newEvents(Pause, 0, 5, 0), late, ReasonBacklog},
		"backlog after 4 down":         {newEvents(Pause, 0, 4, 0), late, ReasonNotPermitted},
	} {
		rules := classifier{events: test.events, timeout: 10 * time.Second, endpointProcesses: []string{"proxy-0", "proxy-1"},
			listKeyServers: func(key uint32) (servers []string) {
				for index := range uint32(serversPerKey) {
					servers = append(servers, fmt.Sprint("storage-", key+index))
				}
				return servers
			}}
		rules.serverProcesses = append(rules.listKeyServers(0), "storage-14")
		require.Equal(t, test.expected, rules.classifyRefusal(&test.refusal), name)
	}
}

func TestClassifierCountsEachDiskOfAProcess(t *testing.T) {
	rules := classifier{endpointProcesses: []string{"proxy-0"}}
	for index := range serversPerKey {
		rules.serverProcesses = append(rules.serverProcesses, fmt.Sprint("storage-", index/2))
	}
	for processCount, expected := range map[int]Reason{2: ReasonNotPermitted, 3: ReasonTooFewAvailable} {
		rules.events = newEvents(Kill, 0, processCount, 0)
		require.Equal(t, expected, rules.classifyRefusal(&history.Operation{Outcome: history.Refused, Start: 15 * time.Second, End: 16 * time.Second}))
	}
}

// startSleepingCluster starts one sleep process as a storage server whose disk holds one file.
func startSleepingCluster(t *testing.T) (clusterPath, dataFile string) {
	directory := t.TempDir()
	clusterPath, dataFile = filepath.Join(directory, clusterfile.FileName), filepath.Join(directory, "storage-0", "segment")
	require.NoError(t, os.Mkdir(filepath.Dir(dataFile), 0o700))
	require.NoError(t, os.WriteFile(dataFile, bytes.Repeat([]byte{1}, 4096), 0o600))
	process := clusterfile.Process{Role: clusterfile.RoleStorage, ID: "storage-0", DataDirectory: filepath.Dir(dataFile), Argv: []string{"sleep", "120"}}
	command, err := process.Start()
	require.NoError(t, err)
	go command.Wait()
	require.NoError(t, clusterfile.Write(clusterPath, &clusterfile.Cluster{Endpoints: []string{"http://127.0.0.1:1"}, Processes: []clusterfile.Process{process}}))
	current := newTarget(process, clusterPath)
	require.Eventually(t, func() bool { return current.checkIdentity() == nil }, 10*time.Second, time.Millisecond)
	t.Cleanup(func() { require.NoError(t, readTarget(t, clusterPath).stop(syscall.SIGKILL)) })
	return clusterPath, dataFile
}

func readTarget(t *testing.T, clusterPath string) *target {
	cluster, err := clusterfile.Read(clusterPath)
	require.NoError(t, err)
	return newTarget(cluster.Processes[0], clusterPath)
}

func TestFaultsChangeDiskAndLeaveProcessRunning(t *testing.T) {
	// The test overwrites the file with 2s once the fault has taken effect.
	for kind, expectedByte := range map[Kind]byte{Kill: 2, Restart: 2, Pause: 2, Restore: 1, Wipe: 0} {
		t.Run(string(kind), func(t *testing.T) {
			clusterPath, dataFile := startSleepingCluster(t)
			before := readTarget(t, clusterPath)
			injector, err := NewInjector(t.Context(), Options{Script: parseScript(t, "servers=1,for=1h,kind="+string(kind))}, clusterPath, nil, history.NewLog())
			require.NoError(t, err)
			finish := injector.Start(t.Context(), io.Discard)
			require.Eventually(t, func() bool {
				snapshot, _ := os.ReadFile(filepath.Join(before.getSnapshotDirectory(), "segment"))
				return !before.isRunning() || len(snapshot) == 4096 || (kind == Pause && before.isPaused())
			}, 10*time.Second, time.Millisecond)
			require.NoError(t, os.WriteFile(dataFile, []byte{2}, 0o600))
			finish()
			require.Empty(t, injector.Summarize(history.NewLog().IterateFrom(0), time.Second).Errors)

			after := readTarget(t, clusterPath)
			require.True(t, after.isRunning() && !after.isPaused())
			require.Equal(t, kind == Pause, before.PID == after.PID)
			content, _ := os.ReadFile(dataFile)
			require.Equal(t, expectedByte, append(content, 0)[0])
		})
	}
}

func TestCorruptFilesInvertsBytes(t *testing.T) {
	directory := t.TempDir()
	require.Error(t, corruptFiles(directory, 3, rand.New(rand.NewPCG(1, 0))))
	path := filepath.Join(directory, "segment")
	require.NoError(t, os.WriteFile(path, append(bytes.Repeat([]byte{1}, 4096), make([]byte, 40960)...), 0o600))
	require.NoError(t, corruptFiles(directory, 3, rand.New(rand.NewPCG(1, 0))))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, []int{3, 40960}, []int{bytes.Count(content, []byte{0xfe}), bytes.Count(content, []byte{0})})
}

func TestUnsafeTargetsAreRefused(t *testing.T) {
	clusterPath, _ := startSleepingCluster(t)
	checkRefused := func(text, expectedMessage string, modify func(*clusterfile.Process)) {
		cluster, err := clusterfile.Read(clusterPath)
		require.NoError(t, err)
		modify(&cluster.Processes[0])
		modifiedPath := clusterPath + ".modified"
		require.NoError(t, clusterfile.Write(modifiedPath, cluster))
		_, err = NewInjector(t.Context(), Options{Script: parseScript(t, text)}, modifiedPath, nil, history.NewLog())
		require.ErrorContains(t, err, expectedMessage)
	}
	checkRefused("kind=wipe,servers=1", "is not below", func(process *clusterfile.Process) { process.DataDirectory = t.TempDir() })
	checkRefused("kind=kill,servers=1", "is not running the argv", func(process *clusterfile.Process) { process.Argv[1] = "121" })
	checkRefused("kind=lag,servers=1", "needs --fault-file", func(*clusterfile.Process) {})
}

func TestOnlyStorageEndpointsWithAFaultAreImpaired(t *testing.T) {
	injector := &Injector{options: Options{Script: parseScript(t, "kind=pause,ids=storage-1+proxy-0")}, targets: map[string]*target{}}
	for _, process := range describeCluster(t, 14).Processes {
		injector.targets[process.ID] = newTarget(process, "")
	}
	injector.classifier.endpointProcesses = []string{"storage-0", "proxy-0", "storage-1", ""}
	require.Equal(t, []int{2}, injector.ListImpairedStorageEndpoints())
}
