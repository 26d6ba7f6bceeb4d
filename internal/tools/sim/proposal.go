package sim

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// proposalStream is the second half of the state of the generator of a seed's proposalMode.
const proposalStream = 0x9709

// proposalMode says when the proxies of a run propose timestamps.
type proposalMode uint8

const (
	// proposeNever gives every change a round for its reservation. It is the default of scripts.
	proposeNever proposalMode = iota
	// proposeAgreed is the rule of a real proxy.
	proposeAgreed
	// proposeServerTime gives a proxy the servers' time within 100 ms, also after a step, so that proposals are kept although time goes back.
	proposeServerTime
	// proposeAlways proposes the time of the proxy, however wrong that is.
	proposeAlways
)

// drawProposalMode has a generator of its own, so that it does not shift the other random numbers of the seed.
func drawProposalMode(seed uint64) proposalMode {
	random := rand.New(rand.NewPCG(seed, proposalStream))
	return drawOne(random, proposeNever, proposeAgreed, proposeAgreed, proposeServerTime, proposeServerTime, proposeServerTime, proposeAlways)
}

// enableProposals lets origin propose, by the mode of the run.
func (p *proxy) enableProposals(origin *change.Origin) {
	c := p.cluster
	if c.proposalMode == proposeNever || origin.WallNanos == 0 {
		return
	}
	origin.ClockAgreement, origin.Uptime = p.clockAgreement, p.getUptime()
	if c.proposalMode == proposeServerTime {
		origin.WallNanos = uint64(wallEpoch + c.now + c.serverClockOffset + p.wallSkew%(100*time.Millisecond))
		p.sampleServerClocks()
	}
	if c.proposalMode != proposeAgreed {
		p.clockAgreement.RecordServerTime(origin, origin.WallNanos)
	}
}

// sampleServerClocks stands for the pings of a real proxy. A server ignores a proposal whose deadline does not name its boot.
func (p *proxy) sampleServerClocks() {
	for _, s := range p.cluster.servers {
		if s.isUp {
			p.peerClocks[s.index].Observe(s.getInstant(), p.getUptime(), p.getUptime())
		}
	}
}

// raiseTagCeiling follows the proposals of PUTs too, because the few tag updates of a run would mostly find the ceiling too low.
func (s *server) raiseTagCeiling(request *protocol.Request) {
	nanos := s.tags.GetNextCeiling(request.ProposedNanos)
	if request.ProposedNanos == 0 || nanos == 0 || s.isRaisingTagCeiling || s.isDiskFull {
		return
	}
	s.isRaisingTagCeiling = true
	s.appendToLog(logEntry{apply: func() {
		s.editDisk().tagCeilingNanos, s.isRaisingTagCeiling = nanos, false
		s.tags.SetCeiling(nanos)
	}})
}

// reportTagReservation follows KeyState.Report.
func (s *server) reportTagReservation(state *protocol.KeyState, request *protocol.Request, reply *protocol.Reply) {
	s.tags.Report(s.disk.partition, state, request, reply, s.tags.GetGeneration())
	if request.Kind == protocol.RequestRead && reply.IsReserved {
		k, proposed := s.cluster.getKey(request.Key), protocol.StateID{Version: state.State.ID.Version}
		proposed.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(request.ProposedNanos, request.ProposedWriter)
		if !slices.Contains(k.proposedTags, proposed) {
			k.proposedTags = append(k.proposedTags, proposed)
		}
		// A real server sweeps at intervals, so the reservation stays in memory for up to twice the age.
		s.startTimer(protocol.MaxTagReservationAge*time.Duration(100+s.index*5)/100, s.sweepTagReservations)
	}
}

func (s *server) sweepTagReservations() {
	uptime := s.getUptime()
	s.cluster.startTask(func(t *task) {
		if (host{s, t}).storeTagReservations(func(r *protocol.TagReservation) bool { return r.IsOverdue(uptime) }) != nil {
			s.startTimer(protocol.MaxTagReservationAge, s.sweepTagReservations)
		}
	})
}

func (h host) StoreTagReservations() error {
	return h.storeTagReservations(func(*protocol.TagReservation) bool { return true })
}

func (h host) storeTagReservations(isSelected func(*protocol.TagReservation) bool) error {
	tags := h.tags
	selected, _ := tags.ListReservations(isSelected)
	for _, name := range slices.Sorted(maps.Keys(selected)) {
		k, reservation := h.cluster.getKey(name), selected[name]
		if mutation, exists := reservation.GetMutation(&h.records[k.index].KeyState); exists {
			h.cluster.counters.add("proposal: stored a tag reservation")
			if err := h.write(func() { h.applyMutation(k, &mutation) }); err != nil {
				return err
			}
		}
		tags.ReleaseStored(name, &reservation)
	}
	return nil
}

// countRounds follows the first commit of an unconditional change.
func (r *clientRequest) countRounds() {
	var hasProposal, hasReservation bool
	for _, call := range r.driver.calls {
		isProposal := call.isProposal()
		hasProposal, hasReservation = hasProposal || isProposal, hasReservation || !isProposal && call.request.Kind == protocol.RequestReserve
	}
	r.isProposalKept = hasProposal && !hasReservation
	r.cluster.counters.addIf(r.isProposalKept, "proposal: "+r.kind.String()+" in two rounds")
	r.cluster.counters.addIf(r.isProposalKept && r.probeCount == 0, "proposal: committed without a probe")
	r.cluster.counters.addIf(r.isProposalKept && r.probeCount == 0 && r.hasLeftBy(r.cluster.now), "proposal: committed after its client had left")
	r.cluster.counters.addIf(hasProposal && hasReservation, "proposal: "+r.kind.String()+" with a round for its reservation")
}

// isProposal reports whether the call is a first request that reserves a timestamp.
func (call *call) isProposal() bool {
	return call.request.ProposedNanos != 0 || call.request.Kind == protocol.RequestReserve && call.request.NeedsWallClock
}

// reasonTagWatermark is a further reason for which a conditional change may be refused.
const reasonTagWatermark = "refusal: a condition on tags met a tag watermark, and fewer than 14 voters that had run for two deadlines"

// mayYieldToTagWatermark reports whether r has failed with change.ErrLostReservation, and has a reason for that.
func (r *clientRequest) mayYieldToTagWatermark() bool {
	c, voters := r.cluster, r.findPromisingVoters()
	hasWatermark := slices.ContainsFunc(c.servers, func(s *server) bool {
		return s.disk.partition.IsVoter() && s.disk.partition.TagWatermark != 0 || voters.Count() < voteQuorum && s.disk.tagCeilingNanos != 0
	})
	// The clock of a server can be 1% slow.
	hasRecentBoot := slices.ContainsFunc(c.servers, func(s *server) bool { return r.started-s.bootedAt < 2*timing.GetDeadlineWait()*102/100 })
	return errors.Is(r.err, change.ErrLostReservation) && hasWatermark && (voters != protocol.AllSlots || hasRecentBoot)
}
