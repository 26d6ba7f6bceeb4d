package sim

import (
	"math/rand/v2"
	"time"

	"ecstore/internal/protocol"
)

// config holds the parameters of one run.
type config struct {
	keyCount, proxyCount, spareCount, clientCount int
	// A run is roundCount bursts of requestsPerRound requests, with idle periods in between.
	roundCount, requestsPerRound int
	maxThinkTime, maxIdleTime    time.Duration
	longIdleRate                 float64
	requestWeights               [requestKindCount]int

	baseLatency, jitter, maxStragglerDelay   time.Duration
	stragglerRate, lossRate, duplicationRate float64

	fsyncDelay      time.Duration
	queuesConfirms  bool
	confirmLossRate float64

	// partition decides which slot repairs first.
	partition    protocol.PartitionID
	hasTinyPages bool
	cursorRate   float64
	maxMapDelay  time.Duration
	// deadTimeout is 0 if dead servers are never replaced.
	deadTimeout time.Duration
	// otherPartitionCount is the number of partitions on other servers, which only answer probes.
	otherPartitionCount int

	hedgeDelay, maxWallSkew, wallResolution time.Duration
	hasDrift, rotatesSlots, cachesBytes     bool
	spareVotes                              int
	wrongHintRate, evictionRate             float64

	// lacksHedgeBudget postpones the first hedge of every operation that begins as a read for as long as a proxy may.
	lacksHedgeBudget bool
	// hasFeed runs readers of the change feed in two proxies.
	hasFeed bool
	// isReplica makes every change a stamped write or a merge of stamped tags.
	isReplica bool

	// streamsFragments makes objects large: a read opens their fragments, and sees no checksum.
	streamsFragments bool
	// probeOnlyServerCount servers verify, as voters, only for a probe. So do all servers for large fragments.
	probeOnlyServerCount int
	// usesFastReads enables digests and whole copies. A server has the record in memory for cachedRecordRate of the
	// reads, and no space for copyRefusalRate of the copies. noCopyHintRate of the reads expect no copy.
	usesFastReads                                     bool
	cachedRecordRate, copyRefusalRate, noCopyHintRate float64
	// partRate is the share of PUTs that are multipart parts.
	partRate float64

	faultWeights [faultKindCount]int
	// shortFaultRate is the share of faults that end by a timer rather than between two rounds.
	shortFaultRate, disturbanceRate float64
	maxFaultsInRound                int
	// interruptionRate is the share of requests whose commit is interrupted, and rollbackRate the
	// share of those in which a server also forgets the commit.
	interruptionRate, rollbackRate float64
	// exceedsTolerance lets faults destroy any number of fragments. Objects may then become
	// unreadable, but no answer may be wrong.
	exceedsTolerance bool
}

// drawConfig is swarm testing: each run enables a random subset of the requests and faults at
// random intensities, because a uniform mix of everything rarely reaches a deep state.
func drawConfig(random *rand.Rand) config {
	const microsecond, millisecond = time.Microsecond, time.Millisecond
	drawFlag := func() bool { return random.IntN(2) == 0 }
	c := config{
		keyCount:         drawOne(random, 1, 1, 1, 2, maxKeyCount),
		proxyCount:       drawOne(random, 2, 3, 4),
		clientCount:      drawOne(random, 1, 2, 3, 5, 8),
		roundCount:       drawOne(random, 2, 3, 4, 6),
		requestsPerRound: drawOne(random, 3, 6, 12, 24),
		maxThinkTime:     drawOne(random, 100*microsecond, 2*millisecond, 20*millisecond, 1500*millisecond),

		longIdleRate: 0.15,
		maxIdleTime:  drawOne(random, time.Second, 3*timing.Deadline, 3*timing.Deadline, 3*timing.ReclaimAge),

		baseLatency:       drawOne(random, 50*microsecond, 500*microsecond),
		jitter:            drawOne(random, 50*microsecond, millisecond, 10*millisecond),
		maxStragglerDelay: drawOne(random, 16*millisecond, 128*millisecond, 8*time.Second),
		stragglerRate:     drawOne(random, 0, 0.02, 0.1, 0.3),
		lossRate:          drawOne(random, 0, 0, 0, 0.01, 0.1),
		duplicationRate:   drawOne(random, 0, 0, 0.05),

		fsyncDelay:      drawOne(random, 100*microsecond, 2*millisecond, 20*millisecond),
		queuesConfirms:  drawFlag(),
		confirmLossRate: drawOne(random, 0.2, 1),

		partition:    protocol.PartitionID(random.IntN(protocol.SlotCount)),
		spareCount:   drawOne(random, 0, 0, 1, 2, 4, maxServerCount-protocol.SlotCount),
		hasTinyPages: drawFlag(),
		cursorRate:   drawOne(random, 0, 0.5, 1),
		maxMapDelay:  drawOne(random, 10*millisecond, 32*time.Second),

		deadTimeout:         drawOne(random, 0, 2*time.Second, 10*time.Second, 45*time.Second),
		otherPartitionCount: drawOne(random, 0, 8),

		hedgeDelay:     drawOne(random, millisecond, 10*millisecond, 100*millisecond),
		maxWallSkew:    drawOne(random, 0, 10*millisecond, 5*time.Minute),
		wallResolution: drawOne(random, 1, time.Second),
		hasDrift:       drawFlag(),
		rotatesSlots:   drawFlag(),
		cachesBytes:    drawFlag(),
		spareVotes:     [...]int{0, 1, 3, protocol.SlotCount - protocol.VoteQuorum}[random.IntN(4)],
		wrongHintRate:  drawOne(random, 0, 0.2, 1),
		evictionRate:   drawOne(random, 0, 0.3, 1),

		streamsFragments:     random.IntN(4) == 0,
		probeOnlyServerCount: drawOne(random, 0, 0, 0, protocol.SlotCount/2, maxServerCount),
		partRate:             drawOne(random, 0, 0, 0.1, 0.5),

		usesFastReads:    random.IntN(4) > 0,
		cachedRecordRate: drawOne(random, 0, 0, 0.5),
		copyRefusalRate:  drawOne(random, 0, 0, 0.5),
		noCopyHintRate:   drawOne(random, 0, 0, 0.5),

		maxFaultsInRound: drawOne(random, 0, 1, 2, 4, 8),
		shortFaultRate:   drawOne(random, 0.2, 0.5, 1),
		disturbanceRate:  drawOne(random, 0, 0.02, 0.2),
		interruptionRate: drawOne(random, 0, 0.05, 0.2, 0.6),
		exceedsTolerance: random.IntN(8) == 0,
	}
	for kind := range c.requestWeights {
		c.requestWeights[kind] = drawOne(random, 0, 0, 1, 4)
	}
	c.requestWeights[requestPut] += 2
	c.requestWeights[requestGet] += 3
	for kind := range c.faultWeights {
		c.faultWeights[kind] = drawOne(random, 0, 0, 1, 4)
	}
	switch random.IntN(8) {
	case 0:
		c.focusOnReclaim(random)
	case 1:
		c.focusOnLostMarkers(random)
	case 2:
		c.focusOnUnfinishedWrites(random)
	case 3:
		c.focusOnMembership(random)
	case 4:
		c.focusOnUnfinishedRepair(random)
	case 5:
		c.focusOnDamage(random)
	}
	return c
}

