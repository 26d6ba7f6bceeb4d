package protocol

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/mutation"
)

// A tag update reserves its timestamp in its first read, and a server keeps that reservation only in memory. Nearly all are
// released by their confirm within milliseconds. The others become ordinary reservations: when they are a second old,
// before a peer scans the partition, and before the server stores its cursors. Catch-up from VoteQuorum voters therefore
// restores what a crash has lost.
//
// Without such voters, the lost reservations are only known to be at most the durable tag ceiling of their server. That
// bound is Partition.TagWatermark, which stands for a reservation of every key. All of this needs format 4.

const (
	// tagCeilingLead is how far a server raises its tag ceiling above a proposed timestamp. It does so once half of that is left.
	tagCeilingLead = 10 * time.Second
	// MaxTagReservationAge is the age from which a reservation in memory is due to be stored.
	MaxTagReservationAge = time.Second
	// maxTagReservations bounds the memory of TagReservations. Further updates take a round for their reservation.
	maxTagReservations = 1 << 16
	// maxFreeTagEntries exceeds the confirms that arrive together.
	maxFreeTagEntries = 1 << 10
)

// TagReservation is the merge of the tag timestamps that are reserved for one key. Its version is committed.
type TagReservation struct {
	Partition PartitionID
	version   Version
	timestamp MetadataTimestamp
	// uptime is that of the server at the latest merge.
	uptime time.Duration
}

func (r *TagReservation) getStateID() StateID {
	return StateID{Version: r.version, Metadata: [TimestampCount]MetadataTimestamp{RegisterTags: r.timestamp}}
}

// GetMutation returns the change that stores r in the record k of its key. There is none if k needs no reservation.
func (r *TagReservation) GetMutation(k *KeyState) (_ Mutation, exists bool) {
	id := r.getStateID()
	if k.State.Marker == nil || k.coversReserved(&id) {
		return Mutation{}, false
	}
	return Mutation{Kind: MutationMergeConsensus, Consensus: &Consensus{Reserved: Reservation{Update: id}}}, true
}

// TagReservations holds the unstored tag reservations of one boot of a server. The zero value is empty, has the ceiling 0,
// and may be used concurrently.
type TagReservations struct {
	ceilingNanos atomic.Uint64
	// generation counts the events that outdate a KeyState which was read earlier: removals of entries, and guards.
	generation atomic.Uint64

	mutex   sync.Mutex
	entries map[string]*tagEntry
	// freeEntries is a stack, so that a new reservation gets memory that is still in the processor's cache.
	freeEntries []*tagEntry
}

// tagEntry also backs its key in TagReservations.entries, if that fits.
type tagEntry struct {
	TagReservation
	inlineKey [64]byte
}

// GetCeiling returns the highest timestamp that may be reserved, in nanoseconds.
func (t *TagReservations) GetCeiling() uint64 { return t.ceilingNanos.Load() }

// SetCeiling requires that nanos is durable, and not below GetCeiling.
func (t *TagReservations) SetCeiling(nanos uint64) { t.ceilingNanos.Store(nanos) }

// GetNextCeiling returns the ceiling that the server should store after it has received proposedNanos, or 0.
func (t *TagReservations) GetNextCeiling(proposedNanos uint64) uint64 {
	if proposedNanos+uint64(tagCeilingLead/2) <= t.GetCeiling() {
		return 0
	}
	return proposedNanos + uint64(tagCeilingLead)
}

// GetGeneration must be called before the KeyState for Report is read.
func (t *TagReservations) GetGeneration() uint64 { return t.generation.Load() }

