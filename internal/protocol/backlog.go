package protocol

import "time"

// These constants decide when repair looks at a key. None of them affects safety.
const (
	repairPageSize = 256
	// maxStaggerRank bounds the recovery intervals by which a server lets the others go first.
	maxStaggerRank = 5
	// degradedRanks servers examine a confirmed key that cannot become complete yet.
	degradedRanks = 2
	// longOutageDeadlines is how long slots are unreachable before handoff fragments replace theirs.
	longOutageDeadlines = 12
	// maxRetryDeadlines bounds the delay between two examinations of a key that stays unsettled.
	maxRetryDeadlines = 12
	// listingCost is how long each listed key delays the next pass, so that a backlog that only
	// waits for a server costs a bounded share of a core.
	listingCost = 2 * time.Millisecond
	// maxYoungKeys bounds repairState.young.
	maxYoungKeys = 4096
)

// peerView is the outcome of probing all slots.
type peerView struct {
	// ready holds the voters that have no fragments to fetch.
	reachable, voters, ready SlotSet
	needsHandoffs            bool
}

// repairPass is one walk over the backlog, in pages.
type repairPass struct {
	isActive, hasProbed bool
	afterKey            string
	listedCount         int
	// isRetry includes the keys that an earlier pass has examined.
	isRetry bool
	// agedSequence and sharedSequence are the newest changes that are due for work that only this
	// server can do, and for work that any server can.
	agedSequence, sharedSequence uint64

	deferredRebuilds, failedRebuilds bool
	young                            map[VersionID]time.Duration
	summary                          BacklogSummary
}

// repairState is what a voter remembers between passes.
type repairState struct {
	pass repairPass
	// adoptedSequence is the end of catch-up. What it adopted is rebuilt without aging.
	adoptedSequence uint64
	// examinedAged and examinedShared are the sequences of the latest pass under the same peers.
	examinedAged, examinedShared uint64
	nextPass, nextProbe          time.Duration
	nextRetry, retryDelay        time.Duration
	// isWaiting says that the latest pass had a reason to look at the peers.
	isWaiting bool

	peers peerView
	// outageStart is since when too many slots are unreachable for two more losses, or 0.
	outageStart time.Duration
	// young holds since when the server lacks its fragment of versions whose records keep changing,
	// as under tag updates.
	young map[VersionID]time.Duration

	// isSupplied says that the server has no rebuild ahead of it. hasFragments says that a pass has
	// rebuilt all that catch-up adopted.
	isSupplied, hasFragments bool
	summary                  BacklogSummary
}

// continueRepair handles one page of the backlog.
func (r *Recovery) continueRepair(p *Partition) error {
	pass := &r.repair.pass
	if !pass.isActive {
		if isDue, err := r.beginPass(p); !isDue {
			return err
		}
	}
	records, more, err := r.host.ListBacklog(pass.afterKey, repairPageSize)
	if err != nil {
		return err
	}
	if len(records) > 0 {
		// A page that fails is left to the next retry pass, so that it cannot block the others.
		pass.afterKey, pass.listedCount = records[len(records)-1].Key, pass.listedCount+len(records)
		err = r.repairPage(p, records)
		pass.failedRebuilds = pass.failedRebuilds || err != nil
	}
	if !more {
		r.endPass()
	}
	return err
}

// beginPass starts a pass if one is due, or if the peers have changed.
func (r *Recovery) beginPass(p *Partition) (isDue bool, err error) {
	s := &r.repair
	s.pass = repairPass{}
	if now := r.host.Now().Uptime; now < s.nextPass && s.isWaiting && now >= s.nextProbe {
		if err := r.probePeers(p); err != nil {
			return false, err
		}
	}
	now := r.host.Now().Uptime
	if now < s.nextPass {
		r.progress.Wait = min(s.nextPass-now, r.timing.GetRecoveryInterval())
		return false, nil
	}
	s.pass.isActive, s.pass.isRetry = true, s.pass.isRetry || now >= s.nextRetry
	s.pass.agedSequence = r.host.FindSequence(r.timing.GetDeadlineWait())
	return true, nil
}

