package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
)

// faultDuration outlasts the deadline of 5 s and the retention of 6 s.
const faultDuration = 7 * time.Second

// The reasons of the windows.
const (
	reasonInFlight   = "in flight when the fault began"
	reasonTooMany    = "faults beyond the tolerated four"
	reasonHealed     = "just after a fault"
	reasonEpoch      = "membership change"
	reasonProxyFault = "own proxy killed or paused"
)

var allPeers = []string{fault.AllPeers}

// scenarios inject faults into a loaded cluster, and end with all its processes running.
var scenarios = []struct {
	name       string
	isShort    bool
	nodeCount  int
	injectInto func(*cluster)
}{
	{"LagThenLoseDisks", true, 14, lagThenLoseDisks},
	{"Lag", false, 14, lagServers},
	{"Kill", false, 14, killServers},
	{"Pause", false, 14, pauseServers},
	{"OneWayCuts", false, 14, cutLinks},
	{"OldAndEmptyDisks", false, 14, rollBackDisks},
	{"TwoLossesAfterHandoff", false, 14, loseDisksAfterHandoff},
	{"CorruptDisks", false, 14, corruptServers},
	{"RebuiltIndexes", false, 14, rebuildIndexes},
	{"FlashTier", false, 14, addAndLoseFlash},
	{"RollingRestart", false, 14, restartInTurn},
	{"FailingDisks", false, 14, failDisks},
	{"ClockSkew", false, 14, skewClocks},
	{"ControlPlaneDown", false, 14, stopControlPlane},
	{"MassRestart", false, 20, restartAllServers},
	{"Membership", false, 15, changeMembership},
	{"MembershipUnderFaults", false, 15, changeMembershipUnderFaults},
	{"ProxyFaults", false, 14, failProxies},
	{"RandomFaults", false, 16, injectRandomFaults},
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) {
			if !scenario.isShort {
				requireAllScenarios(t)
			}
			settings, isKnown := bucketKinds[*bucketKind]
			require.True(t, isKnown, "unknown -bucket=%s", *bucketKind)
			c := startCluster(t, scenario.nodeCount)
			c.configureBucket(settings)
			c.runScenario(scenario.injectInto)
		})
	}
}

// runScenario calls injectFaults under the load, and checks the history.
func (c *cluster) runScenario(injectFaults func(*cluster)) {
	interval := 10 * time.Millisecond
	if !*isLongRun {
		interval *= 4
	}
	stopLoad := c.start(interval)
	defer func() {
		stopLoad()
		result := c.checkHistory()
		require.True(c.t, result.ValidatedDateCount > 0 || !*isLongRun, "no date validated its version")
		require.Positive(c.t, result.IncrementCount, "no counter was incremented")
		kinds := []Kind{KindWrite, KindDelete, KindTag, KindGet, KindHead, KindList}
		if c.Settings.IsVersioned {
			kinds = append(kinds, KindDeleteVersion, KindRestore, KindListVersions)
		} else {
			kinds = append(kinds, KindHeader)
		}
		for _, kind := range kinds {
			require.Positive(c.t, result.AnswerCounts[kind], "no %s was answered", kind)
		}
		require.Equal(c.t, c.Settings.IsVersioned, result.KeptVersionCount > 0, "kept_versions=%d", result.KeptVersionCount)
		require.Equal(c.t, c.Settings.HasFeed, result.EventCount > 0, "events=%d", result.EventCount)
	}()
	time.Sleep(time.Second)
	injectFaults(c)
	stopLoad()
	// After repair, any 10 servers must suffice for every key.
	c.waitUntilRepaired()
	c.shuffleServers()
	c.readAllKeysWithout(c.servers[:4])
	c.drainFeed()
	c.checkUsage()
}

// beginFault permits the documented refusals of the requests that are in flight during action.
func (c *cluster) beginFault(action func()) { c.RecordToleratedFault(reasonInFlight, action) }

func (c *cluster) killServers(names ...string) {
	c.logEvent("kill %v", names)
	c.beginFault(func() { c.Kill(names...) })
}

func (c *cluster) clearFaults(names ...string) { c.setFaults(fault.Settings{}, names...) }

// exceedTolerance permits refusals during action and for dialBackoff, but not until repair has ended.
func (c *cluster) exceedTolerance(action func()) {
	c.PermitRefusals(reasonTooMany, AllProxies, func() {
		action()
		time.Sleep(dialBackoff)
	})
	c.RecordToleratedFault(reasonHealed, func() { time.Sleep(healDelay) })
}

