package recovery

import (
	"slices"
	"strings"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// dropState is the progress of a server without a slot in dropping its records, in one epoch.
type dropState struct {
	epoch protocol.Epoch
	// after is where the pass continues, and hasUnresolved says that it has left a fragment behind.
	after                uint64
	hasUnresolved        bool
	nextPass, retryDelay time.Duration
}

// dropResolved removes, from one page of records, the fragments that the holders prove they do not need.
// The Partition stays, so that proxies with an old map learn the new Assignment.
func (r *Recovery) dropResolved(p *protocol.Partition) error {
	s := &r.drop
	if s.epoch != p.Assignment.Epoch {
		// A change that was admitted while the server had a slot may not be visible yet.
		if err := r.host.Barrier(); err != nil {
			return err
		}
		*s, r.move = dropState{epoch: p.Assignment.Epoch}, moveState{}
	}
	r.progress.Wait = max(s.nextPass-r.host.Now().Uptime, 0)
	if r.progress.Wait > 0 {
		return nil
	}
	records, more, err := r.host.ListChanges(s.after, repairPageSize)
	if err != nil {
		return err
	}
	if len(records) > 0 {
		last := records[len(records)-1].Sequence
		hasAllHolders, err := r.dropPage(p, records)
		if err != nil {
			return err
		}
		// While a holder is missing, the other pages have no complete version either.
		s.after, s.hasUnresolved, more = last, s.hasUnresolved || more && !hasAllHolders, more && hasAllHolders
	}
	if more {
		return nil
	}
	r.progress.Idle = !s.hasUnresolved
	if s.hasUnresolved {
		s.retryDelay = r.doubleDelay(s.retryDelay, maxRetryDeadlines)
		s.nextPass, r.progress.Wait = r.host.Now().Uptime+s.retryDelay, s.retryDelay
	}
	s.after, s.hasUnresolved = 0, false
	return nil
}

func (r *Recovery) dropPage(p *protocol.Partition, records []protocol.Record) (hasAllHolders bool, _ error) {
	// In key order, the lookups share the holders' index blocks.
	slices.SortFunc(records, func(a, b protocol.Record) int { return strings.Compare(a.Key, b.Key) })
	now := r.host.Now()
	query, err := r.queryInventory(p, peerSet{slots: protocol.AllSlots}, listKeys(records), nil)
	if err != nil {
		return false, err
	}
	isSettled := query.isSettled(p, r.timing)
	var changes []Change
	for i := range records {
		record, inventory, isResolved := &records[i], query.getKeyInventory(i), true
		for _, fragment := range record.Fragments {
			mayDrop := inventory.IsResolved(fragment.GetVersion(), false)
			if mayDrop || !inventory.IsResolved(fragment.GetVersion(), isSettled && fragment.IsExpired(now, r.timing)) {
				p.Unlisted.Remove(&fragment)
			} else if mayDrop, err = r.unlistAbandoned(&fragment, query); err != nil {
				return false, err
			} else {
				r.drop.retryDelay = min(r.drop.retryDelay, r.timing.GetDeadlineWait()/2)
			}
			if mayDrop || mutation.IsDisabled("a former holder drops only resolved versions") {
				changes = append(changes, Change{record.Key, protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: fragment, KeepsLaterLanding: true}})
			} else {
				isResolved, r.drop.hasUnresolved = false, true
			}
		}
		if isResolved && record.State.Marker != nil {
			changes = append(changes, r.newMarkerRemoval(record.Key, &record.State))
		}
		changes = appendConsensusRemoval(changes, record)
		if isResolved && record.Abstention != protocol.ReplicaVoter {
			changes = append(changes, newAbstention(record.Key, protocol.ReplicaVoter))
		}
	}
	r.progress.ExaminedKeys += len(records)
	// If the server gets a slot again, an operation in flight may still count a state that it has dropped.
	defer r.delayCatchUp()
	return query.replied.slots == protocol.AllSlots, r.applyDrops(p, changes)
}

func listKeys(records []protocol.Record) []string {
	keys := make([]string, len(records))
	for i := range records {
		keys[i] = records[i].Key
	}
	return keys
}