func (r *Recovery) endPass() {
	s, pass := &r.repair, &r.repair.pass
	now, interval := r.host.Now().Uptime, r.timing.GetRecoveryInterval()
	if pass.isRetry {
		s.retryDelay = min(max(2*s.retryDelay, 2*interval), maxRetryDeadlines*r.timing.Deadline)
		s.nextRetry = now + s.retryDelay
		s.hasFragments = s.hasFragments || !pass.failedRebuilds
	} else {
		for count, objects := range s.summary.ByFragments {
			pass.summary.ByFragments[count] += objects
		}
	}
	if pass.failedRebuilds {
		s.nextRetry = min(s.nextRetry, now+2*r.timing.Deadline)
	}
	if s.isWaiting = pass.hasProbed; !s.isWaiting {
		// Nothing is overdue, so whatever becomes so next starts with a short retry delay.
		s.retryDelay, s.nextRetry, s.outageStart, pass.summary.ByFragments = 0, 0, 0, [SlotCount + 1]int{}
	}
	s.examinedAged, s.examinedShared = pass.agedSequence, max(s.examinedShared, pass.sharedSequence)
	s.young, s.summary, s.isSupplied = pass.young, pass.summary, !pass.deferredRebuilds
	s.nextPass = now + interval
	if s.isWaiting && s.peers.ready != AllSlots {
		s.nextPass += min(time.Duration(pass.listedCount)*listingCost, maxRetryDeadlines*r.timing.Deadline)
	}
	pass.isActive = false
	r.progress.Wait, r.progress.Idle = interval, pass.listedCount == 0
}

// probePeers refreshes the view of the peers. Any change makes every key worth another look.
func (r *Recovery) probePeers(p *Partition) error {
	s := &r.repair
	replies, err := r.probeSlots(p, AllSlots&^(1<<p.Slot))
	if err != nil {
		return err
	}
	peers := peerView{reachable: 1 << p.Slot, voters: 1 << p.Slot, ready: 1 << p.Slot}
	for slot := range replies.getReplied().All() {
		peers.reachable.Add(slot)
		if replies[slot].Standing == StandingVoter {
			peers.voters.Add(slot)
			if !replies[slot].Rebuilding {
				peers.ready.Add(slot)
			}
		}
	}
	now := r.host.Now().Uptime
	if peers.reachable.Count() >= DataFragmentCount+2 {
		s.outageStart = 0
	} else if s.outageStart == 0 {
		s.outageStart = now
	}
	peers.needsHandoffs = s.outageStart != 0 && now-s.outageStart >= longOutageDeadlines*r.timing.Deadline
	if peers.ready != s.peers.ready || peers.needsHandoffs != s.peers.needsHandoffs {
		s.examinedShared, s.retryDelay, s.nextPass, s.pass.isRetry = 0, 0, 0, true
	}
	s.peers, s.pass.hasProbed, s.nextProbe = peers, true, now+2*r.timing.GetRecoveryInterval()
	s.pass.sharedSequence = r.host.FindSequence(r.timing.GetDeadlineWait() +
		time.Duration(min(r.getRank(p), maxStaggerRank))*r.timing.GetRecoveryInterval())
	return nil
}

// getFirstSlot returns the slot that goes first in this partition.
func (r *Recovery) getFirstSlot() Slot { return Slot(r.partition % SlotCount) }

// getRank returns the number of ready servers that go before this one.
func (r *Recovery) getRank(p *Partition) (rank int) {
	for slot := r.getFirstSlot(); slot != p.Slot; slot = (slot + 1) % SlotCount {
		if r.repair.peers.ready.Contains(slot) {
			rank++
		}
	}
	return rank
}

// recordNeeds is what a record says about itself, before any peer is asked.
type recordNeeds struct {
	isAged, needsRebuild, hasExpiredFragments bool
}

