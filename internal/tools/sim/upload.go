package sim

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
)

var errStepFailed = errors.New("the record or the part is unavailable")

// upload is the one multipart upload of a run. It has one part. The first key is its object, and the
// other two hold its record and its part.
type upload struct {
	cluster                       *cluster
	objectKey, recordKey, partKey *key
	// record and part are the latest PUTs of those keys.
	record, part *clientRequest
	// write stands for all attempts to complete the upload, as one PUT from the first to the first success.
	write     *clientRequest
	version   protocol.VersionID
	isAborted bool
	// landedVersions holds the IDs under which those attempts have landed fragments.
	landedVersions []protocol.VersionID
	// modification is the date of the latest version that an attempt has built.
	modification protocol.Modification
	// isHiddenFromWatermarks lets the watermarks pass a claim, as they do in the release of cluster version 2. Only scripts set it.
	isHiddenFromWatermarks bool
	// writeDelay stalls the next attempt between its claim and its Write.
	writeDelay time.Duration
	// copyInterruptionCount is the number of further copies that fail with change.ErrCopyInterrupted.
	copyInterruptionCount int
	// unresolvedCount counts the completions that may be listed in a claim for longer than a resolution waits.
	unresolvedCount int
	// publications holds the versions whose marker or proposal an attempt has sent, in that order.
	publications []*publication
	// commitSenders holds, by version, the unconditional attempts that have sent its marker.
	commitSenders map[protocol.Version][]*clientRequest
	// committed is the publication that a coordinator has taken as committed.
	committed protocol.Version
	// conditionalWrites holds the conditional attempts. Each stands for another list of parts.
	conditionalWrites []*clientRequest
	// currentAttempts holds the attempts that have succeeded while their version was current, until that is replaced.
	currentAttempts []*clientRequest
}

func (c *cluster) newUpload() *upload {
	return &upload{cluster: c, objectKey: c.keys[0], recordKey: c.keys[1], partKey: c.keys[2], commitSenders: map[protocol.Version][]*clientRequest{}}
}

// drawRequest returns the next call of the upload, or nil if it has none. Clients repeat the calls that end it.
func (u *upload) drawRequest() *clientRequest {
	c := u.cluster
	switch {
	case u.record == nil:
		u.record = c.newRequest(requestPut, u.recordKey)
		return u.record
	case u.record.outcome != outcomeSuccess || u.part != nil && u.part.outcome == outcomePending:
		return nil
	case u.part == nil || u.part.outcome != outcomeSuccess:
		u.part = c.newRequest(requestPut, u.partKey)
		u.part.isPart = true
		return u.part
	case c.drawChance(0.15):
		return u.newAbort()
	case c.drawChance(c.clients.conditionalRate):
		write := c.newRequest(requestPut, u.objectKey)
		write.condition = c.drawCondition(write)
		if c.drawChance(c.config.interruptionRate) {
			write.interruption = c.drawInterruption()
		}
		return u.newConditionalCompletion(write, c.drawVersionID(write.id))
	}
	completion := u.newCompletion(c.drawChance(0.3))
	if c.drawChance(c.config.interruptionRate) {
		completion.interruption = c.drawInterruption()
	}
	return completion
}

func (u *upload) newRecord(e *executor) change.UploadRecord {
	return change.UploadRecord{Executor: e, Key: u.objectKey.name, RecordKey: u.recordKey.name}
}

func (u *upload) newAbort() *clientRequest {
	r := u.cluster.newRequest(requestDelete, u.recordKey)
	r.procedure = func(e *executor) { e.endProcedure(u.abortUpload(e)) }
	return r
}

func (u *upload) abortUpload(e *executor) error {
	err := new(u.newRecord(e)).DecideAbort()
	u.checkEnded(err)
	if err == nil {
		u.cluster.counters.add("upload: aborted")
		u.isAborted = true
		u.checkOutcome()
		u.deleteKeys(e)
	}
	return err
}

// limitsWatermarks reports whether a holder has a claim that the watermarks must not pass.
func (u *upload) limitsWatermarks() bool {
	for slot := range protocol.AllSlots.All() {
		if !change.FindClaimedTimestamp(&u.cluster.getHolder(slot).records[u.recordKey.index].State).IsZero() {
			return true
		}
	}
	return false
}

