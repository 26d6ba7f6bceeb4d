package coordinator

import (
	"fmt"
	"sync/atomic"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// One budget limits the requests that reads and downloads add because a reply is late or was shed. Without it,
// they keep a cluster overloaded after a burst has ended. journal/hedge-budget.md has the measurements.
const (
	// A request that may read the disk costs diskCost, and any other voteCost.
	voteCost, diskCost = 50, 500
	maxHedgeTokens     = 256 * diskCost
	// pressuredHedgeTokens of the budget stay used while disks are under pressure, since the whole reserve would fill their queues.
	pressuredHedgeTokens = maxHedgeTokens * 3 / 4
	// A reply refills its cost divided by one of these.
	refillDivisor, congestedRepaymentDivisor = 10, 50
	// shedBackoff is shorter than the queue of a server that sheds.
	shedBackoff = 20 * time.Millisecond
)

var errShed = fmt.Errorf("%w: the storage servers are congested and shed reads", object.ErrOverloaded)

func getRequestCost(class trafficClass) int64 {
	if class.readsDisk() {
		return diskCost
	}
	return voteCost
}

// hedgeBudget is a token bucket. The zero hedgeBudget is full.
type hedgeBudget struct {
	usedTokens                 atomic.Int64
	hedgeCount, postponedCount atomic.Int64
	// backoffEnd is the uptime until which CheckBackoff fails.
	backoffEnd atomic.Int64
}

func (b *hedgeBudget) isExhausted() bool { return b.usedTokens.Load() >= maxHedgeTokens }

func (b *hedgeBudget) refillTokens(amount, minUsedTokens int64) {
	if b.usedTokens.Load() > minUsedTokens {
		b.usedTokens.Add(-amount)
	}
}

// mayAvoidCopy reports whether ten reads of fragments may replace that of a whole copy on node. Congested disks have no room for them.
func (c *Cluster) mayAvoidCopy(node *Node, now time.Duration) bool {
	if c.isCongested(now) {
		return node.hasLastingLag(now)
	}
	return c.isKnownSlow(node, now)
}

// isKnownSlow ignores a new mark while disks are under pressure. It is then mostly due to a transient queue, and avoiding it would cause more marks.
func (c *Cluster) isKnownSlow(node *Node, now time.Duration) bool {
	return node.hasLastingMark(now) || node.hasCondition(conditionSlowReads|conditionSlowDisk) && !c.areDisksUnderPressure(now)
}

func isMajoritySlow(nodes *[protocol.MaxSourceCount]*Node) bool {
	slowCount := 0
	for _, node := range nodes[:protocol.SlotCount] {
		if node != nil && node.hasCondition(conditionSlowReads|conditionSlowDisk) {
			slowCount++
		}
	}
	return 2*slowCount > protocol.SlotCount
}

// decideHedge decides on a hedge against the late sources among nodes. It is free if they are known to be slow and
// the other servers have room, or if it isOverdue, so the budget never makes a read wait for a lagging server.
func (c *Cluster) decideHedge(nodes *[protocol.MaxSourceCount]*Node, late protocol.SlotSet, isOverdue bool, now time.Duration) (isAllowed, isCharged bool) {
	isFree := !c.isCongested(now) && !isMajoritySlow(nodes)
	for source := range late.All() {
		isFree = isFree && (nodes[source] == nil || c.isKnownSlow(nodes[source], now))
	}
	isCharged = !isFree && !c.hedges.isExhausted()
	isAllowed = isFree || isCharged || isOverdue
	if isAllowed {
		c.hedges.hedgeCount.Add(1)
	} else {
		c.hedges.postponedCount.Add(1)
	}
	return isAllowed, isCharged
}

// ClaimWindowHedge reports whether a stripe that has waited for age may replace the late sources among nodes.
func (c *Cluster) ClaimWindowHedge(nodes *[protocol.MaxSourceCount]*Node, late protocol.SlotSet, age time.Duration) bool {
	delay := c.GetWindowHedgeDelay()
	if age < delay/2 { // The delay has grown since the stripe set its timer.
		return false
	}
	for source := range late.All() {
		if nodes[source] != nil {
			nodes[source].recordDiskRead(true)
		}
	}
	isAllowed, isCharged := c.decideHedge(nodes, late, age >= protocol.HedgePostponement*delay, getUptime())
	if isCharged {
		c.hedges.usedTokens.Add(protocol.MaxUnavailableSlots * diskCost)
	}
	return isAllowed
}

// claimHedge reports whether the Operation gets the hedge timer that is due. Only the first of a read can be postponed.
func (r *Run) claimHedge() bool {
	s := &r.schedule
	if s.hasHedged || r.outstanding[classWrite]|r.outstanding[classBulk] != 0 {
		return true
	}
	timing := r.cluster.config.Timing
	if s.latestHedge == 0 || r.now >= s.latestHedge && r.isDelayGeneral() {
		started := s.deadline - timing.Deadline
		s.latestHedge = started + timing.GetLatestHedge(r.now-started)
	}
	s.hasHedged, s.isCharged = r.cluster.decideHedge(&r.Nodes, r.outstanding.getReads(), r.now >= s.latestHedge, r.now)
	return s.hasHedged
}

// isDelayGeneral reports whether other servers would be no quicker: none that owes a reply is known to lag,
// and the disks have queues, most servers are slow, or none has answered.
func (r *Run) isDelayGeneral() bool {
	for slot := range r.outstanding.getReads().All() {
		if r.Nodes[slot].hasLastingLag(r.now) {
			return false
		}
	}
	return r.cluster.isCongested(r.now) || isMajoritySlow(&r.Nodes) || r.answered.getReads() == 0
}

// claimRetry reports whether a read may ask other servers for the bytes that one has shed.
func (r *Run) claimRetry() bool {
	if r.schedule.hasHedged || !r.cluster.isCongested(r.now) {
		return true
	}
	r.schedule.isCharged = true
	if !r.cluster.hedges.isExhausted() {
		return true
	}
	r.cluster.hedges.backoffEnd.Store(int64(r.now + shedBackoff))
	return false
}

// CheckBackoff precedes a read of ten fragments, and refuses it just after another read was shed. Servers shed
// independently, so such reads would otherwise keep every disk busy, and each lack some fragment.
func (c *Cluster) CheckBackoff() error {
	if int64(getUptime()) < c.hedges.backoffEnd.Load() {
		return errShed
	}
	return nil
}
