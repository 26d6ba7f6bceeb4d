package recovery

import (
	"errors"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// These constants decide when repair looks at a key. None of them affects safety.
const (
	repairPageSize = 256
	// maxStaggerRank bounds the recovery intervals by which a server lets the others go first.
	maxStaggerRank = 5
	// degradedRanks servers examine a confirmed key that cannot become complete yet.
	degradedRanks = 2
	// catchUpDeadlines is how much longer work that any server can do waits while one catches up, which does most of it.
	catchUpDeadlines = 2
	// standbyIntervals is the recovery intervals between the passes of a server that waits for others.
	standbyIntervals = 4
	// longOutageDeadlines is how long slots are unreachable before handoff fragments replace theirs.
	longOutageDeadlines = 12
	// maxRetryDeadlines bounds the delay between two examinations of a key that stays unsettled.
	maxRetryDeadlines = 12
	// maxRecentKeys bounds repairState.recent and repairState.unfinishedSince.
	maxRecentKeys = 4096
)

// peerView is the outcome of probing all slots.
type peerView struct {
	// ready holds the voters that have no fragments to fetch.
	reachable, voters, ready protocol.SlotSet
	needsHandoffs            bool
	// formerHolders holds those that are reachable in epoch, and any server that cannot store it. Both are only sources.
	formerHolders []protocol.NodeID
	epoch         protocol.Epoch
}

// repairPass is one walk over the backlog, oldest change first, in pages.
type repairPass struct {
	isActive bool
	// isRetry includes the keys that an earlier pass has examined.
	isRetry bool
	// repeatedQueries also includes those that only wait for a server.
	repeatedQueries bool
	// hasProbed says that the pass had a reason to look at the peers.
	hasProbed, hasRecords bool
	after                 uint64
	// agedSequence and sharedSequence are the newest changes that are due for work that only this
	// server can do, and for work that any server can.
	agedSequence, sharedSequence uint64
	// probeSequence is the newest change that is by its age alone a reason to probe the peers, and
	// skippedAged says that the pass has left out a page with newer aged ones.
	probeSequence uint64
	skippedAged   bool
	// isDeferring says that the pass skips the confirmed keys that any server can examine, and ignoresDeferral that it never does.
	isDeferring, ignoresDeferral bool

	// hasUnlisted says that an abandoned fragment waits for its drop.
	hasUnlisted bool

	hasQueried, hasRebuilds          bool
	deferredRebuilds, failedRebuilds bool
	recent                           map[protocol.VersionID]time.Duration
	unfinishedSince                  map[unfinishedID]time.Duration
	summary                          BacklogSummary
	// incompleteCount counts the queried versions that lack a marker or a home fragment.
	incompleteCount int
}

// examinedPrefix is the part of the backlog that was examined before a peer stopped being ready. That peer catches up by itself,
// so its return makes no work possible there while another is still missing.
type examinedPrefix struct {
	ready    protocol.SlotSet
	sequence uint64
	summary  BacklogSummary
	// hasReturnedPeer makes the next pass examine the keys after sequence again.
	hasReturnedPeer bool
}

// repairState is what a voter remembers between passes.
type repairState struct {
	markers markerCheck

	pass repairPass
	// adoptedSequence is the end of catch-up. What it adopted is rebuilt without aging.
	adoptedSequence uint64
	// examinedAged and examinedShared are the sequences of the latest pass under the same peers.
	examinedAged, examinedShared uint64
	nextPass, nextProbe          time.Duration
	nextRetry, retryDelay        time.Duration
	// isWaiting says that examined keys may still be in the backlog.
	isWaiting bool

	peers peerView
	// peersChanged makes the next retry look at every key again.
	peersChanged bool
	// isRetryDue makes the next pass a retry, even before nextRetry.
	isRetryDue bool
	// beforeAbsence is nil unless a peer that was ready for the earlier examinations is absent, or has just returned.
	beforeAbsence *examinedPrefix
	// outageStart is since when too many slots are unreachable for two more losses, or 0.
	outageStart time.Duration
	// recent holds since when the server lacks its fragment of versions whose records keep changing,
	// as under tag updates.
	recent map[protocol.VersionID]time.Duration
	// unfinishedSince holds the uptime from which trackAge counts.
	unfinishedSince map[unfinishedID]time.Duration

	// isSupplied says that the server has no rebuild ahead of it.
	isSupplied bool
	summary    BacklogSummary

	deferral deferral
	waiting  waitingPrefix
	changing changingCheck
	join     joinCheck
	clean    cleanCheck
}

// continueRepair handles one page of the backlog.
func (r *Recovery) continueRepair(p *protocol.Partition) error {
	s, pass := &r.repair, &r.repair.pass
	if !pass.isActive {
		if wait := s.nextPass - r.host.Now().Uptime; wait > 0 {
			r.progress.Wait = wait
			return nil
		}
		if err := r.beginPass(p); err != nil {
			return err
		}
	}
	records, more, err := r.listRepairPage(p)
	if err != nil {
		return err
	}
	if len(records) > 0 {
		// A page that fails is left to the next retry pass, so that it cannot block the others.
		pass.after, pass.hasRecords = records[len(records)-1].Sequence, true
		err = r.repairPage(p, records)
		pass.failedRebuilds = pass.failedRebuilds || err != nil
	}
	if !more {
		r.endPass(p)
	}
	return err
}

// listRepairPage omits the records with only work that any server can do, from where none of that is due. Every server
// has the keys that one has missed, and would otherwise read them in each pass.
func (r *Recovery) listRepairPage(p *protocol.Partition) (records []protocol.Record, more bool, _ error) {
	pass := &r.repair.pass
	dueSequence := pass.probeSequence
	if pass.hasProbed {
		dueSequence = pass.sharedSequence
		if pass.isDeferring || !r.examinesConfirmedKeys(p) {
			dueSequence = 0
		}
	}
	if pass.after < dueSequence {
		return r.host.ListBacklog(pass.after, repairPageSize)
	}
	pass.skippedAged = pass.skippedAged || !pass.hasProbed && pass.after < pass.agedSequence
	return r.listOwnWork(p, pass.after)
}

// beginPass starts behind the keys that have been examined, unless a retry is due. A backlog that
// only waits for a server therefore costs a probe, whatever its size.
func (r *Recovery) beginPass(p *protocol.Partition) error {
	s := &r.repair
	agedSequence := r.host.FindSequence(r.timing.GetDeadlineWait())
	// Every server lists the keys that one has missed. All probing at once would connect all to all.
	turn := time.Duration(r.getTurn(p)) * r.timing.GetRecoveryInterval()
	probeSequence := r.host.FindSequence(r.timing.GetDeadlineWait() + turn)
	feedEnd := r.host.GetPosition().Sequence
	oldest, _, err := r.host.ListBacklog(0, 1)
	if err != nil {
		return err
	}
	// No record of the backlog has a sequence up to start.
	start := feedEnd
	if len(oldest) > 0 {
		start = min(oldest[0].Sequence-1, feedEnd)
	}
	r.observeBacklogStart(start)
	s.pass = repairPass{agedSequence: agedSequence, probeSequence: probeSequence}
	s.isWaiting = s.isWaiting && len(oldest) > 0 && start < max(s.examinedAged, s.adoptedSequence)
	if s.isWaiting {
		if err := r.probePeers(p); err != nil {
			return err
		}
	}
	r.resumeDeferredKeys(p)
	// Peers that come and go during an outage, as under overload, get no more than the usual retries.
	startsOver := !s.isWaiting || s.peersChanged && s.peers.ready == protocol.AllSlots
	s.pass.isActive, s.pass.isRetry = true, startsOver || s.isRetryDue || r.host.Now().Uptime >= s.nextRetry
	s.isRetryDue = false
	if startsOver {
		s.retryDelay = 0
	}
	s.pass.repeatedQueries = startsOver || s.pass.isRetry && s.peersChanged
	if s.pass.repeatedQueries {
		s.peersChanged, s.examinedShared, s.beforeAbsence = false, 0, nil
	}
	s.rewindToAbsence()
	if s.isWaiting {
		r.updateDeferral(p, 0)
	}
	if !s.pass.isRetry {
		s.pass.after = min(s.examinedAged, s.examinedShared)
	}
	s.pass.after, s.pass.hasRecords = max(s.pass.after, start), len(oldest) > 0
	return nil
}

// rewindToAbsence forgets the examinations that lacked a peer which has since returned.
func (s *repairState) rewindToAbsence() {
	prefix := s.beforeAbsence
	if prefix == nil || !prefix.hasReturnedPeer {
		return
	}
	s.examinedShared, s.summary.ByFragments, s.summary.UnfoundObjects = prefix.sequence, prefix.summary.ByFragments, prefix.summary.UnfoundObjects
	prefix.hasReturnedPeer = false
	if prefix.ready&^s.peers.ready == 0 {
		s.beforeAbsence = nil
	}
}

func (r *Recovery) endPass(p *protocol.Partition) {
	s, pass := &r.repair, &r.repair.pass
	now, interval := r.host.Now().Uptime, r.timing.GetRecoveryInterval()
	if pass.isRetry {
		s.retryDelay = r.doubleDelay(max(s.retryDelay, interval), maxRetryDeadlines)
		s.nextRetry = now + s.retryDelay
	}
	if pass.failedRebuilds || pass.summary.AbstainingKeys > 0 {
		s.nextRetry = min(s.nextRetry, now+r.timing.Deadline)
	}
	if pass.hasUnlisted {
		s.nextRetry = min(s.nextRetry, now+r.timing.GetDeadlineWait())
	}
	s.isWaiting = pass.hasProbed
	if !s.isWaiting {
		if s.changing.incompleteCount == 0 {
			s.outageStart = 0
		}
	} else if !pass.isRetry || pass.isDeferring || s.peers.ready != protocol.AllSlots && !pass.repeatedQueries {
		// The pass has not queried the keys that earlier ones counted.
		for count, objects := range s.summary.ByFragments {
			pass.summary.ByFragments[count] = max(pass.summary.ByFragments[count], objects)
		}
		pass.summary.UnfoundObjects = max(pass.summary.UnfoundObjects, s.summary.UnfoundObjects)
	}
	if !pass.isRetry {
		pass.summary.AbstainingKeys = max(pass.summary.AbstainingKeys, s.summary.AbstainingKeys)
		pass.summary.OldestNonDurable = max(pass.summary.OldestNonDurable, s.summary.OldestNonDurable)
	}
	if pass.skippedAged {
		pass.sharedSequence = 0
	}
	s.examinedAged, s.examinedShared = pass.agedSequence, max(s.examinedShared, pass.sharedSequence)
	s.recent, s.unfinishedSince = pass.recent, pass.unfinishedSince
	s.summary, s.isSupplied = pass.summary, !pass.deferredRebuilds
	if r.isOnStandby(p) {
		// An outage puts all partitions on standby at once, so each gets its own phase.
		interval *= standbyIntervals - (now/interval+time.Duration(r.partition)+time.Duration(p.Slot))%standbyIntervals
	}
	s.nextPass, pass.isActive = now+interval, false
	r.progress.Wait, r.progress.Idle = interval, !pass.hasRecords && !s.isWaiting
}

// isOnStandby reports whether the pass found only keys that other servers examine first, or that wait for a server.
func (r *Recovery) isOnStandby(p *protocol.Partition) bool {
	pass, rank := &r.repair.pass, r.getTurn(p)
	if pass.hasProbed {
		rank = r.getRank(p)
	}
	hasOwnWork := pass.hasRebuilds || pass.deferredRebuilds || pass.failedRebuilds || pass.summary.AbstainingKeys > 0
	waitsForServer := pass.hasProbed && r.repair.peers.ready != protocol.AllSlots && !r.repair.peers.needsHandoffs
	return pass.hasRecords && !hasOwnWork && (waitsForServer || !pass.hasQueried && rank >= degradedRanks)
}

// probePeers refreshes the view of the peers, unless it is recent.
func (r *Recovery) probePeers(p *protocol.Partition) error {
	s := &r.repair
	if r.host.Now().Uptime >= s.nextProbe || s.peers.epoch != p.Assignment.Epoch {
		probes := newProbes(peerSet{protocol.AllSlots &^ (1 << p.Slot), p.Assignment.GetFormerHolders()}.listNodes(&p.Assignment))
		for i := range probes {
			// After a change of holder, a probe also spreads the epoch.
			probes[i].IsHint = p.Assignment.Joining == 0 && p.Assignment.History == nil
		}
		if err := r.scanNodes(p, probes, nil); err != nil {
			return err
		}
		r.updatePeers(p, probes)
	}
	if !s.pass.hasProbed {
		stagger := r.getStagger(p)
		if s.peers.reachable != s.peers.voters {
			stagger += catchUpDeadlines * r.timing.Deadline
		}
		s.pass.hasProbed, s.pass.sharedSequence = true, r.host.FindSequence(r.timing.GetDeadlineWait()+stagger)
	}
	return nil
}

func (r *Recovery) updatePeers(p *protocol.Partition, probes []ScanCall) {
	s, self := &r.repair, protocol.SlotSet(1)<<p.Slot
	peers := peerView{reachable: self, voters: self, ready: self, epoch: p.Assignment.Epoch}
	for i := range probes {
		node, reply := probes[i].Node, probes[i].Reply
		if reply == nil {
			if probes[i].HasFailed && !mutation.IsDisabled("a server that cannot store the epoch remains a source") {
				peers.formerHolders = append(peers.formerHolders, node)
			}
			continue
		}
		if slot, isHolder := p.Assignment.FindSlot(node); !isHolder {
			peers.formerHolders = append(peers.formerHolders, node)
		} else {
			peers.reachable.Add(slot)
			if reply.ReplicaState == protocol.ReplicaVoter {
				peers.voters.Add(slot)
				if !reply.Rebuilding {
					peers.ready.Add(slot)
				}
			}
		}
	}
	now := r.host.Now().Uptime
	if peers.reachable.Count() >= protocol.DataFragmentCount+protocol.ToleratedLossCount {
		s.outageStart = 0
	} else if s.outageStart == 0 {
		s.outageStart = now
	}
	peers.needsHandoffs = s.outageStart != 0 && now-s.outageStart >= longOutageDeadlines*r.timing.Deadline
	previous, previousRank := s.peers, r.getRank(p)
	s.peers, s.nextProbe = peers, now+3*r.timing.GetRecoveryInterval()/2
	// The loss of a peer makes no new work possible, unless this server inherits its turn.
	inheritsTurn := previousRank >= degradedRanks && r.getRank(p) < degradedRanks
	newPeers := peers.ready &^ previous.ready
	if s.beforeAbsence == nil && previous.ready&^peers.ready != 0 && previous.ready != protocol.AllSlots {
		s.beforeAbsence = &examinedPrefix{ready: previous.ready, sequence: s.examinedShared, summary: s.summary}
	}
	if prefix := s.beforeAbsence; prefix != nil && peers.ready != protocol.AllSlots && peers.epoch == previous.epoch {
		prefix.hasReturnedPeer = prefix.hasReturnedPeer || newPeers&prefix.ready != 0
		newPeers &^= prefix.ready
	}
	hasNewPeer := newPeers != 0 || len(peers.formerHolders) > len(previous.formerHolders)
	if s.isWaiting && (hasNewPeer || peers.needsHandoffs != previous.needsHandoffs || inheritsTurn) {
		s.peersChanged = true
	}
	// Handoffs restore redundancy, so they do not wait for the next retry. An outage becomes long at most once in that many deadlines.
	if peers.needsHandoffs && !previous.needsHandoffs && !mutation.IsDisabled("a long outage ends the delay of retries") {
		s.isRetryDue = true
	}
}

// getFirstSlot returns the slot that goes first in this partition.
func (r *Recovery) getFirstSlot() protocol.Slot {
	return protocol.Slot(r.partition % protocol.SlotCount)
}

// getTurn returns the number of slots that go before this one.
func (r *Recovery) getTurn(p *protocol.Partition) int {
	return int((p.Slot + protocol.SlotCount - r.getFirstSlot()) % protocol.SlotCount)
}

// getRank returns the number of ready servers that go before this one.
func (r *Recovery) getRank(p *protocol.Partition) (rank int) {
	for slot := r.getFirstSlot(); slot != p.Slot; slot = (slot + 1) % protocol.SlotCount {
		if r.repair.peers.ready.Contains(slot) {
			rank++
		}
	}
	return rank
}

// getStagger returns how long this server lets the ready servers before it go first.
func (r *Recovery) getStagger(p *protocol.Partition) time.Duration {
	return time.Duration(min(r.getRank(p), maxStaggerRank)) * r.timing.GetRecoveryInterval()
}

// recordNeeds is what a record says about itself, before any peer is asked.
type recordNeeds struct {
	isAged, needsRebuild, hasExpiredFragments bool
	hasOverdueMarker, hasOverdueBallot        bool
}

func (r *Recovery) repairPage(p *protocol.Partition, records []protocol.Record) error {
	now, pass := r.host.Now(), &r.repair.pass
	needs := make([]recordNeeds, len(records))
	var abstaining []string
	isOverdue := false
	for i := range records {
		needs[i] = r.assessRecord(p, &records[i], now)
		isOverdue = isOverdue || needs[i].needsRebuild || needs[i].hasExpiredFragments || needs[i].hasOverdueMarker || needs[i].hasOverdueBallot ||
			needs[i].isAged && (pass.hasProbed || records[i].Sequence <= pass.probeSequence)
		if records[i].Abstention != protocol.ReplicaVoter && now.Uptime >= r.abstentionEnd {
			abstaining = append(abstaining, records[i].Key)
		}
	}
	pass.skippedAged = pass.skippedAged || !isOverdue && needs[0].isAged
	if err := r.resolveKeys(p, abstaining); err != nil || !isOverdue {
		return err
	}
	if err := r.probePeers(p); err != nil {
		return err
	}
	r.updateDeferral(p, records[0].Sequence-1)
	r.resolveBallots(p, records, needs)
	var due, withAgedMarker []*protocol.Record
	for i := range records {
		if r.isDue(p, &records[i], needs[i]) {
			due = append(due, &records[i])
			if needs[i].isAged || needs[i].hasOverdueMarker {
				withAgedMarker = append(withAgedMarker, &records[i])
			}
		}
	}
	if len(due) == 0 {
		return nil
	}
	pass.hasQueried = true
	due, err := r.rebuildDirectly(p, due)
	if len(due) == 0 {
		return err
	}
	return errors.Join(err, r.repairKeys(p, due, withAgedMarker))
}

// assessRecord leaves a record alone while it is younger than a deadline: its writer may still
// settle it, and on a hot key the next overwrite makes the work pointless.
func (r *Recovery) assessRecord(p *protocol.Partition, record *protocol.Record, now protocol.Instant) recordNeeds {
	s, pass := &r.repair, &r.repair.pass
	needs := recordNeeds{isAged: record.Sequence <= pass.agedSequence}
	if record.Sequence > s.examinedShared {
		needs.hasOverdueMarker, needs.hasOverdueBallot = r.trackMarkerAge(p, record, now), r.trackBallotAge(p, record, now)
	}
	if record.Abstention != protocol.ReplicaVoter {
		pass.summary.AbstainingKeys++
	}
	for i := range record.Fragments {
		if f := &record.Fragments[i]; f.Timestamp.IsZero() {
			pass.summary.OldestNonDurable = max(pass.summary.OldestNonDurable, f.GetAge(now))
		}
	}
	// During an overwrite the superseded fragment is expired too, but the writer's confirm retires it.
	for _, f := range record.FindExpiredFragments(now, r.timing) {
		needs.hasExpiredFragments = needs.hasExpiredFragments || needs.isAged || f.Timestamp.IsZero()
	}
	if !record.LacksFragment(p.Slot) {
		return needs
	}
	version := record.State.ID.Version.ID
	since, isKnown := s.recent[version]
	if !isKnown {
		since = now.Uptime
	}
	needs.needsRebuild = needs.isAged || record.Sequence <= s.adoptedSequence ||
		now.Uptime-since > r.timing.GetDeadlineWait()
	if !needs.needsRebuild {
		pass.deferredRebuilds = true
		if pass.recent == nil {
			pass.recent = make(map[protocol.VersionID]time.Duration)
		}
		if len(pass.recent) < maxRecentKeys {
			pass.recent[version] = since
		}
	}
	return needs
}

// isDue decides whether this server examines the key in this pass. Up to 14 servers list the same
// key, so for work that any of them can do each waits by its rank, and normally only one is left.
func (r *Recovery) isDue(p *protocol.Partition, record *protocol.Record, needs recordNeeds) bool {
	s, pass := &r.repair, &r.repair.pass
	isNew := pass.isRetry || record.Sequence > s.examinedAged
	if isNew && (needs.needsRebuild || (needs.hasExpiredFragments || needs.hasOverdueMarker) && s.peers.voters == protocol.AllSlots) {
		s.isSupplied, pass.hasRebuilds = s.isSupplied && !needs.needsRebuild, pass.hasRebuilds || needs.needsRebuild
		return true
	}
	if record.Sequence > pass.sharedSequence || record.State.Marker == nil && record.Confirmed.Version.IsZero() {
		return false
	}
	isUnseen := record.Sequence > s.examinedShared
	switch {
	case record.Confirmed != record.State.ID:
		return isUnseen || pass.isRetry
	case pass.isDeferring:
		return false
	case s.peers.ready == protocol.AllSlots:
		return isUnseen || pass.isRetry
	}
	return isUnseen && r.examinesWhileDegraded(p)
}

// examinesWhileDegraded reports whether this server examines the confirmed keys that cannot become complete yet.
func (r *Recovery) examinesWhileDegraded(p *protocol.Partition) bool {
	peers := &r.repair.peers
	// When probes time out, as under overload, every server finds itself first among the few that replied.
	return peers.needsHandoffs || r.getRank(p) < degradedRanks && peers.reachable.Count() >= protocol.VoteQuorum
}
