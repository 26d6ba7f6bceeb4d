package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
)

// A piece of an upload waits until it has room in the sendWindow of the servers that it needs, and in
// one that all servers share, which stands for this process's link. Only then does the deadline of its Write start.
const (
	// initialWindow is one piece of one fragment. A link of 10 Mbit/s carries initialSharedWindow and a whole piece in a deadline.
	initialWindow, initialSharedWindow = 256 << 10, 1 << 20
	// What is in flight still meets its deadline if a server's link suddenly falls to 20 Mbit/s, or this process's to 100.
	maxServerWindow, maxSharedWindow = 4 << 20, 32 << 20
	// maxSkippedPieces bounds the work per acknowledgement. The pieces behind that many blocked ones rely on their timers.
	maxSkippedPieces = 64
	// A waiting piece checks its servers checksPerDeadline times per deadline.
	checksPerDeadline = 40
)

// pieceQueue holds the pieces that wait for a PiecePermit.
type pieceQueue struct {
	// mutex also guards Node.window, Node.excessBytes and every PiecePermit.
	mutex  sync.Mutex
	shared sendWindow
	// waiting is sorted by finishTag. virtualTime is what each would have sent if they all sent at once.
	waiting     []*PiecePermit
	virtualTime int64
	// slowEnd is the uptime until which HasSlowPieces is true.
	slowEnd time.Duration
}

// PiecePermit allows one piece of each fragment to be sent. Its calls pass through TrackCall, and Finish follows the last.
type PiecePermit struct {
	cluster *Cluster
	nodes   [protocol.SlotCount]*Node
	// placements is nil while fragments can still be handed off.
	placements *quorum.Placements
	size       int64
	// finishTag orders the queue fairly by bytes, so a short upload passes long pieces.
	finishTag int64
	start     time.Duration
	admitted  chan struct{}

	// skipped holds the slots that get no fragment, because of their backlog.
	skipped protocol.SlotSet
	// acknowledged holds the slots that have answered a call.
	acknowledged protocol.SlotSet
	// reserved holds the charges that no call has taken over.
	reserved                        [protocol.SlotCount]windowCharge
	shared                          windowCharge
	callCount, acknowledgementCount int
	isAdmitted, isFinished          bool
	// On a slow link the calls after a vote quorum, handoffs included, would delay the next piece beyond its deadline.
	// They keep the shared charge until drainEnd, which is drainTimeout after the latest acknowledgement. If that is not 0, so does
	// the commit, which would otherwise queue behind further pieces.
	drainTimeout, drainEnd time.Duration
}

// AcquirePiecePermit waits until size bytes of each fragment may go to nodes. placements is nil for a first piece. It
// fails only if servers that the piece needs have acknowledged nothing for a whole deadline, or if client, which may be nil, has left.
func (c *Cluster) AcquirePiecePermit(nodes []*Node, placements *quorum.Placements, size int, client protocol.Client) (*PiecePermit, error) {
	q, p := &c.pieces, &PiecePermit{cluster: c, nodes: [protocol.SlotCount]*Node(nodes), placements: placements, size: int64(size), admitted: make(chan struct{})}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	p.finishTag, p.start = q.virtualTime+p.size, getUptime()
	index, _ := slices.BinarySearchFunc(q.waiting, p.finishTag+1, func(other *PiecePermit, tag int64) int { return cmp.Compare(other.finishTag, tag) })
	q.waiting = slices.Insert(q.waiting, index, p)
	start, deadline, isAbandoned := p.start, c.config.Timing.Deadline, false
	for p.tryAdmission(start); !p.isAdmitted; p.tryAdmission(getUptime()) {
		if now := getUptime(); isAbandoned || now-start > deadline && !p.hasEnoughSlots(func(n *Node) bool { return n.hasWindowRoom(now) || !n.window.isSilent }) {
			q.waiting = slices.DeleteFunc(q.waiting, func(other *PiecePermit) bool { return other == p })
			if isAbandoned {
				return nil, protocol.ErrAbandoned
			}
			return nil, fmt.Errorf("%w: no acknowledgement of a piece within %v", protocol.ErrNotLanded, deadline)
		}
		q.mutex.Unlock()
		select {
		case <-p.admitted:
		case <-time.After(deadline / checksPerDeadline):
			isAbandoned = QueuedClient{client}.IsCanceled()
		}
		q.mutex.Lock()
	}
	return p, nil
}

// tryAdmission scans the queue only if p has room. With a scan per timer of every waiting piece, acknowledgements would
// wait so long for the mutex that admitted pieces miss their deadline.
func (p *PiecePermit) tryAdmission(now time.Duration) {
	c := p.cluster
	if !c.pieces.shared.hasCapacity(initialSharedWindow, maxSharedWindow, now, c.config.Timing) {
		return
	}
	if hasCapacity, _ := p.checkServerWindows(now); hasCapacity {
		c.admitPieces(now, p)
	}
}

