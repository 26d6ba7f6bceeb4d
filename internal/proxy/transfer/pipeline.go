package transfer

import (
	"fmt"
	"sync"
	"time"

	"ecstore/internal/coordinator"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	// maxPiecesInFlight is the number of unacknowledged pieces per fragment.
	maxPiecesInFlight = 4
	// A slot that the upload can spare is given up once it has delayed the upload by minDropDelay,
	// and by half of the upload's duration. Unless its fragment was handed off, the upload then has to Rewind.
	minDropDelay = 500 * time.Millisecond
	// minHandoffSaving is the least remaining length for which a handoff is ended. Its server keeps the unfinished fragment until that expires.
	minHandoffSaving = 2 << 20
)

// pipeline sends the pieces between the first and the last. Its acknowledgements are flow control
// only: a server acknowledges the last piece only if it has stored all the others.
type pipeline struct {
	cluster           *coordinator.Cluster
	client            protocol.Client
	route             quorum.Route
	nodes             [protocol.SlotCount]*coordinator.Node
	request           protocol.Request
	started           time.Time
	keepAliveInterval time.Duration
	delays            [protocol.SlotCount]time.Duration
	wake              chan struct{}
	// isDraining makes a slot ready only once it has acknowledged every piece.
	isDraining bool
	// firstLanded holds the fragments whose first piece was acknowledged at the start, and hasSentPiece says that another has followed.
	firstLanded  quorum.Placements
	hasSentPiece bool

	mutex        sync.Mutex
	placements   quorum.Placements
	failed, full protocol.SlotSet
	inFlight     [protocol.SlotCount]int
	// acknowledged holds the slots that have stored a piece.
	acknowledged protocol.SlotSet
}

// newPipeline returns a pipeline without placements to the servers of run, which has returned route.
func (e *Encoder) newPipeline(cluster *coordinator.Cluster, run *coordinator.Run, route *quorum.Route, version protocol.VersionID, client protocol.Client) *pipeline {
	p := &pipeline{
		nodes: [protocol.SlotCount]*coordinator.Node(run.Nodes[:]), started: time.Now(), wake: make(chan struct{}, 1),
		cluster: cluster, client: client, route: *route, keepAliveInterval: e.account.budget.PieceKeepAlive,
		request: protocol.Request{
			Kind: protocol.RequestLand, Partition: route.Partition, Epoch: route.Assignment.Epoch, Key: route.Key,
			Fragment: protocol.Upload{Version: version},
		},
	}
	// The Sender is run, whose last request refers to a buffer of the first piece.
	p.route.Sender = nil
	return p
}

// LandLeadingPieces lands every piece but the last, starting with the current one, and leaves the
// last as the current piece. It returns the servers that it used and their fragments.
func (e *Encoder) LandLeadingPieces(cluster *coordinator.Cluster, key string, version protocol.VersionID, client protocol.Client) (
	*[protocol.SlotCount]*coordinator.Node, quorum.Placements, error,
) {
	// Handoffs are decided with the first piece, because later its bytes are gone.
	run, first := &coordinator.Run{Attacher: e, ExtendsDeadline: true}, &change.Write{}
	route := run.Prepare(cluster, key, rpc.LaneBulk, coordinator.PurposeWrite)
	if slow := route.Slow | e.slowSlots; slow.Count() <= protocol.MaxUnavailableSlots {
		route.Slow = slow
	}
	first.Init(route, change.WriteOptions{Version: version, LandOnly: true})
	permit, err := cluster.AcquirePiecePermit(run.Nodes[:], nil, e.GetPieceLength(), client)
	if err == nil {
		err = run.ExecuteWithPermit(first, permit)
	}
	if err != nil {
		return nil, quorum.Placements{}, err
	}
	p := e.newPipeline(cluster, run, &route, version, client)
	p.placements = first.GetPlacements()
	p.firstLanded = first.GetLanded()
	p.acknowledged = p.firstLanded.FindServers()
	for e.pipeline = p; ; {
		e.LimitPieces(cluster, key)
		if err := p.encodeNextPiece(e); err != nil {
			e.pipeline = nil
			return nil, quorum.Placements{}, err
		}
		if e.layout.GetFragmentSize()-e.offset >= minHandoffSaving {
			p.endHandoffs(protocol.AllSlots &^ e.slowSlots)
		}
		// The deadline of the last piece must also cover the commit, so on a slow link that piece is empty and follows all acknowledgements.
		p.isDraining = e.GetPieceLength() == 0 && (e.drainsPieces || cluster.HasSlowPieces())
		placements, err := p.awaitCapacity(e, cluster.GetTiming().Deadline)
		if err == nil && !e.more && !p.isDraining && cluster.HasSlowPieces() {
			e.more, e.endsWithEmptyPiece, e.drainsPieces = true, true, true
		}
		if err != nil || !e.more {
			return &p.nodes, placements, err
		}
		if permit, err = cluster.AcquirePiecePermit(p.nodes[:], &placements, e.GetPieceLength(), client); err != nil {
			return nil, quorum.Placements{}, err
		}
		p.sendPiece(e, &placements, permit)
	}
}

