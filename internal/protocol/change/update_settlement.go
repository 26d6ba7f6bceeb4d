package change

import (
	"errors"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// An update keeps the position of its version, and so sorts below a PUT or DELETE that has failed before it. It therefore first has
// such a change committed, or covered by the write watermark, which keeps reads and repair from spreading it. See docs/design/writes.md.

const (
	// maxConcurrentAge is the age up to which an update takes an unfinished change for a running one, and does not wait for it.
	maxConcurrentAge = time.Second
	// maxUpdateSettlementCount resolutions outlast the deadline of a writer, since each waits maxWriterWait for it.
	maxUpdateSettlementCount = 3
)

// ErrFollowsUnfinished ends an Update before its reservation.
var ErrFollowsUnfinished = errors.New("an earlier PUT or DELETE may still replace the version")

// unfinishedChanges summarizes the reservations of versions and the open ballots in the replies to an Update.
type unfinishedChanges []unfinishedChange

type unfinishedChange struct {
	slot protocol.Slot
	// reserved is zero if the write watermark of the slot covers it, and round unless a ballot is open.
	reserved  protocol.Version
	isExpired bool
	round     protocol.DataTimestamp
}

func (c *unfinishedChanges) recordReply(slot protocol.Slot, reply *protocol.Reply) {
	consensus := reply.Consensus
	if consensus == nil {
		return
	}
	change := unfinishedChange{slot: slot, isExpired: reply.IsReservationExpired}
	if reserved := consensus.Reserved.Write.Version; !reserved.IsBelowWriteWatermark(consensus.WriteWatermark) || mutation.IsDisabled("an update settles a change only once") {
		change.reserved = reserved
	}
	if consensus.IsOpen() {
		change.round = consensus.Promise.Round
	}
	if !change.reserved.IsZero() || !change.round.IsZero() {
		*c = append(*c, change)
	}
}

// followsUnfinished reports whether a change that is too old to be concurrent may still replace the version that the Read has found.
func (u *Update) followsUnfinished() bool {
	if len(u.unfinished) == 0 || !u.origin.UsesFormat4 || u.options.isQueryOnly || u.options.hasSettled {
		return false
	}
	getAge := func(timestamp protocol.DataTimestamp) time.Duration {
		return time.Duration(u.getTime() - timestamp.Nanos())
	}
	var exposed protocol.SlotSet
	for _, change := range u.unfinished {
		// The timestamp of a reservation that is far older than its arrival is that of a retried completion, or the clocks have stepped.
		age := getAge(change.reserved.Timestamp)
		isOld := change.isExpired || age > maxConcurrentAge && age < 2*protocol.DefaultTiming.Deadline || mutation.IsDisabled("an update does not wait for a recent change")
		if change.reserved.Compare(u.read.Result().ID.Version) > 0 && isOld && !mutation.IsDisabled("an update settles a reserved version") ||
			!change.round.IsZero() && getAge(change.round) > maxConcurrentAge && !mutation.IsDisabled("an update finishes an old ballot") {
			exposed.Add(change.slot)
		}
	}
	// A change has neither a marker nor a proposal before CommitQuorum slots have its reservation or its promise.
	return exposed != 0 && !quorum.HasCurrentQuorum(u.read.Voters&^exposed, u.read.NonEmptyReplicas&^exposed, true)
}

// settleBeforeUpdate follows an Update that has failed with ErrFollowsUnfinished, and repeats it. A failure of the settlement does not
// refuse the update, which needs fewer servers and no ballot.
func settleBeforeUpdate(executor Executor, key string, update *Update) (*Update, error) {
	for range maxUpdateSettlementCount {
		err := executor.Execute(key, func(route quorum.Route) quorum.Operation {
			origin := executor.GetOrigin()
			origin.Client = nil // The resolution publishes nothing of this request.
			return NewResolution(route, ResolutionOptions{Origin: origin, Nonce: executor.GenerateNonce(), updated: update.read.Result().ID.Version})
		})
		if err != errWriterRunning || mutation.IsDisabled("the settlement of an update outlasts the writer") {
			break
		}
	}
	options := update.options
	options.hasSettled = true
	return RunUpdate(executor, key, options)
}

// precedesUpdate reports whether c is the resolution in settleBeforeUpdate.
func (c *ConditionalChange) precedesUpdate() bool {
	return c.resolution != nil && !c.resolution.updated.IsZero()
}

// storeUpdateWatermark is settleReservations for precedesUpdate. It needs no more servers than a ballot, because the update does not
// depend on the absence of a marker. Those on the other servers are too few to be committed, and the watermark keeps them so.
func (c *ConditionalChange) storeUpdateWatermark() {
	promises, base := c.promises, c.base.ID.Version
	isRunning := promises.reservations.running.Compare(base) > 0
	switch {
	case !c.needsSettlement() || promises.provesUnreserved(base) || !promises.consensus.WriteWatermark.IsZero():
		c.acceptEmpty()
	case isRunning && c.mayAwaitWriter():
		c.pollReservedVersion()
	case isRunning:
		c.refuse(errWriterRunning)
	default:
		reporters := promises.voters
		if reporters.Count() < protocol.VoteQuorum {
			reporters = promises.granted
		}
		c.settlement.writeWatermark = promises.reservations.chooseWriteWatermark(reporters)
		c.prepare()
	}
}
