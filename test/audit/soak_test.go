package audit

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

var (
	soakDuration    = flag.Duration("soak", 0, "run TestSoak with this duration of load")
	soakServerCount = flag.Int("soak-servers", 60, "storage servers of TestSoak")
)

const (
	soakInterval    = 30 * time.Millisecond
	soakStepCount   = 14
	soakDeadTimeout = 3 * time.Second
	// maxDiskLossCount disks may be lost at any time after a write, and twice as many once it is complete.
	maxDiskLossCount = 2
	// maxAffectedCount servers may fail in roundTolerated, besides those that lose their disks at its start.
	maxAffectedCount = 2
	maxOutageCount   = 7
)

// roundKind selects the faults of a round.
type roundKind string

const (
	// roundTenFragments begins with four wipes, so that every later move and outage involves a last fragment.
	roundTenFragments roundKind = "ten fragments"
	// roundTolerated affects at most four servers of a partition, and permits no refusal.
	roundTolerated roundKind = "tolerated"
	roundRandom    roundKind = "random"
)

var roundKinds = []roundKind{roundTenFragments, roundTolerated, roundRandom}

// soakBucketKinds has four elements and roundKinds three, so twelve rounds have every combination.
var soakBucketKinds = []string{"plain", "versioned", "feed", "interval"}

// soak runs rounds of overlapping faults. Each round loads a bucket of its own, whose objects are not
// requested again before the last round has ended.
type soak struct {
	*cluster
	// leaving holds the servers that have been drained or replaced, and not added again.
	leaving     map[string]bool
	eventCounts map[string]int
}

// soakRound aims all its faults at the present and former holders of one partition.
type soakRound struct {
	*soak
	kind      roundKind
	partition protocol.PartitionID
	// victims holds the servers that may fail.
	victims       []string
	diskLossCount int
	// outages has the function that ends the fault of each server that is unavailable.
	outages map[string]func()
}

// TestSoak overlaps moves, dead-server timeouts, lost disks and damage with unfinished repair.
func TestSoak(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("requires -soak")
	}
	s := &soak{startCluster(t, *soakServerCount), map[string]bool{}, map[string]int{}}
	s.RunCommand("node", "dead-timeout", soakDeadTimeout.String())
	var buckets []*cluster
	var loadDuration time.Duration
	defer func() {
		s.logHealthOnFailure()
		for _, bucket := range buckets {
			bucket.checkHistory()
		}
		t.Logf("RESULT rounds=%d load_duration=%v events=%v", len(buckets), loadDuration.Round(time.Second), s.eventCounts)
	}()
	for loadDuration < *soakDuration {
		s.cluster = s.createBucket(fmt.Sprint("round-", len(buckets)))
		s.configureBucket(bucketKinds[soakBucketKinds[len(buckets)%len(soakBucketKinds)]])
		buckets = append(buckets, s.cluster)
		loadDuration += s.runRound(roundKinds[(len(buckets)-1)%len(roundKinds)])
	}
	var objectCount atomic.Int64
	visitBuckets(t, buckets, func(bucket *cluster) {
		objectCount.Add(int64(bucket.requireCompleteObjects()))
		bucket.drainFeed()
		bucket.checkUsage()
	})
	s.eventCounts["complete object"] = int(objectCount.Load())
}

// visitBuckets runs check in a subtest for each bucket, four at a time.
func visitBuckets(t *testing.T, buckets []*cluster, check func(*cluster)) {
	var subtests errgroup.Group
	subtests.SetLimit(4)
	for _, bucket := range buckets {
		subtests.Go(func() error {
			defer func() { bucket.t = t }()
			t.Run(bucket.clients[0].Bucket, func(t *testing.T) {
				bucket.t = t
				check(bucket)
			})
			return nil
		})
	}
	require.NoError(t, subtests.Wait())
}

// runRound begins and ends with every object complete. It returns the duration of its load.
func (s *soak) runRound(kind roundKind) time.Duration {
	s.logEvent("bucket=%s settings=%+v kind=%q time=%v", s.clients[0].Bucket, s.Settings, kind, s.started.Format(time.StampMilli))
	s.writeColdObjects()
	s.waitUntilHealthy()
	r := &soakRound{soak: s, kind: kind, partition: protocol.PartitionID(s.faultRandom.IntN(partitionCount)), outages: map[string]func(){}}
	holders := r.listHolders(r.partition)
	s.shuffleNames(holders)
	rates := []string{"1KiB", "256KiB", "off"}
	if kind == roundTenFragments {
		rates = rates[:1]
	}
	s.RunCommand("repair", "throttle", s.pickElement(rates))
	// These losses precede every write of the load, so only complete objects lose four disks.
	for _, name := range holders[:maxDiskLossCount] {
		r.loseDisk(name)
	}
	time.Sleep(healDelay)
	started, stopLoad := time.Now(), s.start(soakInterval)
	defer stopLoad()
	if kind == roundTolerated {
		r.victims = holders[maxDiskLossCount:][:maxAffectedCount]
		s.RecordToleratedFault(reasonEpoch, r.runSteps)
	} else {
		s.exceedTolerance(func() {
			if kind == roundTenFragments {
				r.moveLastFragments(holders[maxDiskLossCount:])
			}
			r.runSteps()
		})
	}
	stopLoad()
	return time.Since(started)
}