// checkServerWindows reports whether enough servers have capacity for p, and whether p must exceed their windows for that.
func (p *PiecePermit) checkServerWindows(now time.Duration) (hasCapacity, usesExcessBytes bool) {
	if p.hasEnoughSlots(func(n *Node) bool { return n.hasWindowRoom(now) }) {
		return true, false
	}
	// Pieces that can do without a server fill it beyond its window, which would starve one that needs it.
	usesExcessBytes = now-p.start > p.cluster.config.Timing.Deadline/checksPerDeadline &&
		p.hasEnoughSlots(func(n *Node) bool { return n.hasWindowRoom(now) || n.excessBytes >= p.size && !n.hasBacklog(now) })
	return usesExcessBytes, usesExcessBytes
}

// admitPieces admits the first waiting pieces that have room. It always considers own, which may be nil.
func (c *Cluster) admitPieces(now time.Duration, own *PiecePermit) {
	q := &c.pieces
	for index := 0; index < len(q.waiting) && q.shared.hasCapacity(initialSharedWindow, maxSharedWindow, now, c.config.Timing); {
		if index == maxSkippedPieces {
			index = slices.Index(q.waiting, own)
			if index < maxSkippedPieces {
				return
			}
			own = nil
		}
		p := q.waiting[index]
		hasCapacity, usesExcessBytes := p.checkServerWindows(now)
		if hasCapacity {
			q.virtualTime += 1 + p.size/int64(len(q.waiting))
			q.waiting = slices.Delete(q.waiting, index, index+1)
			p.reserveWindows(now, usesExcessBytes)
		}
		if index >= maxSkippedPieces {
			return
		} else if !hasCapacity {
			index++
		}
	}
}

// getWindowState reports whether a piece may go to the server now, and whether the server is so far behind that it must
// get none although the others are ready. A backlog that the window has earned does not count.
func (n *Node) getWindowState(now time.Duration) (hasCapacity, hasBacklog bool) {
	w := &n.window
	hasCapacity = w.hasCapacity(initialWindow, maxServerWindow, now, n.cluster.config.Timing)
	hasBacklog = (w.isSilent || w.isDraining || w.inFlight > w.earnedLimit) && n.Peer.HasBacklog(rpc.LaneBulk)
	return hasCapacity && !hasBacklog, hasBacklog
}

func (n *Node) hasWindowRoom(now time.Duration) bool {
	hasCapacity, _ := n.getWindowState(now)
	return hasCapacity
}

func (n *Node) hasBacklog(now time.Duration) bool {
	_, hasBacklog := n.getWindowState(now)
	return hasBacklog
}

// hasEnoughSlots reports whether the piece can do without the servers that are not ready, or fails whatever they do.
func (p *PiecePermit) hasEnoughSlots(isReady func(*Node) bool) bool {
	var ready, blocked protocol.SlotSet
	for slot := range protocol.AllSlots.All() {
		switch node := p.nodes[slot]; {
		case node == nil || p.placements != nil && p.placements[slot] == 0:
		case !isReady(node):
			blocked.Add(slot)
		case p.placements != nil || !node.hasCondition(conditionDown):
			ready.Add(slot)
		}
	}
	if blocked == 0 || p.placements == nil {
		return blocked == 0 || ready.Count() >= protocol.CommitQuorum
	}
	remaining := *p.placements
	for slot := range blocked.All() {
		remaining[slot] = 0
	}
	return remaining.SurvivesTwoLosses()
}

func (p *PiecePermit) reserveWindows(now time.Duration, usesExcessBytes bool) {
	for slot, node := range p.nodes {
		switch {
		case node == nil || p.placements != nil && p.placements[slot] == 0:
		case p.placements == nil && node.hasBacklog(now):
			p.skipped.Add(protocol.Slot(slot))
		default:
			if node.hasWindowRoom(now) {
				node.excessBytes = 0
			} else if usesExcessBytes {
				node.excessBytes = max(node.excessBytes-p.size, 0)
			} else {
				node.excessBytes = min(node.excessBytes+p.size, maxServerWindow)
			}
			p.reserved[slot] = node.window.addCharge(p.size, now)
		}
	}
	p.shared, p.isAdmitted = p.cluster.pieces.shared.addCharge(protocol.SlotCount*p.size, now), true
	close(p.admitted)
}

// PieceCall is a call that carries a piece of one fragment. It implements rpc.Receiver.
type PieceCall struct {
	permit   *PiecePermit
	slot     protocol.Slot
	charge   windowCharge
	receiver rpc.Receiver
}

// TrackCall returns the receiver for a call to node, which passes the outcome on. If the call is not sent, Cancel must follow.
func (p *PiecePermit) TrackCall(slot protocol.Slot, node *Node, receiver rpc.Receiver) *PieceCall {
	p.cluster.pieces.mutex.Lock()
	defer p.cluster.pieces.mutex.Unlock()
	call := &PieceCall{permit: p, slot: slot, receiver: receiver}
	p.callCount++
	if p.reserved[slot].window == &node.window {
		call.charge, p.reserved[slot] = p.reserved[slot], windowCharge{}
	} else {
		call.charge = node.window.addCharge(p.size, getUptime())
	}
	return call
}