func lagThenLoseDisks(c *cluster) {
	c.setFaults(fault.Settings{ReplyDelayMilliseconds: 200}, c.servers[:3]...)
	time.Sleep(2 * time.Second)
	c.clearFaults(c.servers[:3]...)
	time.Sleep(time.Second)
	c.killServers(c.servers[3:5]...)
	c.replaceDisks("", c.servers[3:5]...)
	time.Sleep(time.Second)
	c.Restart(c.servers[3:5]...)
	time.Sleep(time.Second)
}

// lagServers permits no refusal at all while three servers lag by less than the reply timeout.
func lagServers(c *cluster) {
	for _, milliseconds := range []int64{20, 200, 1500} {
		c.shuffleServers()
		c.setFaults(fault.Settings{ReplyDelayMilliseconds: milliseconds}, c.servers[:3]...)
		time.Sleep(faultDuration)
		c.clearFaults(c.servers[:3]...)
		c.waitUntilRepaired()
	}
	c.beginFault(func() { c.setFaults(fault.Settings{ReplyDelayMilliseconds: 6000}, c.servers[:4]...) })
	time.Sleep(2 * faultDuration)
	c.clearFaults(c.servers[:4]...)
}

func killServers(c *cluster) {
	c.killServers(c.servers[:2]...)
	time.Sleep(faultDuration)
	c.killServers(c.servers[2:4]...)
	time.Sleep(faultDuration)
	c.Restart(c.servers[:4]...)
	c.waitUntilRepaired()
	c.killServers(c.servers[4:8]...)
	time.Sleep(faultDuration)
	c.exceedTolerance(func() {
		c.Kill(c.servers[8:11]...)
		time.Sleep(3 * time.Second)
		c.Restart(c.servers[4:11]...)
	})
	time.Sleep(faultDuration)
}

func pauseServers(c *cluster) {
	for _, count := range []int{2, 3, 4} {
		c.shuffleServers()
		c.logEvent("pause %v", c.servers[:count])
		c.beginFault(func() { c.sendSignal(syscall.SIGSTOP, c.servers[:count]...) })
		time.Sleep(faultDuration)
		c.sendSignal(syscall.SIGCONT, c.servers[:count]...)
		c.waitUntilRepaired()
	}
}

func cutLinks(c *cluster) {
	for _, settings := range []fault.Settings{{BlockInbound: allPeers}, {BlockOutbound: allPeers}} {
		c.shuffleServers()
		c.beginFault(func() { c.setFaults(settings, c.servers[:4]...) })
		time.Sleep(faultDuration)
		c.clearFaults(c.servers[:4]...)
		c.waitUntilRepaired()
	}
	cutProxies := func(count int) {
		c.beginFault(func() {
			for index := range proxyCount {
				c.setFaults(fault.Settings{BlockOutbound: c.servers[index*count:][:count]}, formatProxyName(index))
			}
		})
		time.Sleep(faultDuration)
		c.clearFaults("proxy-0", "proxy-1", "proxy-2")
	}
	// Each proxy loses other servers, so a reader lacks servers on which the writer relied.
	cutProxies(2)
	c.exceedTolerance(func() { cutProxies(4) })
	time.Sleep(faultDuration)
}

func rollBackDisks(c *cluster) {
	old, empty := c.servers[:4], c.servers[4:8]
	c.killServers(old...)
	backup := c.copyDisks(old...)
	c.Restart(old...)
	c.waitUntilRepaired()
	time.Sleep(faultDuration)
	c.killServers(old...)
	c.replaceDisks(backup, old...)
	c.Restart(old...)
	c.waitUntilRepaired()
	c.killServers(empty...)
	c.replaceDisks("", empty...)
	c.Restart(empty...)
	c.waitUntilRepaired()
}

// loseDisksAfterHandoff rolls back, and later erases, two of the only ten servers that have the latest
// writes. The other four return as voters that know nothing of those writes.
func loseDisksAfterHandoff(c *cluster) {
	cut, lost := c.servers[:4], c.servers[4:6]
	c.killServers(lost...)
	oldDisks := c.copyDisks(lost...)
	c.Restart(lost...)
	for _, backup := range []string{oldDisks, ""} {
		c.waitUntilRepaired()
		c.beginFault(func() { c.setFaults(fault.Settings{BlockInbound: allPeers}, cut...) })
		time.Sleep(faultDuration)
		c.exceedTolerance(func() {
			c.Kill(lost...)
			c.replaceDisks(backup, lost...)
			c.Restart(lost...)
			c.clearFaults(cut...)
		})
		c.readAllKeys(c.clients[uncachedProxy])
	}
}

