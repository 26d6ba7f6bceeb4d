package change

import (
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// StoredVersion is a live version that may be current, with the indexes of the fragments that the holders of its key store.
type StoredVersion struct {
	// AllowsCopy is that of its marker.
	AllowsCopy bool
	// Indexes includes the damaged fragments.
	Indexes protocol.SlotSet
}

// storedVersionQuery fetches no bytes, so no server omits a fragment that it cannot read.
type storedVersionQuery struct {
	broadcast
	replied   protocol.SlotSet
	confirmed protocol.StateID
	// allowsCopy has the live versions whose marker a server has shown.
	allowsCopy map[protocol.Version]bool
	indexes    map[protocol.VersionID]protocol.SlotSet
}

// QueryStoredVersions needs a reply from every slot of key.
func QueryStoredVersions(executor Executor, key string) (versions []StoredVersion, _ error) {
	query := new(storedVersionQuery)
	err := executor.Execute(key, func(route quorum.Route) quorum.Operation {
		*query = storedVersionQuery{allowsCopy: map[protocol.Version]bool{}, indexes: map[protocol.VersionID]protocol.SlotSet{}}
		query.Route = route
		return query
	})
	if err != nil {
		return nil, err
	}
	for version, allowsCopy := range query.allowsCopy {
		if version.Compare(query.confirmed.Version) >= 0 {
			versions = append(versions, StoredVersion{allowsCopy, query.indexes[version.ID]})
		}
	}
	return versions, nil
}

func (q *storedVersionQuery) Start() {
	q.PrepareRequest(protocol.RequestRead).Describe = true
	q.sendTo(protocol.AllSlots)
	q.advance()
}

func (q *storedVersionQuery) HandleReply(slot protocol.Slot, _ quorum.Tag, reply *protocol.Reply) {
	if q.Done {
		return
	}
	if _, isUsable := q.receiveReply(slot, reply); isUsable {
		q.replied.Add(slot)
		q.confirmed.Merge(&reply.Confirmed)
		if reply.State.IsLive() {
			q.allowsCopy[reply.State.ID.Version] = reply.State.Marker.AllowsCopy()
		}
		q.indexes[reply.State.ID.Version.ID] |= reply.Held
		for _, entry := range reply.Inventory {
			q.indexes[entry.Version] |= 1 << entry.Index
		}
	}
	q.advance()
}

func (q *storedVersionQuery) HandleError(slot protocol.Slot, _ quorum.Tag) {
	q.receiveError(slot)
	q.advance()
}

func (q *storedVersionQuery) HandleTimer(timer quorum.Timer) {
	if timer == quorum.TimerDeadline {
		q.Finish(protocol.ErrDeadline)
	}
}

func (q *storedVersionQuery) advance() {
	if q.replied == protocol.AllSlots {
		q.Finish(nil)
	} else if q.pending == 0 {
		q.Finish(protocol.ErrNoQuorum)
	}
}