// newResolution returns the call of the proxies' collector.
func (u *upload) newResolution() *clientRequest {
	c, r := u.cluster, u.cluster.newRequest(requestDelete, u.recordKey)
	r.procedure = func(e *executor) {
		record := u.newRecord(e)
		err := record.ResolveInterruptedClaim()
		c.log("%v resolved the claim: error=%v", r, err)
		c.counters.addIf(err == nil, "end: the collector resolved a claim")
		e.endProcedure(err)
	}
	return r
}

// newCompletion returns one attempt. Without deletesKeys it ends as if its proxy had died after publishing.
func (u *upload) newCompletion(deletesKeys bool) *clientRequest {
	r := u.cluster.newRequest(requestPut, u.objectKey)
	r.procedure = func(e *executor) {
		err := u.publishObject(e)
		if deletesKeys && (err == nil || errors.Is(err, protocol.ErrSuperseded)) {
			u.deleteKeys(e)
		}
		e.endProcedure(err)
	}
	return r
}

func (u *upload) publishObject(e *executor) error {
	c := u.cluster
	if u.write == nil {
		u.write = c.newRequest(requestPut, u.objectKey)
		u.write.proxy, u.write.version.ID = e.request.proxy, c.drawVersionID(u.write.id)
		u.version = u.write.version.ID
		u.write.recordCall()
	}
	head := e.runStep(c.newRequest(requestHead, u.partKey))
	if head.outcome != outcomeSuccess {
		return errStepFailed
	}
	joiner := &partJoiner{u, e, c.requests[head.observedData-1], u.write}
	err := u.runCompletion(&change.Completion{UploadRecord: u.newRecord(e), Joiner: joiner, Version: u.version, GetDate: getDate})
	c.counters.addIf(errors.Is(err, protocol.ErrSuperseded), "upload: repeated completion met a later change")
	if err == nil && u.isCurrent() {
		u.currentAttempts = append(u.currentAttempts, e.request)
	}
	if err == nil && u.write.outcome == outcomePending {
		u.write.recordReturn(outcomeSuccess)
		u.checkOutcome()
	}
	return err
}

// isCurrent reports whether the committed publication is the current version. The read of an attempt may have committed
// a newer one by a write-back, which no client has seen yet.
func (u *upload) isCurrent() bool {
	newerCount := 0
	for _, s := range u.cluster.servers {
		if s.records[u.objectKey.index].findLatest(func(r *record) bool { return r.State.ID.Version.Compare(u.committed) > 0 }) != nil {
			newerCount++
		}
	}
	return u.objectKey.committed == u.committed && newerCount < commitQuorum
}

func getDate(state *protocol.State) time.Time {
	return time.Unix(0, int64(state.ID.GetLatestTime().Nanos()))
}

// newConditionalCompletion returns an attempt that appears in the history as write.
func (u *upload) newConditionalCompletion(write *clientRequest, version protocol.VersionID) *clientRequest {
	c, r := u.cluster, u.cluster.newRequest(requestPut, u.objectKey)
	r.procedure = func(e *executor) {
		head := e.runStep(c.newRequest(requestHead, u.partKey))
		if head.outcome != outcomeSuccess {
			e.endProcedure(errStepFailed)
			return
		}
		p := r.proxy
		write.proxy, p.pending, u.conditionalWrites = p, append(p.pending, write), append(u.conditionalWrites, write)
		write.recordCall()
		write.err = u.runCompletion(&change.Completion{
			UploadRecord: u.newRecord(e), Joiner: &partJoiner{u, e, c.requests[head.observedData-1], write}, Version: version, Condition: write.buildCondition(),
		})
		p.pending = slices.DeleteFunc(p.pending, func(other *clientRequest) bool { return other == write })
		switch isMismatch := errors.Is(write.err, protocol.ErrPreconditionFailed); {
		case write.err == nil:
			c.counters.add("upload: completed conditionally")
			write.recordReturn(outcomeSuccess)
		case isMismatch && write.observedData != 0:
			write.recordReturn(outcomeMismatch)
		case isMismatch:
			write.recordReturn(outcomeNotFound)
		default:
			write.recordReturn(outcomeRefused)
		}
		u.checkOutcome()
		e.endProcedure(write.err)
	}
	return r
}