// Receive implements rpc.Receiver.
func (c *PieceCall) Receive(token uint32, payload []byte, err error) {
	c.endCall(err == nil)
	c.receiver.Receive(token, payload, err)
}

// Cancel ends a call that was not sent.
func (c *PieceCall) Cancel() { c.endCall(false) }

func (c *PieceCall) endCall(isAcknowledged bool) {
	p, timing := c.permit, c.permit.cluster.config.Timing
	p.cluster.pieces.mutex.Lock()
	defer p.cluster.pieces.mutex.Unlock()
	now := getUptime()
	c.charge.window.isSilent = false
	p.callCount--
	if isAcknowledged {
		c.charge.recordAcknowledgement(now, timing)
		p.acknowledged.Add(c.slot)
		// The quickest servers show the state of the shared link.
		p.acknowledgementCount++
		if p.acknowledgementCount == protocol.VoteQuorum {
			p.shared.recordAcknowledgement(now, timing)
			if now-p.shared.start > timing.Deadline/10 {
				p.drainTimeout = (now - p.shared.start) / 2
				time.AfterFunc(p.drainTimeout, p.checkDrain)
			}
			if latency := 2 * p.drainTimeout; latency > timing.Deadline/5 {
				p.cluster.pieces.slowEnd = now + latency + timing.Deadline
			}
		}
		p.drainEnd = now + p.drainTimeout
	}
	c.charge.releaseCharge()
	p.admitOthers(now)
}

// Finish says that no further call follows. p may be nil.
func (p *PiecePermit) Finish() {
	if p == nil {
		return
	}
	p.cluster.pieces.mutex.Lock()
	defer p.cluster.pieces.mutex.Unlock()
	for slot := range p.reserved {
		p.reserved[slot].releaseCharge()
	}
	p.isFinished = true
	p.admitOthers(getUptime())
}

func (p *PiecePermit) checkDrain() {
	p.cluster.pieces.mutex.Lock()
	defer p.cluster.pieces.mutex.Unlock()
	if now := getUptime(); now < p.drainEnd {
		time.AfterFunc(p.drainEnd-now, p.checkDrain)
	} else {
		p.admitOthers(now)
	}
}

func (p *PiecePermit) admitOthers(now time.Duration) {
	isDelivered := p.acknowledgementCount >= protocol.VoteQuorum && (p.callCount == 0 || now >= p.drainEnd)
	if isDelivered && (p.isFinished || p.drainTimeout == 0) || p.isFinished && p.callCount == 0 {
		p.shared.releaseCharge()
	}
	p.cluster.admitPieces(now, nil)
}

// isInTransit reports whether the outstanding calls may all be waiting for this process's link.
func (p *PiecePermit) isInTransit() bool {
	p.cluster.pieces.mutex.Lock()
	defer p.cluster.pieces.mutex.Unlock()
	return p.callCount > 0 && (p.acknowledgementCount < protocol.VoteQuorum || getUptime() < p.drainEnd)
}

// hasCommitQuorum reports whether a commit quorum of servers has acknowledged the piece.
func (p *PiecePermit) hasCommitQuorum() bool {
	p.cluster.pieces.mutex.Lock()
	defer p.cluster.pieces.mutex.Unlock()
	return p.acknowledged.Count() >= protocol.CommitQuorum
}

// HasSlowPieces reports whether even the quickest servers have recently taken a fifth of the deadline for a piece.
func (c *Cluster) HasSlowPieces() bool {
	c.pieces.mutex.Lock()
	defer c.pieces.mutex.Unlock()
	return getUptime() < c.pieces.slowEnd
}

// isProgressing reports whether a commit quorum of servers has acknowledged the piece or, at the given uptime, worked off a queue.
func (p *PiecePermit) isProgressing(uptime time.Duration) bool {
	p.cluster.pieces.mutex.Lock()
	defer p.cluster.pieces.mutex.Unlock()
	slots := p.acknowledged
	for slot, node := range p.nodes {
		if node != nil && node.hasAcknowledgementNear(uptime) {
			slots.Add(protocol.Slot(slot))
		}
	}
	return (slots &^ p.skipped).Count() >= protocol.CommitQuorum
}

// HasRecentAcknowledgement reports whether the server has acknowledged a piece of any upload within the last deadline.
func (n *Node) HasRecentAcknowledgement() bool {
	n.cluster.pieces.mutex.Lock()
	defer n.cluster.pieces.mutex.Unlock()
	return n.hasAcknowledgementNear(getUptime())
}

func (n *Node) hasAcknowledgementNear(uptime time.Duration) bool {
	return n.window.lastAcknowledgement != 0 && uptime-n.window.lastAcknowledgement < n.cluster.config.Timing.Deadline
}

// HasPieceBacklog reports whether the server is so far behind that it must get no further piece.
func (n *Node) HasPieceBacklog() bool {
	n.cluster.pieces.mutex.Lock()
	defer n.cluster.pieces.mutex.Unlock()
	return n.hasBacklog(getUptime())
}