// corruptServers damages running servers, two of which then restart on their damaged logs.
func corruptServers(c *cluster) {
	time.Sleep(faultDuration)
	c.corruptDisks(c.servers[:4]...)
	time.Sleep(faultDuration)
	c.killServers(c.servers[:2]...)
	c.Restart(c.servers[:2]...)
	c.RunCommand("scrub", "--wait")
}

// rebuildIndexes makes every server recover its markers and fragments from its files, four at a time.
func rebuildIndexes(c *cluster) {
	time.Sleep(faultDuration)
	for group := range slices.Chunk(c.servers, 4) {
		c.killServers(group...)
		for _, name := range group {
			require.NoError(c.t, os.WriteFile(filepath.Join(c.GetProcess(name).DataDirectory, "store", "REBUILD"), nil, 0o600))
			require.NoError(c.t, os.WriteFile(filepath.Join(c.GetProcess(name).DataDirectory, "store", "index", "sentinel"), nil, 0o600))
		}
		c.Restart(group...)
		c.waitUntilRepaired()
		for _, name := range group {
			// Only a finished rebuild removes the file.
			require.NoFileExists(c.t, filepath.Join(c.GetProcess(name).DataDirectory, "store", "REBUILD"))
			require.NoFileExists(c.t, filepath.Join(c.GetProcess(name).DataDirectory, "store", "index", "sentinel"), "the index was not replaced")
		}
	}
}

// restartInTurn does not wait for catch-up, so that few voters remain.
func restartInTurn(c *cluster) {
	for pair := range slices.Chunk(slices.Concat(c.servers, c.servers), 2) {
		c.killServers(pair...)
		c.Restart(pair...)
		time.Sleep(healDelay)
	}
}

func failDisks(c *cluster) {
	for _, settings := range []fault.Settings{{DiskFull: true}, {SyncError: true}} {
		c.shuffleServers()
		c.beginFault(func() { c.setFaults(settings, c.servers[:3]...) })
		time.Sleep(faultDuration)
		c.clearFaults(c.servers[:3]...)
		c.waitUntilRepaired()
	}
}

func skewClocks(c *cluster) {
	for _, sign := range []int64{1, -1, 0} {
		c.setClockSkew(sign)
		time.Sleep(faultDuration)
	}
}

// setClockSkew stays within the 15 minutes that a signature allows a proxy. sign is 1, -1 or 0.
func (c *cluster) setClockSkew(sign int64) {
	c.RecordClockSkew()
	c.setFaults(fault.Settings{ClockSkewMilliseconds: sign * 600_000}, "proxy-0")
	c.setFaults(fault.Settings{ClockSkewMilliseconds: -sign * 600_000}, "proxy-1")
	c.setFaults(fault.Settings{ClockSkewMilliseconds: sign * 365 * 86_400_000}, c.servers[:5]...)
	c.setFaults(fault.Settings{ClockSkewMilliseconds: -sign * 365 * 86_400_000}, c.servers[5:10]...)
}

func stopControlPlane(c *cluster) {
	c.Kill("control-0")
	time.Sleep(3 * time.Second)
	c.killServers(c.servers[:4]...)
	c.crashProxy(2)
	time.Sleep(3 * time.Second)
	c.Restart(c.servers[:4]...)
	c.waitUntilRepaired()
	c.Restart("control-0")
	time.Sleep(3 * time.Second)
}

// In the second restart, two old disks return while no voter is left to contradict them.
func restartAllServers(c *cluster) {
	restartAll := func(changeDisks func()) {
		c.exceedTolerance(func() {
			c.Kill(c.servers...)
			changeDisks()
			c.Restart(c.servers...)
		})
		c.logEvent("all servers restarted")
		c.waitUntilRepaired()
	}
	var backup string
	restartAll(func() { backup = c.copyDisks(c.servers[:2]...) })
	restartAll(func() { c.replaceDisks(backup, c.servers[:2]...) })
}