func (u *upload) runCompletion(completion *change.Completion) error {
	started := u.cluster.now
	u.unresolvedCount++
	err := completion.Run()
	isEnded := errors.Is(err, protocol.ErrSuperseded) || errors.Is(err, protocol.ErrOtherCompletion)
	isReleased := err != nil && !errors.Is(err, protocol.ErrClaimed) && !errors.Is(err, protocol.ErrUndecided)
	if isEnded || isReleased && u.cluster.now-started < timing.Deadline*3/2 {
		u.unresolvedCount--
	}
	u.checkEnded(err)
	return err
}

// checkEnded requires that the upload stays open after attempts that had no effect, and that have been told so.
func (u *upload) checkEnded(err error) {
	isEnded := errors.Is(err, protocol.ErrSuperseded) || errors.Is(err, protocol.ErrOtherCompletion)
	if isEnded && u.unresolvedCount == 0 && len(u.publications) == 0 {
		u.cluster.fail(CheckDurability, "the upload ends with error=%q, although no attempt can have published it", err)
	}
}

func (u *upload) deleteKeys(e *executor) {
	if e.runStep(u.cluster.newRequest(requestDelete, u.recordKey)).outcome == outcomeSuccess {
		e.runStep(u.cluster.newRequest(requestDelete, u.partKey))
	}
}

// publication is a version that may take effect.
type publication struct {
	version protocol.Version
	// isRevoked says that another publication or an abort has followed it, so that it must never be committed.
	isRevoked bool
}

// recordLanding makes the losses of version, which an unconditional attempt is about to land, count for u.write.
func (u *upload) recordLanding(version protocol.VersionID) {
	if !slices.Contains(u.landedVersions, version) {
		u.landedVersions = append(u.landedVersions, version)
	}
	if len(u.landedVersions) == 1 {
		u.write.version.ID = version
	} else {
		u.write.rivalVersions = u.landedVersions
	}
}

func (u *upload) recordPublication(write *clientRequest, version protocol.Version) {
	index := slices.IndexFunc(u.publications, func(p *publication) bool { return p.version == version })
	if index < 0 {
		index, u.publications = len(u.publications), append(u.publications, &publication{version: version})
	}
	if u.publications[index].isRevoked {
		u.cluster.fail(CheckLinearizability, "the revoked version of %v is sent again", write)
	}
	u.checkOutcome()
}

// dropPublication follows a conditional Write that has failed for good.
func (u *upload) dropPublication(id protocol.VersionID) {
	u.publications = slices.DeleteFunc(u.publications, func(p *publication) bool { return p.version.ID == id })
}

// checkOutcome requires that at most one of the abort and the completions has taken effect, or still can.
func (u *upload) checkOutcome() {
	var acknowledged []int
	for _, write := range append([]*clientRequest{u.write}, u.conditionalWrites...) {
		if write != nil && write.outcome == outcomeSuccess && !slices.Contains(acknowledged, getRequestID(write.version.ID)) {
			acknowledged = append(acknowledged, getRequestID(write.version.ID))
		}
	}
	if len(acknowledged) > 1 || len(acknowledged) > 0 && u.isAborted {
		u.cluster.fail(CheckLinearizability, "the upload has acknowledged=%v and is_aborted=%t", acknowledged, u.isAborted)
	}
	for index, p := range u.publications {
		isFollowed := u.isAborted || len(acknowledged) > 0 && acknowledged[0] != getRequestID(p.version.ID) ||
			slices.ContainsFunc(u.publications[index+1:], func(later *publication) bool { return !later.isRivalOf(p) })
		if isFollowed && !p.isRevoked {
			p.isRevoked = true
			u.cluster.counters.add("upload: revoked the publication of a failed attempt")
			u.checkRevoked(p.version)
		}
	}
}

// isRivalOf reports whether both are conditional successors of one base, of which consensus chooses at most one.
func (p *publication) isRivalOf(other *publication) bool {
	return p.version.Rank != 0 && p.version.Rank == other.version.Rank && p.version.Timestamp == other.version.Timestamp &&
		getRequestID(p.version.ID) == getRequestID(other.version.ID)
}

