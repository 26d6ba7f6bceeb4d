package change

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
)

// querier is the first step of a change without fragments: it asks slots for their state and their clock.
type querier struct {
	committer
	queryPending protocol.SlotSet
	// hasOutage says that the Route knew too many slots to be down for a commit. answered holds those that have replied since.
	hasOutage bool
	answered  protocol.SlotSet
}

func (q *querier) recordOutage(route *quorum.Route) {
	q.hasOutage = route.Slow.Count() > protocol.MaxUnavailableSlots && !mutation.IsDisabled("a change in a known outage waits for 10 replies")
}

// mayStartCommit withholds a commit that is known to fail. It would take the votes from the present state, and so block reads.
func (q *querier) mayStartCommit() bool {
	return !q.hasOutage || q.answered.Count() >= protocol.CommitQuorum
}

// These tags differ from the tags of a Read, whose replies may still arrive. Each renewal has the next two below tagReserve.
const tagQuery, tagReserve = quorum.TagLand - 1, quorum.TagLand - 2

func (q *querier) sendQueries(slots protocol.SlotSet) {
	q.PrepareRequest(protocol.RequestRead).NeedsWallClock = true
	for slot := range slots.All() {
		if q.SendRequest(slot, tagQuery) {
			q.queryPending.Add(slot)
		}
	}
}

// finishQuery follows ApplyReplyEpoch, and returns the slots that have changed their server.
func (q *querier) finishQuery(slot protocol.Slot, reply *protocol.Reply) (changed protocol.SlotSet) {
	q.recordClock(slot, reply)
	q.answered.Add(slot)
	changed = q.Reroute()
	q.queryPending &^= changed | 1<<slot
	q.sendQueries(changed)
	return changed
}

func (q *querier) handleQueryError(slot protocol.Slot) {
	q.queryPending.Remove(slot)
	if q.ClaimReconnect(slot) {
		q.sendQueries(1 << slot)
	}
}

// VersionPosition places a new version above every acknowledged one.
type VersionPosition struct {
	Timestamp protocol.DataTimestamp
	// WallNanos is the time at which it was chosen. Timestamp is later if an older version requires that.
	WallNanos uint64
}

// Executor runs the Operations of a procedure that takes several, each with a deadline of its own.
type Executor interface {
	// Execute starts the Operation that build returns for the Route of key, and returns its error
	// once it is done.
	Execute(key string, build func(quorum.Route) quorum.Operation) error
	// GetOrigin returns the present Origin.
	GetOrigin() Origin
	// GenerateNonce returns a random number.
	GenerateNonce() uint64
}

// QueryPosition returns the VersionPosition that a change of key would get now.
func QueryPosition(executor Executor, key string) (VersionPosition, error) {
	query := new(Delete)
	err := executor.Execute(key, func(route quorum.Route) quorum.Operation {
		query.Init(route, protocol.VersionID{}, executor.GetOrigin())
		query.isQueryOnly = true
		return query
	})
	return query.position, err
}

// ReadState returns a current, committed state of key.
func ReadState(executor Executor, key string) (*protocol.State, error) {
	read, err := readCurrent(executor, key)
	return read.Result(), err
}

func readCurrent(executor Executor, key string) (*read.Read, error) {
	operation := new(read.Read)
	err := executor.Execute(key, func(route quorum.Route) quorum.Operation {
		operation.Init(route, read.Options{PrecedesChange: true})
		return operation
	})
	return operation, err
}

// RunUpdate runs an Update with the Origin of executor, and any continuation that it needs.
func RunUpdate(executor Executor, key string, options UpdateOptions) (*Update, error) {
	update := new(Update)
	err := executor.Execute(key, func(route quorum.Route) quorum.Operation {
		options.Origin = executor.GetOrigin()
		update.Init(route, options)
		return update
	})
	if NeedsContinuation(err) {
		return ContinueUpdate(executor, key, update)
	}
	return update, err
}

// NeedsContinuation reports whether err, the result of an Update, is not yet that of its request.
func NeedsContinuation(err error) bool {
	return err == protocol.ErrGuarded || err == protocol.ErrReplaced || err == ErrFollowsUnfinished
}

// ContinueUpdate runs the further operations of an update that NeedsContinuation. It returns the last Update and the result of the request.
func ContinueUpdate(executor Executor, key string, update *Update) (*Update, error) {
	switch update.Err() {
	case protocol.ErrReplaced:
		return repeatUpdate(executor, key, update)
	case ErrFollowsUnfinished:
		return settleBeforeUpdate(executor, key, update)
	}
	return resolveGuard(executor, key, update)
}
