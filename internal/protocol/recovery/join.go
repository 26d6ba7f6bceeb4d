package recovery

import (
	"errors"
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

var errEpochNotEstablished = errors.New("too few holders and predecessors have stored the epoch")

// join lets a new holder count once no write can commit in an older epoch, in which a predecessor would
// count instead. Requests are waiting for it, so it waits for no more servers than it needs.
func (r *Recovery) join(p *protocol.Partition) error {
	nodes := slices.Clone(p.Assignment.Nodes[:])
	for _, predecessor := range p.Assignment.GetPredecessors() {
		if !slices.Contains(nodes, predecessor.Node) {
			nodes = append(nodes, predecessor.Node)
		}
	}
	calls := newProbes(nodes)
	isEstablished := func() bool {
		return p.Assignment.IsEstablished(func(node protocol.NodeID) bool {
			reply := calls[slices.Index(nodes, node)].Reply
			return reply != nil && reply.Status == protocol.StatusOK
		})
	}
	if err := r.scanNodes(p, calls, isEstablished); err != nil {
		return err
	}
	if !isEstablished() {
		return errEpochNotEstablished
	}
	hasEmptyKeys, err := r.removeUnconfirmedEarlierMarkers(p)
	if err != nil {
		return err
	}
	r.delayCatchUp()
	return r.updateView(p, func(view *protocol.Partition) {
		// Later, those abstentions could not be told from the ones that inheriting the slot may lift.
		view.WasNonEmpty = view.WasNonEmpty && (view.HasRejoined || !hasEmptyKeys)
		view.ReplicaState, view.HasRejoined = protocol.ReplicaEmpty, view.WasNonEmpty
	})
}

// removeUnconfirmedEarlierMarkers keeps the marker of a failed write from returning after the holders have
// begun to collect its fragments. It reports whether the server counts as empty on any key.
func (r *Recovery) removeUnconfirmedEarlierMarkers(p *protocol.Partition) (hasEmptyKeys bool, err error) {
	var records []protocol.Record
	for after, more := uint64(0), true; more && err == nil; {
		if records, more, err = r.host.ListBacklog(after, protocol.MaxScanEntries); err != nil {
			return false, err
		}
		var changes []Change
		for i := range records {
			record := &records[i]
			after, hasEmptyKeys = record.Sequence, hasEmptyKeys || record.Abstention >= protocol.ReplicaEmpty
			if r.isFromEarlierAssignment(p, record) && !record.Confirmed.Covers(&record.State.ID) && !mutation.IsDisabled("a new holder removes its unconfirmed markers of an earlier assignment") {
				changes = append(changes, r.newMarkerRemoval(record.Key, &record.State))
			}
		}
		err = r.host.Apply(p.Assignment.Epoch, changes)
	}
	return hasEmptyKeys, err
}

func (r *Recovery) isFromEarlierAssignment(p *protocol.Partition, record *protocol.Record) bool {
	return record.State.Marker != nil && p.Assignment.IsFromEarlierAssignment(p.Slot, r.host.GetNodeID(), record.JoinEpoch)
}

// joinCheck is the search of a voter in a joining slot for keys on which it counts as empty.
type joinCheck struct {
	// checkedSequence is how far the backlog has none.
	checkedSequence uint64
	hasRetriedReads bool
	nextCheck       time.Duration
	hasJoined       bool
}

// checkJoin examines one page of the backlog, and reports whether the next step continues the join. Once the
// join is reported, the predecessors may drop their markers, so no key may still depend on those.
func (r *Recovery) checkJoin(p *protocol.Partition) (more bool, _ error) {
	c, now := &r.repair.join, r.host.Now().Uptime
	if !p.Assignment.Joining.Contains(p.Slot) || c.hasJoined || now < max(c.nextCheck, r.abstentionEnd) {
		return false, nil
	}
	records, more, err := r.host.ListBacklog(c.checkedSequence, protocol.MaxScanEntries)
	if err != nil {
		return false, err
	}
	var emptyKeys []string
	for i := range records {
		if records[i].Abstention >= protocol.ReplicaEmpty {
			emptyKeys = append(emptyKeys, records[i].Key)
		} else if emptyKeys == nil {
			c.checkedSequence = records[i].Sequence
		}
	}
	if emptyKeys == nil {
		c.hasJoined = !more
		return true, nil
	}
	c.hasRetriedReads = !c.hasRetriedReads
	if c.hasRetriedReads {
		return true, r.resolveKeys(p, emptyKeys)
	}
	err = r.beginInheritance(p)
	c.nextCheck = r.host.Now().Uptime + r.timing.Deadline
	return true, err
}
