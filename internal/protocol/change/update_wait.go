package change

import (
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
)

// reservedTagsRead is a Read that also finds the reserved updates.
type reservedTagsRead struct {
	read.Read
	reserved  protocol.StateID
	wallNanos uint64
}

func (r *reservedTagsRead) HandleReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	if reply.Consensus != nil && r.reserved.Merge(&reply.Consensus.Reserved.Update) {
		r.wallNanos = reply.WallNanos
	}
	r.Read.HandleReply(slot, tag, reply)
}

// ReadAfterUpdates is ReadState that first waits for the commit of each tag update that was reserved before its call. It cannot tell
// a slow update from a failed one, and so waits only until the update is maxUpdateWait old.
func ReadAfterUpdates(executor Executor, key string, sleep func(time.Duration)) (*protocol.State, error) {
	first := new(reservedTagsRead)
	err := executor.Execute(key, func(route quorum.Route) quorum.Operation {
		first.Init(route, read.Options{PrecedesChange: true, NeedsWallClock: true})
		return first
	})
	state, reserved := first.Result(), &first.reserved
	ageNanos := first.wallNanos - min(first.wallNanos, reserved.Metadata[protocol.RegisterTags].Nanos())
	remaining := maxUpdateWait - time.Duration(min(ageNanos, uint64(maxUpdateWait)))
	for interval := minPollInterval; err == nil && remaining > 0 && state.IsVisible() && state.ID.Version == reserved.Version &&
		state.ID.CompareRegister(reserved, protocol.RegisterTags) < 0; interval = min(2*interval, maxPollInterval) {
		sleep(interval)
		remaining -= interval
		state, err = ReadState(executor, key)
	}
	return state, err
}
