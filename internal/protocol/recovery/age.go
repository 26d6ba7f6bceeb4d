package recovery

import (
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// Every change gives a record a new sequence, so tag updates or failed resolutions can keep it from ever becoming aged.
// This file measures the ages of its unconfirmed marker and of its open ballot separately.

// unfinishedID identifies either an unconfirmed marker or an open ballot.
type unfinishedID struct {
	key               string
	state             protocol.StateID
	promise, accepted protocol.Ballot
}

// trackMarkerAge reports whether record has an unconfirmed marker that is overdue. Its writer is then past its deadline.
func (r *Recovery) trackMarkerAge(p *protocol.Partition, record *protocol.Record, now protocol.Instant) (isOverdue bool) {
	if record.State.Marker == nil || record.Confirmed.Covers(&record.State.ID) {
		return false
	}
	// A repeated multipart completion lands the same version again, with a new deadline.
	hasWriter := slices.ContainsFunc(record.Fragments, func(f protocol.Fragment) bool {
		return f.Version == record.State.ID.Version.ID && !f.IsExpired(now, r.timing)
	})
	return !hasWriter && r.trackAge(p, unfinishedID{key: record.Key, state: record.State.ID}, now)
}

// trackBallotAge reports whether record has an open ballot that is overdue.
func (r *Recovery) trackBallotAge(p *protocol.Partition, record *protocol.Record, now protocol.Instant) (isOverdue bool) {
	c := record.Consensus
	return c.IsOpen() && r.trackAge(p, unfinishedID{key: record.Key, promise: c.Promise, accepted: c.Accepted}, now)
}

// trackAge reports whether consecutive passes have found id for longer than an unchanged record waits for repair.
// The age then restarts, which limits the rate of retries.
func (r *Recovery) trackAge(p *protocol.Partition, id unfinishedID, now protocol.Instant) (isOverdue bool) {
	pass := &r.repair.pass
	since, isKnown := r.repair.unfinishedSince[id]
	if !isKnown {
		since = now.Uptime
	}
	stagger := time.Duration(maxStaggerRank+1+r.getTurn(p)) * r.timing.GetRecoveryInterval()
	if now.Uptime-since > r.timing.GetDeadlineWait()+stagger {
		return !mutation.IsDisabled("markers and ballots age while their record changes")
	}
	if pass.unfinishedSince == nil {
		pass.unfinishedSince = make(map[unfinishedID]time.Duration)
	}
	if len(pass.unfinishedSince) < maxRecentKeys {
		pass.unfinishedSince[id] = since
	}
	return false
}