func (c *cluster) writeColdObjects() {
	nextKey := func() string { return formatColdKey(c.coldKeyCount.Add(1)) }
	for range 200 {
		c.pickClient().PutObject(nextKey(), pickSmallSize())
	}
	for range 3 {
		c.pickClient().PutObject(nextKey(), minLargeSize+rand.Int64N(4<<20))
		UploadMultipart(c.pickClient, nextKey(), partSize+pickSmallSize())
	}
}

// moveLastFragments takes the slots of two of the ten servers that still have fragments. Repair cannot
// decode while the second is down, so it needs no throttle, which would also delay a wrong drop.
func (r *soakRound) moveLastFragments(holders []string) {
	replaced, dead := holders[maxDiskLossCount], holders[maxDiskLossCount+1]
	r.killServers(dead)
	for _, name := range holders[:maxDiskLossCount] {
		r.loseDisk(name)
	}
	r.diskLossCount = maxDiskLossCount
	r.RunCommand("repair", "throttle", "off")
	r.removeServer("replace", replaced)
	time.Sleep(faultDuration + r.pickDuration(3*faultDuration))
	r.outages[dead] = func() { r.Restart(dead) }
}

func (r *soakRound) addVictims() {
	r.victims = slices.Compact(slices.Sorted(slices.Values(append(r.victims, r.listHolders(r.partition)...))))
}

func (r *soakRound) runSteps() {
	for range soakStepCount {
		if r.kind != roundTolerated {
			r.addVictims()
		}
		for _, name := range slices.Sorted(maps.Keys(r.outages)) {
			if r.faultRandom.IntN(4) == 0 {
				r.endOutage(name)
			}
		}
		switch name := r.pickElement(r.victims); r.faultRandom.IntN(12) {
		case 0, 1, 2, 3, 4:
			for range 1 + r.faultRandom.IntN(3) {
				r.beginOutage(r.pickElement(r.victims))
			}
		case 5, 6, 7:
			r.diskLossCount++
			if r.diskLossCount <= maxDiskLossCount {
				r.loseDisk(name)
			}
		case 8:
			r.removeServer("drain", r.pickElement(r.listHolders(r.partition)))
		case 9:
			r.removeServer("replace", name)
		case 10:
			r.addRemovedServers()
		case 11:
			r.countEvent("control restart", "control-0")
			r.Kill("control-0")
			r.Restart("control-0")
		}
		time.Sleep(r.pickDuration(2 * soakDeadTimeout))
	}
	for _, name := range slices.Sorted(maps.Keys(r.outages)) {
		r.endOutage(name)
	}
	r.addRemovedServers()
	r.RunCommand("repair", "throttle", "off")
	r.RunCommand("scrub", "--wait")
	r.logEvent("scrubbed")
	r.waitUntilHealthy()
}

func (s *soak) countEvent(event, name string) {
	s.eventCounts[event]++
	s.logEvent("%s: %s", event, name)
}

func (r *soakRound) beginOutage(name string) {
	if r.outages[name] != nil || len(r.outages) == maxOutageCount {
		return
	}
	r.eventCounts["outage"]++
	if r.faultRandom.IntN(2) == 0 {
		r.outages[name] = r.injectRandomFault([]string{name})
	} else {
		r.killServers(name)
		r.outages[name] = func() { r.Restart(name) }
	}
}

func (r *soakRound) endOutage(name string) {
	if end := r.outages[name]; end != nil {
		r.logEvent("end the outage of %s", name)
		end()
		delete(r.outages, name)
	}
}

func (r *soakRound) loseDisk(name string) {
	if r.kind != roundTenFragments && r.faultRandom.IntN(2) == 0 {
		r.eventCounts["damage"]++
		r.corruptDisks(name)
		return
	}
	r.eventCounts["wipe"]++
	r.endOutage(name)
	if r.leaving[name] {
		r.addAgain(r.listNodes()[name])
	} else {
		r.wipeServers(name)
	}
}

func (s *soak) removeServer(command, name string) {
	if !s.leaving[name] {
		s.leaving[name] = true
		s.countEvent(command, name)
		s.RunCommand("node", command, name)
	}
}

// addRemovedServers erases the disks that the cluster calls safe to destroy, which therefore count as no loss.
func (r *soakRound) addRemovedServers() {
	for _, node := range r.listNodes() {
		if node.State == placement.StateRemoved && node.SafeToDestroy {
			r.endOutage(node.Name)
			r.addAgain(node)
		}
	}
}

// addAgain gives the name and the addresses of a leaving server to a new one with an empty disk.
func (s *soak) addAgain(node health.Node) {
	delete(s.leaving, node.Name)
	s.countEvent("add", node.Name)
	s.Kill(node.Name)
	s.replaceDisks("", node.Name)
	if _, err := s.TryCommand("node", "replace", node.Name); err != nil {
		require.ErrorContains(s.t, err, "already removed")
	}
	s.addNode(node)
	s.Restart(node.Name)
}