func (r *Recovery) repairPage(p *Partition, records []Record) error {
	pass := &r.repair.pass
	now := r.host.Now()
	needs := make([]recordNeeds, len(records))
	var abstaining []string
	isOverdue := false
	for i := range records {
		needs[i] = r.assessRecord(p, &records[i], now)
		isOverdue = isOverdue || needs[i] != recordNeeds{}
		if records[i].Abstention != StandingVoter && now.Uptime >= r.abstentionEnd {
			abstaining = append(abstaining, records[i].Key)
		}
	}
	if err := r.resolveKeys(p, abstaining); err != nil || !isOverdue {
		return err
	}
	if !pass.hasProbed || now.Uptime >= r.repair.nextProbe {
		sharedSequence, hadProbed := pass.sharedSequence, pass.hasProbed
		if err := r.probePeers(p); err != nil {
			return err
		}
		if hadProbed {
			// Earlier pages were selected with the earlier sequence.
			pass.sharedSequence = min(pass.sharedSequence, sharedSequence)
		}
	}
	var due []*Record
	for i := range records {
		if r.isDue(p, &records[i], needs[i]) {
			due = append(due, &records[i])
		}
	}
	if len(due) == 0 {
		return nil
	}
	return r.repairKeys(p, due)
}

// assessRecord leaves a record alone while it is younger than a deadline: its writer may still
// settle it, and on a hot key the next overwrite makes the work pointless.
func (r *Recovery) assessRecord(p *Partition, record *Record, now Instant) recordNeeds {
	s, pass := &r.repair, &r.repair.pass
	needs := recordNeeds{isAged: record.Sequence <= pass.agedSequence}
	if record.Abstention != StandingVoter {
		pass.summary.AbstainingKeys++
	}
	for i := range record.Fragments {
		if f := &record.Fragments[i]; f.Timestamp.IsZero() {
			pass.summary.OldestNonDurable = max(pass.summary.OldestNonDurable, f.getAge(now))
		}
	}
	needs.hasExpiredFragments = len(record.findExpiredFragments(now, r.timing)) > 0
	if !record.lacksFragment(p.Slot) {
		return needs
	}
	version := record.State.ID.Version.ID
	since, isKnown := s.young[version]
	if !isKnown {
		since = now.Uptime
	}
	// A joining server cannot wait for keys to age, because it reports when it has its fragments.
	needs.needsRebuild = needs.isAged || record.Sequence <= s.adoptedSequence ||
		now.Uptime-since > r.timing.GetDeadlineWait() || !s.hasFragments && p.Assignment.Joining.Contains(p.Slot)
	if !needs.needsRebuild {
		pass.deferredRebuilds = true
		if pass.young == nil {
			pass.young = make(map[VersionID]time.Duration)
		}
		if len(pass.young) < maxYoungKeys {
			pass.young[version] = since
		}
	}
	return needs
}

// isDue decides whether this server examines the key in this pass. Up to 14 servers list the same
// key, so for work that any of them can do each waits by its rank, and normally only one is left.
func (r *Recovery) isDue(p *Partition, record *Record, needs recordNeeds) bool {
	s, pass := &r.repair, &r.repair.pass
	isNew := pass.isRetry || record.Sequence > s.examinedAged
	if isNew && (needs.needsRebuild || needs.hasExpiredFragments && s.peers.voters == AllSlots) {
		s.isSupplied = s.isSupplied && !needs.needsRebuild
		return true
	}
	if record.Sequence > pass.sharedSequence || record.State.Marker == nil && record.Confirmed.Version.IsZero() {
		return false
	}
	isUnseen := record.Sequence > s.examinedShared
	if s.peers.ready == AllSlots || record.Confirmed != record.State.ID {
		return isUnseen || pass.isRetry
	}
	return isUnseen && (s.peers.needsHandoffs || r.getRank(p) < degradedRanks)
}