// GetDrainedSlots returns the slots that have acknowledged every earlier piece, if the current one is empty.
func (e *Encoder) GetDrainedSlots() (drained protocol.SlotSet) {
	p := e.pipeline
	if p == nil || !p.isDraining {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for slot := range p.acknowledged.All() {
		// The handoffs of a first piece are missing from inFlight.
		if p.inFlight[slot] == 0 && (p.hasSentPiece || p.placements[slot] == p.firstLanded[slot]) {
			drained.Add(slot)
		}
	}
	return drained
}

// encodeNextPiece sends empty pieces while the client is slow, since a server drops a fragment that gets none.
func (p *pipeline) encodeNextPiece(e *Encoder) error {
	var mutex sync.Mutex
	var timer *time.Timer
	keepAlive := p.request
	keepAlive.Fragment = protocol.Upload{Version: p.request.Fragment.Version, Offset: e.offset + int64(e.GetPieceLength()), More: true}
	mutex.Lock()
	timer = time.AfterFunc(p.keepAliveInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil {
			p.sendKeepAlives(&keepAlive)
			timer.Reset(p.keepAliveInterval)
		}
	})
	mutex.Unlock()
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}()
	return e.EncodePiece()
}

// sendKeepAlives ignores the outcomes. A server that has lost the fragment also refuses the next piece.
func (p *pipeline) sendKeepAlives(request *protocol.Request) {
	placements, _ := p.getPlacements()
	for slot, indexes := range placements {
		for request.Fragment.Index = range indexes.All() {
			_ = p.nodes[slot].Peer.Call(rpc.LaneBulk, rpc.Bytes(wire.AppendRequest(nil, request)), rpc.ReceiverFunc(func(uint32, []byte, error) {}), 0)
		}
	}
}

// AppendTo implements rpc.Encoder.
func (p *pipeline) AppendTo(buffer []byte) []byte { return wire.AppendRequest(buffer, &p.request) }

func (p *pipeline) sendPiece(encoder *Encoder, placements *quorum.Placements, permit *coordinator.PiecePermit) {
	defer permit.Finish()
	p.hasSentPiece = true
	for slot, indexes := range placements {
		for index := range indexes.All() {
			p.request.Fragment.Index = index
			encoder.Attach(&p.request)
			p.mutex.Lock()
			p.inFlight[slot]++
			p.mutex.Unlock()
			call := permit.TrackCall(protocol.Slot(slot), p.nodes[slot], p)
			var message rpc.Encoder = p
			if attachment := encoder.AttachPiece(nil, &p.request); attachment != nil {
				message = attachment
			}
			if err := p.nodes[slot].Peer.Call(rpc.LaneBulk, message, call, uint32(slot)); err != nil {
				call.Receive(uint32(slot), nil, err)
			}
		}
	}
	// An upload that waits must refer to no buffer that it has released.
	p.request.Fragment.Data = nil
}

