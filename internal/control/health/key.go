package health

import (
	"slices"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// KeyReport is what one server has of a key.
type KeyReport struct {
	*protocol.ScanEntry
	// ReplicaState is protocol.ReplicaJoining for a former holder, whose marker does not count.
	ReplicaState protocol.ReplicaState
}

// KeyCondition says what requests for one key can do.
type KeyCondition struct {
	// IsReadable can be false for a key that a read serves from damaged fragments or a whole copy.
	IsReadable bool
	// HasQuorum says that the servers can order a new version after the current one.
	HasQuorum bool
	// FragmentCount is the highest number of intact indexes among the versions that may be current.
	FragmentCount int
}

// AssessKey evaluates the reports of the servers that replied, of which the holders come first.
func AssessKey(reports []KeyReport) (condition KeyCondition) {
	var confirmed protocol.StateID
	holders := slices.DeleteFunc(slices.Clone(reports), func(r KeyReport) bool { return r.ReplicaState == protocol.ReplicaJoining })
	for _, holder := range holders {
		confirmed.Merge(&holder.Confirmed)
	}
	for _, candidate := range holders {
		version := candidate.State.ID.Version
		var voters, nonEmptyReplicas protocol.SlotSet
		for index, holder := range holders {
			if holder.State.ID.Version.Compare(version) <= 0 {
				countVote(protocol.Slot(index), max(holder.ReplicaState, holder.Abstention), &voters, &nonEmptyReplicas)
			}
		}
		isCurrent := quorum.HasCurrentQuorum(voters, nonEmptyReplicas, true)
		condition.HasQuorum = condition.HasQuorum || isCurrent
		if version.Compare(confirmed.Version) < 0 {
			continue
		}
		inventory := quorum.KeyInventory{Target: candidate.State}
		for _, report := range reports {
			inventory.AddSource(0, report.ScanEntry)
		}
		condition.FragmentCount = max(condition.FragmentCount, inventory.CountFragments())
		// Repair rebuilds a committed, empty object from its marker.
		if isCurrent && (!candidate.State.IsLive() || candidate.State.Marker.Size == 0 && version == confirmed.Version || inventory.CountFragments() >= protocol.DataFragmentCount) {
			condition.IsReadable = true
			break
		}
	}
	return condition
}

func countVote(slot protocol.Slot, state protocol.ReplicaState, voters, nonEmptyReplicas *protocol.SlotSet) {
	if state <= protocol.ReplicaStale {
		nonEmptyReplicas.Add(slot)
	}
	if state == protocol.ReplicaVoter {
		voters.Add(slot)
	}
}
