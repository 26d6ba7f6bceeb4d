package sim

import (
	"slices"
	"time"

	"ecstore/internal/protocol"
)

// record is one immutable value of a KeyState. The chain of earlier values serves to lose confirms
// in a crash, to restore an old disk, and to judge a refusal afterwards.
type record struct {
	protocol.KeyState
	since    time.Duration
	isSynced bool
	previous *record
}

// findAt returns the value at time at.
func (r *record) findAt(at time.Duration) *record {
	for r.since > at && r.previous != nil {
		r = r.previous
	}
	return r
}

// findSynced returns the newest value that no crash can lose.
func (r *record) findSynced() *record {
	for !r.isSynced {
		r = r.previous
	}
	return r
}

// retiredFragment has left its record, and is readable until expiry on the server's clock.
type retiredFragment struct {
	protocol.Fragment
	expiry time.Duration
}

// logEntry is an admitted change that waits for its fsync. Either function may be nil.
type logEntry struct{ apply, acknowledge func() }

// appendToLog makes entry visible after an fsync, in order. An entry that changes nothing is a
// barrier.
func (s *server) appendToLog(entry logEntry) {
	if s.log = append(s.log, entry); len(s.log) == 1 {
		s.startFsync()
	}
}

func (s *server) startFsync() {
	c, entryCount := s.cluster, len(s.log)
	delay := max(c.drawDuration(c.config.fsyncDelay/2, c.config.fsyncDelay), s.stalledUntil-c.now)
	s.startTimer(delay, func() {
		// The batch stays in the log while it runs, so that entries added now start no second fsync.
		for index := range entryCount {
			entry := s.log[index]
			if entry.apply != nil {
				entry.apply()
			}
			if entry.acknowledge != nil {
				entry.acknowledge()
			}
		}
		if s.log = slices.Delete(s.log, 0, entryCount); len(s.log) > 0 {
			s.startFsync()
		}
	})
}

// loseUnsyncedChanges is the effect of a crash: some confirms are lost, and a prefix of the log
// turns out to have reached the disk.
func (s *server) loseUnsyncedChanges() {
	c := s.cluster
	for _, k := range c.keys {
		if r := s.records[k.index]; !r.isSynced && c.drawChance(c.config.confirmLossRate) {
			s.putRecord(k, r.findSynced().KeyState, true)
			c.counters.add("fault: confirm lost in a crash")
		}
	}
	for _, entry := range s.log[:c.random.IntN(len(s.log)+1)] {
		if entry.apply != nil {
			entry.apply()
		}
	}
	s.log = nil
	clear(s.retired)
}

func (s *server) putRecord(k *key, state protocol.KeyState, isSynced bool) {
	s.records[k.index] = &record{KeyState: state, since: s.cluster.now, isSynced: isSynced, previous: s.records[k.index]}
}

// applyMutation is the only way in which the protocol changes a record.
func (s *server) applyMutation(k *key, mutation *protocol.Mutation) {
	c, state := s.cluster, s.records[k.index].KeyState
	state.Fragments = append(make([]protocol.Fragment, 0, len(state.Fragments)+1), state.Fragments...)
	retired, isChanged := state.Apply(mutation, nil)
	if !isChanged {
		return
	}
	s.putRecord(k, state, mutation.Kind != protocol.MutationConfirm)
	if c.trace != nil {
		c.log("%v stores %s: %s", s, k.name, formatKeyState(&state))
	}
	now := s.getUptime()
	s.retired[k.index] = slices.DeleteFunc(s.retired[k.index], func(f retiredFragment) bool { return f.expiry < now })
	for _, fragment := range retired {
		s.retired[k.index] = append(s.retired[k.index], retiredFragment{fragment, now + timing.GetGracePeriod()})
	}
	c.checkRetirement(s, k, retired)
}

// readFragments adds to reply every readable fragment of version, each index once.
func (s *server) readFragments(k *key, version protocol.VersionID, reply *protocol.Reply) {
	var indexes protocol.SlotSet
	addFragment := func(f *protocol.Fragment) bool {
		if f.Version != version || indexes.Contains(f.Index) {
			return false
		}
		indexes.Add(f.Index)
		reply.Fragments = append(reply.Fragments, protocol.FragmentData{Index: f.Index, Data: s.cluster.payloads[f.Location.Offset]})
		return true
	}
	reply.FragmentVersion = version
	fragments := s.records[k.index].Fragments
	for i := range fragments {
		addFragment(&fragments[i])
	}
	for i := range s.retired[k.index] {
		if f := &s.retired[k.index][i]; f.expiry >= s.getUptime() && addFragment(&f.Fragment) {
			s.cluster.counters.add("server: sent a retired fragment")
		}
	}
}