// Receive implements rpc.Receiver.
func (p *pipeline) Receive(slot uint32, payload []byte, err error) {
	var reply protocol.Reply
	isStored := err == nil && wire.DecodeReply(payload, &reply) == nil && reply.Status == protocol.StatusOK
	p.mutex.Lock()
	p.inFlight[slot]--
	if isStored {
		p.acknowledged.Add(protocol.Slot(slot))
	} else {
		p.placements[slot] = 0
		p.failed.Add(protocol.Slot(slot))
		if reply.Status == protocol.StatusNoSpace {
			p.full.Add(protocol.Slot(slot))
		}
	}
	p.mutex.Unlock()
	signal(p.wake)
}

// awaitCapacity returns the remaining placements once each of them can take another piece. It fails after timeout
// only if the servers that it waits for have stopped acknowledging the pieces of other uploads too.
func (p *pipeline) awaitCapacity(e *Encoder, timeout time.Duration) (quorum.Placements, error) {
	start := time.Now()
	for {
		all, ready := p.getPlacements()
		switch {
		case !all.SurvivesFourLosses():
			return all, p.getFailure()
		case all == ready:
			return all, nil
		case time.Since(start) > timeout && !new(p.findProgressing(all, &ready)).SurvivesFourLosses():
			return all, fmt.Errorf("%w: no acknowledgement of a piece within %v", protocol.ErrNotLanded, timeout)
		}
		waitStart := time.Now()
		p.awaitReply()
		if ready.SurvivesTwoLosses() {
			p.addSlotDelays(e, &all, &ready, time.Since(waitStart))
		}
	}
}

// awaitReply may return without one.
func (p *pipeline) awaitReply() {
	select {
	case <-p.wake:
	case <-time.After(minDropDelay / 4):
	}
}

// findProgressing returns the slots of placements that are ready or work off a queue.
func (p *pipeline) findProgressing(placements quorum.Placements, ready *quorum.Placements) quorum.Placements {
	for slot := range placements {
		if placements[slot] != ready[slot] && !p.nodes[slot].HasRecentAcknowledgement() {
			placements[slot] = 0
		}
	}
	return placements
}

func (p *pipeline) getFailure() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return change.GetLandingFailure(p.failed, p.full)
}

func (p *pipeline) getPlacements() (all, ready quorum.Placements) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for slot, indexes := range p.placements {
		if p.inFlight[slot] < maxPiecesInFlight*indexes.Count() && !(p.isDraining && p.inFlight[slot] > 0) && !p.nodes[slot].HasPieceBacklog() {
			ready[slot] = indexes
		}
	}
	return p.placements, ready
}

// endHandoffs ends the handoffs of those indexes whose home slot is no further behind than one of their hosts.
func (p *pipeline) endHandoffs(indexes protocol.SlotSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for home := range (indexes & p.acknowledged).All() {
		remaining, keepsUp := p.placements, false
		for host := range (protocol.AllSlots &^ (1 << home)).All() {
			if held := p.placements[host]; held.Contains(home) {
				remaining[host].Remove(home)
				keepsUp = keepsUp || p.inFlight[home]*held.Count() <= p.inFlight[host]*p.placements[home].Count()
			}
		}
		if keepsUp && remaining.SurvivesFourLosses() {
			p.placements = remaining
		}
	}
}

// addSlotDelays adds delay to the slots that alone held up the upload.
func (p *pipeline) addSlotDelays(e *Encoder, all, ready *quorum.Placements, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for slot := range all {
		if all[slot] == ready[slot] {
			continue
		}
		p.delays[slot] += delay
		if p.delays[slot] > max(minDropDelay, time.Since(p.started)/2) {
			remaining := p.placements
			remaining[slot] = 0
			if e.AddSlowSlots(1<<slot) || remaining.SurvivesFourLosses() {
				p.placements = remaining
			}
		}
	}
}

// signal wakes the goroutine that waits on wake, which has a capacity of 1.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
