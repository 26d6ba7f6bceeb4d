package protocol

import (
	"slices"
	"time"

	"ecstore/internal/base/mutation"
)

// A write-back commits a version in place of its writer, and so gives up the older one. It needs
// evidence of the fragments that is as fresh as a writer's: a recent landing, or a verification.

const (
	// recentLandingAge is how long the landing of a fragment stands in for its verification. It keeps
	// verification out of reads that merely overlap a write.
	recentLandingAge = time.Second
	// maxRequestedVerifyBytes is what a disk reads well within a deadline. Larger fragments are left
	// to repair, which has none.
	maxRequestedVerifyBytes = 256 << 20
	// maxUnrequestedVerifyBytes keeps a large unfinished upload from delaying reads of other versions.
	maxUnrequestedVerifyBytes = 1 << 20
	// maxUnrequestedVerifyCount bounds what the failed writes of a hot key cost each of its reads.
	maxUnrequestedVerifyCount = 16
)

// GetVerificationLifetime returns how long a verification of byteCount bytes answers further requests, which bounds what the
// reads of a key make a server read. The writer's own evidence of the first pieces of a large fragment is as old.
func GetVerificationLifetime(byteCount int64) time.Duration {
	return recentLandingAge * time.Duration(max(byteCount/maxUnrequestedVerifyBytes, 1))
}

func (f *Fragment) isRecent(now Instant) bool {
	return f.Landed.Boot == now.Boot && now.Uptime-f.Landed.Uptime < recentLandingAge
}

// isConfirmed reports whether f belongs to the confirmed version or an older one.
func (k *KeyState) isConfirmed(f *Fragment) bool {
	return !f.Timestamp.IsZero() && f.GetVersion().Compare(k.Confirmed.Version) <= 0
}

// hasRecentCommit reports whether the marker is unconfirmed, and its writer has only just landed a
// fragment here. Repair lands no fragment of an uncommitted version.
func (k *KeyState) hasRecentCommit(now Instant) bool {
	if k.Confirmed.Version == k.State.ID.Version || mutation.IsDisabled("a recent write needs no verification") {
		return false
	}
	for i := range k.Fragments {
		if f := &k.Fragments[i]; k.isDurable(f) && f.isRecent(now) {
			return true
		}
	}
	return false
}

// SelectUnverified follows Report. It appends to fragments those that the server must verify before
// it sends reply, and pass to Reply.OmitFragment if that fails.
//
// A server verifies small fragments without being asked, so that one follow-up of a read can both fetch and
// write back. Reply.IsVerified tells the read whether it has.
func (k *KeyState) SelectUnverified(fragments []Fragment, request *Request, reply *Reply) []Fragment {
	if !request.Describe || !request.Verify && mutation.IsDisabled("a first reply verifies old unconfirmed fragments") {
		return fragments
	}
	remainingBytes := int64(maxUnrequestedVerifyBytes)
	if request.Verify {
		remainingBytes = maxRequestedVerifyBytes
	}
	// A read may have to write back to 9 non-voters, and cannot afford a probe of each.
	isCountBounded := !request.Verify && reply.ReplicaState == ReplicaVoter
	selected := fragments
	for i := range k.Fragments {
		if f := &k.Fragments[i]; !k.isConfirmed(f) && !f.isRecent(reply.Clock) {
			remainingBytes -= f.Size
			if remainingBytes < 0 || isCountBounded && len(selected)-len(fragments) == maxUnrequestedVerifyCount {
				return fragments
			}
			selected = append(selected, *f)
		}
	}
	reply.IsVerified = true
	return selected
}

// OmitFragment withdraws an unreadable fragment from the report.
func (r *Reply) OmitFragment(f *Fragment) {
	if f.Version == r.State.ID.Version.ID {
		r.Held.Remove(f.Index)
	}
	r.Inventory = slices.DeleteFunc(r.Inventory, func(entry InventoryEntry) bool { return entry == InventoryEntry{f.Version, f.Index} })
}
