package sim

import (
	"errors"
	"slices"
	"strconv"

	"ecstore/internal/protocol"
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
	isAborted bool
	// conditionalWrites holds the conditional attempts. Each stands for another list of parts.
	conditionalWrites []*clientRequest
}

func (c *cluster) newUpload() *upload {
	return &upload{cluster: c, objectKey: c.keys[0], recordKey: c.keys[1], partKey: c.keys[2]}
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
		if write.condition = c.drawCondition(write); c.drawChance(c.config.interruptionRate) {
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

func (u *upload) newAbort() *clientRequest {
	r := u.cluster.newRequest(requestDelete, u.recordKey)
	r.procedure = func(e *executor) {
		err := protocol.DecideAbort(e, u.recordKey.name)
		if err == nil {
			u.cluster.counters.add("upload: aborted")
			u.isAborted = true
			u.checkOutcome()
			u.deleteKeys(e)
		}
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
		u.write.recordCall()
	}
	head := e.runStep(c.newRequest(requestHead, u.partKey))
	if head.outcome != outcomeSuccess {
		return errStepFailed
	}
	joiner := &partJoiner{u, e, c.requests[head.observedData-1], u.write}
	err := (&protocol.Completion{Executor: e, Joiner: joiner, Key: u.objectKey.name, RecordKey: u.recordKey.name, Version: u.write.version.ID}).Run()
	c.counters.addIf(errors.Is(err, protocol.ErrSuperseded), "upload: repeated completion met a later change")
	if err == nil && u.write.outcome == outcomePending {
		u.write.recordReturn(outcomeSuccess)
		u.checkOutcome()
	}
	return err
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
		write.err = (&protocol.Completion{
			Executor: e, Joiner: &partJoiner{u, e, c.requests[head.observedData-1], write}, Key: u.objectKey.name, RecordKey: u.recordKey.name,
			Version: version, Condition: write.buildCondition(),
		}).Run()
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

func (u *upload) deleteKeys(e *executor) {
	if e.runStep(u.cluster.newRequest(requestDelete, u.recordKey)).outcome == outcomeSuccess {
		e.runStep(u.cluster.newRequest(requestDelete, u.partKey))
	}
}

// checkOutcome requires that at most one of the abort and the completions has taken effect, or still can.
func (u *upload) checkOutcome() {
	var published []int
	if u.write != nil && (u.write.isCommitSent || u.write.outcome == outcomeSuccess) {
		published = append(published, u.write.id)
	}
	for _, write := range u.conditionalWrites {
		if write.isCommitSent && write.outcome != outcomePending && !write.hasFailedForGood() {
			published = append(published, write.id)
		}
	}
	if len(published) > 1 || len(published) > 0 && u.isAborted {
		u.cluster.fail(CheckLinearizability, "the upload has published=%v and is_aborted=%t", published, u.isAborted)
	}
}

// partJoiner implements protocol.PartJoiner for one attempt.
type partJoiner struct {
	*upload
	executor *executor
	// source is the PUT of the part that the attempt has read.
	source *clientRequest
	// write stands for the attempt in the history.
	write *clientRequest
}

func (j *partJoiner) LinkParts(options protocol.WriteOptions) error {
	return j.runWrite(options, j.source)
}

// CopyParts reads whole fragments of the part, and so can fail where a download would not.
func (j *partJoiner) CopyParts(version protocol.VersionID, completeOptions func(protocol.WriteOptions) (protocol.WriteOptions, error)) error {
	get := j.cluster.newRequest(requestGet, j.partKey)
	if get.verifiesBytes = true; j.executor.runStep(get).outcome != outcomeSuccess {
		return errStepFailed
	}
	options, err := completeOptions(protocol.WriteOptions{Version: version})
	if err != nil {
		return err
	}
	j.cluster.counters.add("upload: copied the part")
	return j.runWrite(options, nil)
}

// runWrite links the fragments of the PUT linked, or sends bytes if that is nil.
func (j *partJoiner) runWrite(options protocol.WriteOptions, linked *clientRequest) error {
	attempt, write, value := j.executor.request, j.write, strconv.Itoa(j.write.id)
	// Fragments of earlier attempts may be collected, and links have the damage of their part.
	write.firstPayload = uint32(len(j.cluster.payloads))
	for stripe, count := range write.toleratedLosses {
		if write.toleratedLosses[stripe] = min(count, landingTolerance); linked != nil {
			write.toleratedLosses[stripe] = min(count, landingTolerance, linked.toleratedLosses[stripe])
		}
	}
	j.executor.observeDriver = func(d *driver) {
		if d.linked = linked; write.condition != nil {
			write.version, write.isCommitSent = protocol.Version{ID: options.Version}, false
			write.attachDriver(d)
			return
		}
		attempt.attachDriver(d)
		d.onSend = func(m *message) bool {
			if request := &m.call.request; request.Kind == protocol.RequestCommit {
				write.isCommitSent, write.version = true, request.State.ID.Version
				j.checkOutcome()
			}
			return attempt.observeSend(m)
		}
	}
	err := j.executor.Execute(j.objectKey.name, func(route protocol.Route) protocol.Operation {
		options.Marker, options.Values = &protocol.Marker{Size: int64(write.id)}, [protocol.RegisterCount]string{value, value}
		options.Origin, options.DateHeaders = attempt.getOrigin(), func(headers string, _ protocol.Modification) string { return headers }
		return protocol.NewWrite(route, options)
	})
	if write.condition != nil && err != nil && !errors.Is(err, protocol.ErrUndecided) {
		write.isCommitSent = false // Its claim may be released even if the proxy crashes before the client learns that.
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
			s.appendToLog(logEntry{apply: func() { s.chargeLinkedDamage(c.getRequest(landed.Version), part, f.Location.Offset) }})
		}
		return true
	}
	return false
}

// chargeLinkedDamage makes the damage that the payload of part at offset has had since write began a loss
// of write too, because a link shares the bytes of its part.
func (s *server) chargeLinkedDamage(write, part *clientRequest, offset uint32) {
	c, recent := s.cluster, loss{put: write}
	for stripe := range stripeCount {
		if corruptedAt, isCorrupted := c.corruptedAt[chunkID{offset, stripe}]; isCorrupted && corruptedAt >= write.started {
			recent.stripes |= 1 << stripe
		}
	}
	if part.mayBeLost || !part.mayBecomeCurrent() {
		write.mayBeLost, write.key.mayBeUnreadable = true, true
	}
	if s.records[write.key.index].GetHeld(write.version.ID) == 0 {
		c.destroyData([]loss{recent}, func() {})
	}
	if !c.isScrubDisabled {
		s.startScrub()
	}
}