// checkCommitted requires that the committed version, if it is a publication, is the only committed one. u may be nil.
func (u *upload) checkCommitted(version protocol.Version) {
	if u == nil {
		return
	} else if !slices.ContainsFunc(u.publications, func(p *publication) bool { return p.version == version }) {
		u.checkReplacement(version)
		return
	}
	if !u.committed.IsZero() && u.committed != version {
		u.cluster.fail(CheckLinearizability, "the upload is committed twice, as v%d and v%d", getRequestID(u.committed.ID), getRequestID(version.ID))
	}
	u.committed = version
	u.checkRevoked(version)
}

// checkReplacement requires that the committed version, if it replaces the object, had not failed before a successful attempt began.
func (u *upload) checkReplacement(version protocol.Version) {
	if len(u.currentAttempts) == 0 || version.Compare(u.committed) <= 0 {
		return
	}
	c := u.cluster
	change := c.getRequest(version.ID)
	if change.key != u.objectKey {
		return
	}
	for _, attempt := range u.currentAttempts {
		if version.Rank == 0 && change.hasEndedBefore(attempt) {
			c.fail(CheckLinearizability, "%v replaces the object of the acknowledged %v, which began after its end", change, attempt)
		}
	}
	u.currentAttempts = nil
}

// checkRevoked requires that version, unless it is still permitted, has not been committed.
func (u *upload) checkRevoked(version protocol.Version) {
	if !slices.ContainsFunc(u.publications, func(p *publication) bool { return p.isRevoked && p.version == version }) {
		return
	}
	holderCount := 0
	for _, s := range u.cluster.servers {
		if s.records[u.objectKey.index].findLatest(func(r *record) bool { return r.State.ID.Version == version }) != nil {
			holderCount++
		}
	}
	if holderCount >= commitQuorum || u.objectKey.committed == version {
		u.cluster.fail(CheckLinearizability, "v%d is published although another outcome has followed it: is_aborted=%t", getRequestID(version.ID), u.isAborted)
	}
}

// partJoiner implements change.PartJoiner for one attempt.
type partJoiner struct {
	*upload
	executor *executor
	// source is the PUT of the part that the attempt has read.
	source *clientRequest
	// write stands for the attempt in the history.
	write *clientRequest
}

func (j *partJoiner) LinkParts(options change.WriteOptions) error {
	// The seeds without parts among their PUTs keep the copy, to which a completion falls back.
	if j.cluster.config.partRate > 0 {
		if placements := j.findHandoffLinks(); placements != nil {
			j.cluster.counters.add("upload: linked handoffs")
			options.Placements, options.NeedsAllSlots = placements, false
		}
	}
	return j.runWrite(options, j.source)
}

// findHandoffLinks returns nil unless a slot lacks its fragment of the part or is down, and five running ones have each such fragment.
func (j *partJoiner) findHandoffLinks() *quorum.Placements {
	var placements quorum.Placements
	for slot := range protocol.AllSlots.All() {
		if holder := j.cluster.getHolder(slot); holder.isUp {
			placements[slot] = holder.records[j.partKey.index].GetHeld(j.source.version.ID)
		}
	}
	handedOff := protocol.AllSlots &^ placements.FindHomes()
	for slot := range protocol.AllSlots.All() {
		placements[slot] &= handedOff | 1<<slot
	}
	for index := range handedOff.All() {
		if placements.FindHolders(1<<index).Count() <= protocol.ParityFragmentCount {
			return nil
		}
	}
	if handedOff == 0 {
		return nil
	}
	return &placements
}

// CopyParts reads whole fragments of the part, and so can fail where a download would not.
func (j *partJoiner) CopyParts(version protocol.VersionID, completeOptions func(change.WriteOptions) (change.WriteOptions, error)) error {
	if j.copyInterruptionCount > 0 {
		j.copyInterruptionCount--
		return change.ErrCopyInterrupted
	}
	get := j.cluster.newRequest(requestGet, j.partKey)
	get.verifiesBytes = true
	if j.executor.runStep(get).outcome != outcomeSuccess {
		return errStepFailed
	}
	options, err := completeOptions(change.WriteOptions{Version: version})
	if err != nil {
		return err
	}
	j.cluster.counters.add("upload: copied the part")
	return j.runWrite(options, nil)
}

