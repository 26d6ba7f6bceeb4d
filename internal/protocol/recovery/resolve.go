package recovery

import (
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
)

// maxConcurrentReads bounds the reads that one Recovery runs at once.
const maxConcurrentReads = 64

// resolveKeys is catch-up for single keys: it adopts what a read returns. A key whose read fails
// gets an abstention, so the server never has to adopt a marker that cannot be rebuilt in order to
// vote on its other keys.
func (r *Recovery) resolveKeys(p *protocol.Partition, keys []string) error {
	for batch := range slices.Chunk(keys, maxConcurrentReads) {
		if err := r.resolveBatch(p, batch); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recovery) resolveBatch(p *protocol.Partition, keys []string) (err error) {
	// A marker that arrives after this point is not one that the reads can prove to be deleted.
	locals := make([]protocol.KeyState, len(keys))
	for i, key := range keys {
		if locals[i], err = r.host.GetKey(key); err != nil {
			return err
		}
	}
	mayVote := r.host.Now().Uptime >= r.abstentionEnd
	deadline := r.getLocalDeadline()
	// A read may pass over a marker of the sources because of the votes of other servers, which then need the registration too.
	registrant := r.getRegistrant()
	if mutation.IsDisabled("the reads of catch-up register its boot") {
		registrant = protocol.ServerBoot{}
	}
	reads := make([]read.Read, len(keys))
	r.host.RunOperations(&p.Assignment, keys, func(index int, route quorum.Route) quorum.Operation {
		reads[index].Init(route, read.Options{SpareVotes: 1, Registrant: registrant})
		return &reads[index]
	})
	// A read that fails can take the whole deadline, after which the results of the others may not be stored.
	isLate := false
	for i := range reads {
		isLate = isLate || hasFailed(&reads[i]) && r.host.Now().Uptime > deadline.Uptime-r.timing.GetRecoveryInterval()
	}

	var requests []protocol.Request
	var changes []Change
	var reclaimed protocol.DataTimestamp
	var repeatedKeys []string
	for i, key := range keys {
		read, local := &reads[i], &locals[i]
		abstention := max(p.ReplicaState, local.Abstention)
		switch result := read.Result(); {
		case hasFailed(read):
			changes = append(changes, newAbstention(key, abstention))
			continue
		case result.Marker != nil:
			if isLate && !mutation.IsDisabled("a failed read does not block the other keys of catch-up") {
				repeatedKeys = append(repeatedKeys, key)
				continue
			}
			requests = append(requests, r.newCommit(p, key, result, &result.ID, deadline))
		default:
			reclaimed = reclaimed.Max(read.GetAbsentReclaimed())
			if local.State.Marker != nil && local.State.ID.Version.Timestamp.Compare(read.GetAbsentReclaimed()) <= 0 {
				changes = r.appendForget(changes, key, &local.State, abstention)
				continue
			}
		}
		if mayVote && local.Abstention != protocol.ReplicaVoter {
			changes = append(changes, newAbstention(key, protocol.ReplicaVoter))
		}
	}
	if err := r.learnReclaimed(reclaimed); err != nil {
		return err
	}
	if err := r.host.Execute(requests); err != nil {
		return err
	}
	if err := r.applyAbstentions(p, changes); err != nil {
		return err
	}
	return r.resolveKeys(p, repeatedKeys)
}

func hasFailed(read *read.Read) bool { return !read.IsDone() || read.Err() != nil }

// appendForget adds the changes that remove the marker of state. To an operation in flight, that is a loss
// of data like any other, so the server abstains first.
func (r *Recovery) appendForget(changes []Change, key string, state *protocol.State, abstention protocol.ReplicaState) []Change {
	return append(changes, newAbstention(key, abstention), r.newMarkerRemoval(key, state))
}

// newMarkerRemoval leaves the fragments to their own evidence, because a write-back of another server's marker may be
// counting them.
func (r *Recovery) newMarkerRemoval(key string, state *protocol.State) Change {
	return Change{key, protocol.Mutation{Kind: protocol.MutationForget, State: *state, KeepsFragments: true}}
}

// applyAbstentions applies changes. If one removes a marker, no abstention ends before the settle time.
func (r *Recovery) applyAbstentions(p *protocol.Partition, changes []Change) error {
	err := r.host.Apply(p.Assignment.Epoch, changes)
	if slices.ContainsFunc(changes, func(change Change) bool { return change.Mutation.Kind == protocol.MutationForget }) {
		r.abstentionEnd = r.host.Now().Uptime + getSettleTime(r.timing)
	}
	return err
}

func newAbstention(key string, replicaState protocol.ReplicaState) Change {
	return Change{key, protocol.Mutation{Kind: protocol.MutationAbstain, Abstention: replicaState}}
}

// learnReclaimed records that tombstones up to timestamp are gone, and that this server's change
// feed may never have held them.
func (r *Recovery) learnReclaimed(timestamp protocol.DataTimestamp) error {
	if timestamp.IsZero() {
		return nil
	}
	return r.raiseReclaimed(timestamp, r.host.GetPosition().Sequence+1)
}