// focusOnReclaim makes old disks and old caches outlive the tombstones of their keys.
func (c *config) focusOnReclaim(random *rand.Rand) {
	c.requestsPerRound, c.roundCount, c.clientCount = drawOne(random, 2, 4), 5, 1
	c.requestWeights[requestDelete] = 6
	c.longIdleRate, c.maxIdleTime = 0.4, 2*timing.ReclaimAge
	c.maxFaultsInRound, c.shortFaultRate, c.lossRate, c.evictionRate = 2, 1, 0, 0
	c.faultWeights[faultOldDisks], c.faultWeights[faultMassRestart] = 20, drawOne(random, 0, 10)
}

// focusOnUnfinishedWrites makes reads meet interrupted commits that are seconds old, with corrupt
// fragments and too few servers to prove the older version current.
func (c *config) focusOnUnfinishedWrites(random *rand.Rand) {
	c.keyCount, c.interruptionRate, c.maxFaultsInRound, c.longIdleRate = 1, 0.6, 4, 0
	c.requestWeights[requestHead], c.requestsPerRound, c.roundCount = 4, drawOne(random, 3, 6), 6
	c.faultWeights[faultCorruption], c.faultWeights[faultStoppedServers] = drawOne(random, 0, 20, 20), 10
	c.faultWeights[faultMassRestart], c.exceedsTolerance = drawOne(random, 0, 10), true
}

// focusOnMembership changes epochs during requests, with few servers to spare.
func (c *config) focusOnMembership(random *rand.Rand) {
	c.spareCount, c.maxFaultsInRound, c.exceedsTolerance = maxServerCount-protocol.SlotCount, 4, random.IntN(2) == 0
	c.faultWeights[faultReassignedSlots], c.faultWeights[faultMovedSlot], c.faultWeights[faultStoppedServers] = 20, 5, 10
}

// focusOnUnfinishedRepair lets the planner move and replace servers while objects lack fragments.
func (c *config) focusOnUnfinishedRepair(random *rand.Rand) {
	c.spareCount, c.deadTimeout, c.otherPartitionCount = maxServerCount-protocol.SlotCount, 2*time.Second, 8
	c.requestsPerRound, c.roundCount, c.maxFaultsInRound, c.exceedsTolerance = drawOne(random, 2, 4), 6, 3, false
	c.longIdleRate, c.maxIdleTime, c.shortFaultRate = 0.3, 3*timing.Deadline, 0.2
	for _, kind := range []int{faultStoppedServers, faultLongOutage, faultMovedSlot, faultRetiredServers, faultWipedDisks} {
		c.faultWeights[kind] = drawOne(random, 5, 20)
	}
}

// focusOnDamage damages the stripes of large objects that are seldom overwritten, and fails their reads.
func (c *config) focusOnDamage(random *rand.Rand) {
	c.streamsFragments, c.requestsPerRound, c.maxFaultsInRound = true, drawOne(random, 2, 4), 3
	c.faultWeights[faultCorruption], c.faultWeights[faultReadErrors] = drawOne(random, 0, 20, 20), drawOne(random, 0, 20)
}

// focusOnLostMarkers makes servers forget commits that are still in flight or have few holders.
func (c *config) focusOnLostMarkers(random *rand.Rand) {
	c.keyCount, c.interruptionRate, c.maxFaultsInRound, c.shortFaultRate = 1, 0.6, 4, 1
	c.faultWeights[drawOne(random, faultWipedDisks, faultOldDisks, faultReassignedSlots)] = 20
	c.faultWeights[faultMassRestart] = drawOne(random, 0, 10)
	c.rollbackRate, c.exceedsTolerance = drawOne(random, 0, 0.5), random.IntN(2) == 0
}