// runWrite links the fragments of the PUT linked, or sends bytes if that is nil.
func (j *partJoiner) runWrite(options change.WriteOptions, linked *clientRequest) error {
	attempt, write, value := j.executor.request, j.write, strconv.Itoa(j.write.id)
	if delay := j.writeDelay; delay != 0 && !options.LandOnly {
		j.writeDelay = 0
		j.executor.Sleep(delay)
	}
	// Fragments of earlier attempts may be collected, and links have the damage of their part.
	for stripe, count := range write.toleratedLosses {
		write.toleratedLosses[stripe] = min(count, landingTolerance)
		if linked != nil {
			write.toleratedLosses[stripe] = min(count, landingTolerance, linked.toleratedLosses[stripe])
		}
	}
	if write.condition == nil {
		j.recordLanding(options.Version)
	}
	isConditional := options.Condition != nil
	j.executor.observeDriver = func(d *driver) {
		d.linked = linked
		if isConditional {
			write.version, write.isCommitSent = protocol.Version{ID: options.Version}, false
			write.attachDriver(d)
			d.onSend = func(m *message) bool {
				if c := m.call.request.Consensus; c != nil && c.Proposal != nil && c.Proposal.State.ID.Version.ID == options.Version {
					j.recordPublication(write, c.Proposal.State.ID.Version)
				}
				return write.observeSend(m)
			}
			return
		}
		attempt.attachDriver(d)
		d.onSend = func(m *message) bool {
			if request := &m.call.request; request.Kind == protocol.RequestCommit {
				write.isCommitSent, write.version = true, request.State.ID.Version
				j.recordPublication(write, write.version)
				if senders := j.commitSenders[write.version]; !slices.Contains(senders, attempt) {
					j.commitSenders[write.version] = append(senders, attempt)
				}
				if restoresFragments := options.Position.WallNanos == 0; !restoresFragments {
					attempt.checkAge(&request.State.ID)
				}
			}
			return attempt.observeSend(m)
		}
	}
	err := j.executor.Execute(j.objectKey.name, func(route quorum.Route) quorum.Operation {
		options.Marker, options.Values = &protocol.Marker{Size: int64(write.id)}, [protocol.RegisterCount]string{value, value}
		options.Origin, options.DateHeaders = attempt.getOrigin(), func(headers string, modification protocol.Modification) string {
			j.modification = modification
			return headers
		}
		return change.NewWrite(route, options)
	})
	if isConditional && err != nil && !errors.Is(err, protocol.ErrUndecided) {
		write.isCommitSent = false // Its claim may be released even if the proxy crashes before the client learns that.
		j.dropPublication(options.Version)
	}
	return err
}

// linkFragment gives the land of call the damage of the server's fragment of the part, and reports whether it has one.
func (s *server) linkFragment(call *call) bool {
	c, part, landed := s.cluster, call.driver.linked, &call.request.Fragment
	for _, f := range s.records[part.key.index].Fragments {
		if f.Version != part.version.ID || f.Index != landed.Index || f.IsDamaged {
			continue
		}
		landed.Sources = []protocol.Source{{Key: part.key.name, Version: part.version.ID}}
		landed.Data = addDamage(landed.Data, getDamage(c.payloads[f.Location.Offset]))
		if isCorrupt(landed.Data) {
			s.appendToLog(logEntry{apply: func() { s.chargeLinkedDamage(landed.Version, part, f.Location.Offset) }})
		}
		return true
	}
	return false
}

// chargeLinkedDamage makes the damage that the payload of part at offset has had since the write of version
// began a loss of that write too, because a link shares the bytes of its part.
func (s *server) chargeLinkedDamage(version protocol.VersionID, part *clientRequest, offset uint32) {
	write := s.cluster.getRequest(version)
	c, recent := s.cluster, loss{put: write}
	for stripe := range stripeCount {
		if corruptedAt, isCorrupted := c.corruptedAt[chunkID{offset, stripe}]; isCorrupted && corruptedAt >= write.started {
			recent.stripes |= 1 << stripe
		}
	}
	if part.mayBeLost || !part.mayBecomeCurrent() {
		write.mayBeLost, write.key.mayBeUnreadable = true, true
	}
	if s.records[write.key.index].GetHeld(version) == 0 {
		c.destroyData([]loss{recent}, func() {})
	}
	if !c.isScrubDisabled {
		s.startScrub()
	}
}
