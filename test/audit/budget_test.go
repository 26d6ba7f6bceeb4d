package audit

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/base/fsutil"
	"ecstore/internal/tools/inspect"
)

var requestCounterPattern = regexp.MustCompile(`^ecstore_storage_requests_total\{kind="(\w+)",lane="(\w+)",status="[^"]*"\} (\S+)$`)

// requestCounts has one server's counts of requests from proxies, by kind.
type requestCounts map[string]int

func (c *cluster) scrapeRequestCounts(name string) requestCounts {
	response, err := http.Get("http://" + c.GetAdminAddress(name) + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	counts := requestCounts{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if match := requestCounterPattern.FindStringSubmatch(lines.Text()); match != nil && match[2] != "repair" {
			count, err := strconv.ParseFloat(match[3], 64)
			require.NoError(c.t, err)
			counts[match[1]] += int(count)
		}
	}
	require.Contains(c.t, counts, "read")
	return counts
}

// requestMeter counts, at the storage servers, the requests of one read at a time.
type requestMeter struct {
	*cluster
	// killed has the last counts of the processes that were killed, by server name.
	killed map[string]requestCounts
}

func (m *requestMeter) scrapeAll() (all []requestCounts) {
	time.Sleep(50 * time.Millisecond) // A read returns before its slowest requests have arrived.
	for _, name := range m.servers {
		counts := requestCounts{}
		if fsutil.FindLockHolder(m.GetProcess(name).DataDirectory) != 0 {
			counts = m.scrapeRequestCounts(name)
		}
		for kind, count := range m.killed[name] {
			counts[kind] += count
		}
		all = append(all, counts)
	}
	return all
}

// killServers keeps the counts of the servers, to which no request may be in flight.
func (m *requestMeter) killServers(names ...string) {
	for _, name := range names {
		m.killed[name] = m.scrapeRequestCounts(name)
	}
	m.Kill(names...)
}

// measureRead requires that read sends each server at most two requests of the budgeted kinds, and
// returns its requests of every kind.
func (m *requestMeter) measureRead(budgetedKinds []string, read func()) requestCounts {
	before := m.scrapeAll()
	read()
	total := requestCounts{}
	for index, after := range m.scrapeAll() {
		budgetedCount := 0
		for kind, count := range after {
			total[kind] += count - before[index][kind]
			if slices.Contains(budgetedKinds, kind) {
				budgetedCount += count - before[index][kind]
			}
		}
		require.LessOrEqual(m.t, budgetedCount, 2, "requests to %s", m.servers[index])
		total["budgeted"] += budgetedCount
	}
	require.GreaterOrEqual(m.t, total["budgeted"], 5, "fewer requests than a quorum were counted")
	return total
}

// A write-back arrives as a commit.
var readKinds = []string{"read", "commit"}

// measureGet also compares the count with the one that the proxy reports.
func (m *requestMeter) measureGet(client *Client, key string) requestCounts {
	var r *Request
	counts := m.measureRead(readKinds, func() { r = client.GetObject(key, GetOptions{}) })
	require.LessOrEqual(m.t, counts["budgeted"], r.BackendRequests, "the proxy reports too few requests: %v", r)
	return counts
}

func (c *cluster) inspectKey(key string) (report inspect.Report) {
	require.NoError(c.t, json.Unmarshal([]byte(c.RunCommand("object", "inspect", bucketName, key, "--json")), &report))
	return report
}

func (c *cluster) waitUntilComplete(key string) {
	require.Eventually(c.t, func() bool {
		report := c.inspectKey(key)
		return report.IsComplete()
	}, waitTimeout, signalDelay)
}

func (c *cluster) findServers(key string) (names []string) {
	for _, slot := range c.inspectKey(key).Slots {
		names = append(names, slot.Node)
	}
	return names
}

func requireAllScenarios(t *testing.T) {
	if !*isLongRun && !*runsAllScenarios {
		t.Skip("requires -all-scenarios")
	}
}

// startLaggingCluster writes key, and then makes 3 of its servers lag. It requires -all-scenarios.
func startLaggingCluster(t *testing.T, key string) *requestMeter {
	requireAllScenarios(t)
	m := &requestMeter{cluster: startCluster(t, 14)}
	m.clients[0].PutObject(key, 1000)
	m.setFaults(fault.Settings{ReplyDelayMilliseconds: 20}, m.findServers(key)[:3]...)
	return m
}

// The writers' commits cannot be told from write-backs, so this test bounds requests of kind read only.
func TestBudgetOfHotKeyWithLaggingServers(t *testing.T) {
	const key = "hot"
	m := startLaggingCluster(t, key)
	defer m.checkHistory()
	var writers sync.WaitGroup
	defer writers.Wait()
	deadline := time.Now().Add(20 * time.Second)
	for range 4 {
		writers.Go(func() {
			for ; time.Now().Before(deadline); time.Sleep(time.Millisecond) {
				m.pickClient().PutObject(key, pickSmallSize())
			}
		})
	}
	histogram := map[int]int{}
	for time.Now().Before(deadline) {
		histogram[m.measureRead([]string{"read"}, func() { m.pickClient().GetObject(key, GetOptions{}) })["budgeted"]]++
	}
	t.Logf("RESULT reads by request count: %v", histogram)
}

// Concurrent GETs of one key share rounds and ask for spare votes. The servers must not count more
// requests than the responses report, each of which checkHistory bounds.
func TestConcurrentReadsReportAllTheirRequests(t *testing.T) {
	const key = "hot"
	m := startLaggingCluster(t, key)
	defer m.checkHistory()
	for _, readerCount := range []int{1, 8} {
		countReads := func() (total int) {
			for _, counts := range m.scrapeAll() {
				total += counts["read"]
			}
			return total
		}
		var reportedCount, getCount atomic.Int64
		var clients sync.WaitGroup
		countBefore, deadline := countReads(), time.Now().Add(2*time.Second)
		for index := range 2 + readerCount {
			clients.Go(func() {
				for time.Now().Before(deadline) {
					if index < 2 {
						m.pickClient().PutObject(key, pickSmallSize())
					} else {
						reportedCount.Add(int64(m.clients[0].GetObject(key, GetOptions{}).BackendRequests))
						getCount.Add(1)
					}
				}
			})
		}
		clients.Wait()
		actualCount := int64(countReads() - countBefore)
		t.Logf("RESULT readers=%d gets=%d reported_requests=%d requests_at_the_servers=%d", readerCount, getCount.Load(), reportedCount.Load(), actualCount)
		require.Positive(t, actualCount)
		require.LessOrEqual(t, actualCount, reportedCount.Load())
	}
}

// A proxy dies when its commit has reached a chosen number of servers. Three of them then lag.
func TestProxyCrashBetweenPhases(t *testing.T) {
	t.Parallel()
	for _, markerCount := range []int{0, 1, 5, 9, 10, 13} {
		t.Run(fmt.Sprint(markerCount, "Markers"), func(t *testing.T) {
			if markerCount != 9 {
				requireAllScenarios(t)
			}
			m := &requestMeter{cluster: startCluster(t, 14)}
			defer m.checkHistory()
			keys := []string{"a", "b", "c", "d"}
			for _, key := range keys {
				m.clients[0].PutObject(key, 1000)
				m.clients[0].UpdateTag(key)
				m.clients[2].GetObject(key, GetOptions{})
			}
			m.interruptWrites(keys, markerCount)
			m.setFaults(fault.Settings{ReplyDelayMilliseconds: 500}, m.servers[11:]...)
			var requestCounts []int
			for index, key := range slices.Concat(keys, keys) {
				requestCounts = append(requestCounts, m.measureGet(m.clients[1+index%2], key)["budgeted"])
			}
			t.Logf("RESULT requests counted at the servers: %v", requestCounts)
			m.setFaults(fault.Settings{}, m.servers[11:]...)
			m.readAllKeys(m.clients[0])
			m.waitUntilRepaired()
			m.readAllKeysWithout(m.servers[:4])
		})
	}
}

// interruptWrites overwrites keys through proxy 0, whose commits reach only the first markerCount servers.
func (c *cluster) interruptWrites(keys []string, markerCount int) {
	const replyDelay = 1500 * time.Millisecond
	c.setFaults(fault.Settings{ReplyDelayMilliseconds: replyDelay.Milliseconds()}, c.servers...)
	c.PermitRefusals(reasonProxyFault, 0, func() {
		var writers sync.WaitGroup
		for _, key := range keys {
			writers.Go(func() { c.clients[0].PutObject(key, 2000) })
		}
		time.Sleep(replyDelay / 2)
		c.setFaults(fault.Settings{BlockOutbound: c.servers[markerCount:]}, "proxy-0")
		time.Sleep(replyDelay * 3 / 4)
		c.killProxy(0)
		writers.Wait()
		c.Restart("proxy-0")
		c.setFaults(fault.Settings{}, append(slices.Clone(c.servers), "proxy-0")...)
	})
	// A busy machine can miss the intended moment, which the other checks tolerate.
	if *isLongRun {
		actualCount := 0
		for _, slot := range c.inspectKey(keys[0]).Slots {
			require.GreaterOrEqual(c.t, len(slot.Fragments), 2, "the write has not landed on %s", slot.Node)
			if slot.Marker.Size == 2000 {
				actualCount++
			}
		}
		require.Equal(c.t, markerCount, actualCount, "servers with the new marker")
	}
}

// startPeriodicReads empties the socket buffers of body every 20 s. On a busy machine the faults can
// outlast the 30 s after which the proxy closes the connection of a client that does not read.
func startPeriodicReads(body io.Reader) (stop func()) {
	const interval, length = 20 * time.Second, 8 << 20
	stopped := make(chan struct{})
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(interval):
				_, _ = io.CopyN(io.Discard, body, length) // The check of the history finds a truncated body.
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

// The object is larger than the socket buffers and the proxy's prefetch, so a reader that waits
// stops the download midway. An overwrite lasts longer than the retention.
func TestBudgetOfDownloadThatLosesServers(t *testing.T) {
	t.Parallel()
	const key, size, stripeSize = "large", 48 << 20, 640 << 10
	overwrite := func(m *requestMeter) {
		m.clients[1].PutObject(key, 1000)
		time.Sleep(faultDuration)
	}
	// names is in slot order, so the first servers have data fragments.
	faults := map[string]func(m *requestMeter, names []string){
		"Overwrite":         func(m *requestMeter, _ []string) { overwrite(m) },
		"OverwriteThenKill": func(m *requestMeter, names []string) { overwrite(m); m.killServers(names[:4]...) },
		"OverwriteThenCut": func(m *requestMeter, names []string) {
			overwrite(m)
			m.setFaults(fault.Settings{BlockOutbound: allPeers}, names[:4]...)
		},
		"RollingRestart": func(m *requestMeter, names []string) {
			time.Sleep(2 * time.Second)
			for pair := range slices.Chunk(names[:8], 2) {
				m.killServers(pair...)
				m.Restart(pair...)
			}
			time.Sleep(healDelay)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			if name != "RollingRestart" {
				requireAllScenarios(t)
			}
			m := &requestMeter{startCluster(t, 14), map[string]requestCounts{}}
			defer m.checkHistory()
			UploadMultipart(m.pickClient, key, size)
			m.waitUntilRepaired()
			names := m.findServers(key)
			counts := m.measureRead([]string{"read"}, func() {
				m.clients[0].GetObject(key, GetOptions{BeforeBody: func(body io.Reader) {
					defer startPeriodicReads(body)()
					injectFault(m, names)
				}})
			})
			t.Logf("RESULT requests counted at the servers: %v", counts)
			require.LessOrEqual(t, counts["commit"], 14, "only the overwrite commits")
			// Each stripe costs at most one window per server, and so does the keep-alive after a second.
			require.LessOrEqual(t, counts["window"], 14*(size/stripeSize+2))
		})
	}
}