func changeMembership(c *cluster) {
	change := func(arguments ...string) {
		c.logEvent("%v", arguments)
		c.RecordToleratedFault(reasonEpoch, func() {
			c.RunCommand(arguments...)
			c.RunCommand("node", "wait")
		})
		c.Reload()
	}
	change("dev", "add-node", "--count", "3")
	drained, replaced := c.servers[0], slices.Clone(c.servers[1:3])
	c.servers = append(c.servers[3:], "storage-15", "storage-16", "storage-17")
	change("node", "drain", drained)
	c.Kill(drained)
	c.waitUntilRepaired()
	// One replaced server is dead, and the other returns from a pause with the old map.
	c.killServers(replaced[0])
	c.beginFault(func() { c.sendSignal(syscall.SIGSTOP, replaced[1]) })
	change("node", "replace", replaced[0], replaced[1])
	c.sendSignal(syscall.SIGCONT, replaced[1])
	time.Sleep(3 * time.Second)
}

// changeMembershipUnderFaults lets moves and epoch changes meet failing servers and control restarts.
func changeMembershipUnderFaults(c *cluster) {
	time.Sleep(faultDuration)
	c.exceedTolerance(func() {
		c.RunCommand("dev", "add-node", "--count", "4")
		c.Reload()
		drained, replaced := slices.Clone(c.servers[:2]), c.servers[2]
		c.servers = append(c.servers[3:], "storage-15", "storage-16", "storage-17", "storage-18")
		c.RunCommand("node", "drain", drained[0], drained[1])
		c.RunCommand("node", "replace", replaced)
		for round := range 15 {
			c.shuffleServers()
			undo := c.injectRandomFault(c.servers[:1+c.faultRandom.IntN(4)])
			if round%5 == 2 {
				c.Kill("control-0")
				c.Restart("control-0")
			}
			time.Sleep(c.pickDuration(2 * time.Second))
			undo()
			time.Sleep(c.pickDuration(2 * time.Second))
		}
		c.RunCommand("node", "wait")
		c.Kill(append(drained, replaced)...)
	})
}

func (c *cluster) crashProxy(index int) {
	c.PermitRefusals(reasonProxyFault, index, func() {
		c.killProxy(index)
		c.Restart(formatProxyName(index))
	})
}

// failProxies slows all replies, so that most crashes and pauses fall between the phases of a change.
func failProxies(c *cluster) {
	for index, name := range c.servers {
		c.setFaults(fault.Settings{ReplyDelayMilliseconds: int64(10 + index)}, name)
	}
	for range 30 {
		c.crashProxy(c.faultRandom.IntN(proxyCount))
		time.Sleep(c.pickDuration(500 * time.Millisecond))
	}
	for index := range proxyCount {
		c.PermitRefusals(reasonProxyFault, index, func() {
			c.sendSignal(syscall.SIGSTOP, formatProxyName(index))
			time.Sleep(faultDuration)
			c.sendSignal(syscall.SIGCONT, formatProxyName(index))
		})
	}
	c.clearFaults(c.servers...)
}

// injectRandomFaults ignores the limit of four unavailable servers, but loses at most two disks
// between repairs, which every acknowledged write survives.
func injectRandomFaults(c *cluster) {
	for range 3 {
		for round := range 8 {
			c.shuffleServers()
			c.exceedTolerance(func() {
				undo := c.injectRandomFault(c.servers[:1+c.faultRandom.IntN(7)])
				if round == 4 {
					c.Kill(c.servers[7:9]...)
					c.replaceDisks("", c.servers[7:9]...)
					c.Restart(c.servers[7:9]...)
				}
				time.Sleep(c.pickDuration(time.Second))
				c.crashProxy(c.faultRandom.IntN(proxyCount))
				time.Sleep(c.pickDuration(time.Second))
				undo()
			})
			time.Sleep(500 * time.Millisecond)
		}
		c.waitUntilRepaired()
	}
}

func (c *cluster) injectRandomFault(names []string) (undo func()) {
	var settings fault.Settings
	switch c.faultRandom.IntN(6) {
	case 0:
		c.logEvent("kill %v", names)
		c.Kill(names...)
		return func() { c.Restart(names...) }
	case 1:
		c.logEvent("pause %v", names)
		c.sendSignal(syscall.SIGSTOP, names...)
		return func() { c.sendSignal(syscall.SIGCONT, names...) }
	case 2:
		settings.ReplyDelayMilliseconds = c.faultRandom.Int64N(3000)
	case 3:
		settings.BlockInbound = allPeers
	case 4:
		settings.BlockOutbound = allPeers
	case 5:
		settings.BlockInbound = []string{fmt.Sprint("proxy-", c.faultRandom.IntN(proxyCount))}
	}
	c.setFaults(settings, names...)
	return func() { c.clearFaults(names...) }
}