// Report follows k.Report. It adds the reservation of the key to the reply to a first read or a guarding ballot, and then makes the
// one that request proposes. If it returns false, k may be outdated, and the reply has to be built again. p is the view of the reply.
func (t *TagReservations) Report(p *Partition, k *KeyState, request *Request, reply *Reply, generation uint64) (isCurrent bool) {
	isGuard := request.Kind == RequestBallot && k.Consensus != nil && !k.Consensus.Guarded.IsZero()
	if !isGuard && (request.Kind != RequestRead || !request.NeedsWallClock) {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.generation.Load() != generation {
		return false
	}
	if isGuard {
		// A read that has missed the guard must not reserve after this reply.
		t.generation.Add(1)
	}
	var reserved StateID
	entry := t.entries[request.Key]
	if entry != nil {
		reserved = entry.getStateID()
	}
	if entry != nil && !k.coversReserved(&reserved) && !mutation.IsDisabled("a reply shows the tag reservation in memory") {
		reply.Consensus = reply.Consensus.addReservation(&Reservation{Update: reserved})
	}
	if !t.mayReserve(p, k, request, reply) {
		return true
	}
	proposed := TagReservation{version: k.State.ID.Version, timestamp: MetadataTimestamp{request.ProposedNanos, request.ProposedWriter}}
	reserved.Merge(new(proposed.getStateID()))
	if entry == nil {
		entry = t.addEntry(request.Key)
	}
	entry.TagReservation = TagReservation{Partition: request.Partition, version: reserved.Version, timestamp: reserved.Metadata[RegisterTags], uptime: reply.Clock.Uptime}
	reply.IsReserved = true
	return true
}

// addEntry requires the mutex. key may alias a buffer.
func (t *TagReservations) addEntry(key string) (entry *tagEntry) {
	if t.entries == nil {
		t.entries = make(map[string]*tagEntry)
	}
	if last := len(t.freeEntries) - 1; last >= 0 {
		entry, t.freeEntries = t.freeEntries[last], t.freeEntries[:last]
	} else {
		entry = new(tagEntry)
	}
	t.entries[buffer.AliasString(append(entry.inlineKey[:0], key...))] = entry
	return entry
}

// mayReserve requires the mutex. An update that is refused here stores its reservation with a RequestReserve.
func (t *TagReservations) mayReserve(p *Partition, k *KeyState, request *Request, reply *Reply) bool {
	if !p.AdmitsProposal(request, reply.Clock) || !k.State.IsVisible() || len(t.entries) >= maxTagReservations {
		return false
	}
	version := k.State.ID.Version
	// A reservation replaces those of older versions, which an uncommitted version does not supersede.
	isCommitted := version == k.Confirmed.Version || version == request.Known.Version || mutation.IsDisabled("tags are reserved only for a committed version")
	// The reply to a RequestReserve tells the update whether it has to resolve the guard.
	isGuarded := k.Consensus != nil && k.Consensus.Guarded.Compare(version) >= 0 && !mutation.IsDisabled("a guarded version takes no reservation in memory")
	isBounded := request.ProposedNanos <= t.GetCeiling() || mutation.IsDisabled("a reservation in memory stays below the tag ceiling")
	// A tag watermark then says nothing about the versions that are written later.
	followsVersion := request.ProposedNanos > version.Timestamp.dataNanos || mutation.IsDisabled("a reservation in memory exceeds the timestamp of its version")
	return isCommitted && !isGuarded && isBounded && followsVersion
}

// ReleaseConfirmed takes each admitted mutation of key. Like a stored reservation, one in memory needs both a marker and a confirm
// that cover it: a server that has missed the commit would otherwise show neither the update nor its reservation. A complete state
// is on every server. For any other, getStoredID returns the ID of the synced state of key, or an older one.
func (t *TagReservations) ReleaseConfirmed(key string, m *Mutation, getStoredID func() StateID) {
	if m.Kind != MutationConfirm || m.Confirmed.Metadata[RegisterTags].metadataNanos == 0 {
		return
	}
	covering := &m.Confirmed
	if !m.Complete && !mutation.IsDisabled("a reservation in memory stays until the server has the marker") {
		if stored := getStoredID(); !stored.Covers(covering) {
			return
		}
	}
	t.removeCovered(key, covering)
}

// ReleaseStored removes the reservation of key if it is still stored, whose GetMutation must have become durable or not exist.
func (t *TagReservations) ReleaseStored(key string, stored *TagReservation) {
	t.removeCovered(key, new(stored.getStateID()))
}

func (t *TagReservations) removeCovered(key string, id *StateID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[key]
	if entry == nil || !id.Covers(new(entry.getStateID())) {
		return
	}
	delete(t.entries, key)
	t.generation.Add(1)
	if len(t.freeEntries) < maxFreeTagEntries {
		t.freeEntries = append(t.freeEntries, entry)
	}
}

// IsOverdue reports whether r is due to be stored at the given uptime.
func (r *TagReservation) IsOverdue(uptime time.Duration) bool {
	return uptime-r.uptime >= MaxTagReservationAge
}

// ListReservations returns, by key, the reservations for which isSelected is true, and whether there are others.
func (t *TagReservations) ListReservations(isSelected func(*TagReservation) bool) (selected map[string]TagReservation, hasOthers bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, entry := range t.entries {
		if isSelected(&entry.TagReservation) {
			if selected == nil {
				selected = make(map[string]TagReservation)
			}
			// The entry, and with it the memory of key, may be reused.
			selected[strings.Clone(key)] = entry.TagReservation
		}
	}
	return selected, len(selected) < len(t.entries)
}
