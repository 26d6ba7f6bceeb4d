package sim

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/stamp"
)

// CheckStamps is the property that a key of a replica has only states of its source, and never returns to an older one.
const CheckStamps Check = "stamps"

// sourceState is a state of a key in the source cluster, which is not simulated. Both numbers count changes.
type sourceState struct{ content, tags int }

func (s sourceState) compare(other sourceState) int {
	return cmp.Or(cmp.Compare(s.content, other.content), cmp.Compare(s.tags, other.tags))
}

// isDeletion is true for every fourth content.
func (s sourceState) isDeletion() bool { return s.content%4 == 0 }

func (s sourceState) buildWrite() *stamp.Write {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(uint64(s.content))}}
	id.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(uint64(s.tags), 0)
	return &stamp.Write{Stamp: stamp.New(stamp.Origin{1}, id, s.isDeletion()), IsDeletion: s.isDeletion()}
}

// replicatedKey is what the replicators of a key have read and achieved.
type replicatedKey struct {
	history, merged []sourceState
	// reached is the newest state that a request has acknowledged or returned.
	reached sourceState
}

// drawStampedRequest returns a read, or a write of any recent state of the source, as a delayed or repeated request would be.
func (c *cluster) drawStampedRequest() *clientRequest {
	k := drawOne(c.random, c.keys...)
	if c.drawChance(0.4) {
		return c.newRequest(drawOne(c.random, requestGet, requestHead), k)
	}
	history, next := k.replica.history, sourceState{content: 1}
	if len(history) > 0 {
		next = history[len(history)-1]
		next.tags++
	}
	if next.isDeletion() || c.drawChance(0.3) {
		next = sourceState{content: next.content + 1}
	}
	history = append(history, next)
	k.replica.history = history
	state := history[max(len(history)-1-c.random.IntN(3)*c.random.IntN(4), 0)]
	// The value of a merge is its request's ID, so a second one of the same state would have other tags under the same timestamp.
	if state.tags > 0 && !slices.Contains(k.replica.merged, state) && c.drawChance(0.6) {
		k.replica.merged = append(k.replica.merged, state)
		return c.newTagMerge(k, state)
	}
	r := c.newStampedWrite(k, state)
	if c.drawChance(c.config.interruptionRate) {
		r.interruption = c.drawInterruption()
	}
	return r
}

func (c *cluster) newStampedWrite(k *key, state sourceState) *clientRequest {
	r := c.newRequest(requestPut, k)
	r.source, r.condition = state, &condition{interruptedStep: conditionalStep(c.random.IntN(int(stepCount)))}
	return r
}

func (c *cluster) newTagMerge(k *key, state sourceState) *clientRequest {
	r := c.newRequest(requestUpdateTags, k)
	r.source, r.procedure = state, (*executor).runTagMerge
	r.copiedRegisters[protocol.RegisterTags] = true
	return r
}

func (r *clientRequest) isStamped() bool { return r.source != sourceState{} }

// buildAttributes returns those of the marker of a PUT.
func (r *clientRequest) buildAttributes() string {
	if !r.isStamped() {
		return ""
	}
	return r.source.buildWrite().BuildEnvelope().Wrap("")
}

// evaluateStamp makes the condition of r expect current if the stamps permit the write, and no version otherwise.
func (r *clientRequest) evaluateStamp(current *protocol.State) {
	r.condition.data = r.observedData
	if r.source.buildWrite().CheckReplacement(current.GetEnvelope(), current.ID.Metadata[protocol.RegisterTags]) != nil {
		r.condition.data = r.id
		r.cluster.counters.add("stamps: refused a write")
		if present := r.cluster.getRequest(current.ID.Version.ID).source; present.content < r.source.content {
			r.cluster.fail(CheckStamps, "%v of %+v is refused by %+v", r, r.source, present)
		}
	}
}

// runTagMerge counts as unacknowledged in the history, because a merge succeeds without effect if the key has newer tags.
func (e *executor) runTagMerge() {
	r, write := e.request, e.request.source.buildWrite()
	merge := change.TagMerge{
		Key: r.key.name, Tags: strconv.Itoa(r.id), Timestamp: write.Tags,
		Check: func(current *protocol.State) error { return write.CheckTagMerge(current.GetEnvelope()) },
	}
	r.recordCall()
	err := merge.Commit(e)
	if err == nil {
		r.cluster.counters.add("stamps: merged tags")
		r.key.replica.raiseReached(r.source)
	}
	e.endProcedure(cmp.Or(err, errors.New("the effect of a merge is unknown")))
}

func (k *replicatedKey) raiseReached(state sourceState) {
	if state.compare(k.reached) > 0 {
		k.reached = state
	}
}

// checkStamps follows the outcome of a request in a replica.
func (r *clientRequest) checkStamps() {
	c := r.cluster
	var observed sourceState
	switch {
	case !r.kind.isRead() && !r.isStamped():
		c.config.isReplica = false // The final checks overwrite the keys, as the clients do after a failover.
		return
	case r.kind == requestPut && r.outcome == outcomeSuccess:
		observed = r.source
	case r.kind.isRead() && r.outcome == outcomeSuccess:
		observed = c.requests[r.observedValues[protocol.RegisterTags]-1].source
		if content := c.requests[r.observedData-1].source; content.content != observed.content {
			c.fail(CheckStamps, "%v has the content of %+v with the tags of %+v", r, content, observed)
		}
	case !r.kind.isRead() || r.outcome != outcomeNotFound:
		return
	}
	if observed.compare(r.reachedAtStart) < 0 {
		c.fail(CheckStamps, "%v ends with %+v, although the key had reached %+v", r, observed, r.reachedAtStart)
	}
	r.key.replica.raiseReached(observed)
}
