package feed

import (
	"math"
	"slices"
	"strings"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
)

// A server ends its listings at any of these limits, and the Reader continues them in its next round.
const (
	// maxPageKeyBytes bounds the keys of one listing, and so the Keys that a Reader asks for afterwards.
	maxPageKeyBytes = 128 << 10
	// maxListedBytes and maxListingTime bound all listings of one reply.
	maxListedBytes = 1 << 20
	maxListingTime = 500 * time.Millisecond
	// entryBytes is about the encoded size of an Entry without its key.
	entryBytes = 256
)

// Server is a storage server as AnswerRequest sees it.
type Server interface {
	Now() protocol.Instant
	GetPosition() protocol.Position
	// GetContentSequence returns a sequence of this boot since which the confirmed state of key has changed at most in its tags.
	GetContentSequence(key string) uint64
	// GetHost returns nil for a partition that the map lacks.
	GetHost(protocol.PartitionID) recovery.LocalHost
	// FindUnstoredAssignment returns the assignment with protocol.Assignment.MustForward, or nil.
	FindUnstoredAssignment(partition protocol.PartitionID, requestEpoch, storedEpoch protocol.Epoch) *protocol.Assignment
}

// AnswerRequest executes request. Like a read, it waits for no write, because a change is visible before it is acknowledged.
func AnswerRequest(server Server, request *Request) *Reply {
	now := server.Now().Uptime
	for _, hold := range request.Holds {
		host := server.GetHost(hold.Partition)
		if host != nil && hold.Progress == 0 {
			host.GetMemory().ReleaseTombstones()
		} else if host != nil {
			host.GetMemory().HoldTombstones(hold.Released, hold.Progress, now)
		}
	}
	a := answer{server: server, boot: server.GetPosition().Boot, prefixes: request.Prefixes, listingEnd: now + maxListingTime}
	reply := &Reply{Partitions: make([]PartitionReply, len(request.Partitions))}
	for index := range request.Partitions {
		reply.Partitions[index] = a.answerPartition(&request.Partitions[index])
	}
	reply.Position = server.GetPosition()
	return reply
}

// answer holds the limits that the partitions of one Request share.
type answer struct {
	server      Server
	boot        protocol.BootID
	prefixes    []string
	listingEnd  time.Duration
	listedBytes int
}

func (a *answer) answerPartition(request *PartitionRequest) (reply PartitionReply) {
	host := a.server.GetHost(request.Partition)
	if host == nil || host.GetPartition() == nil {
		return PartitionReply{Suitability: SuitabilityNone}
	}
	before := host.GetPartition()
	reply.Suitability = assessSource(host, before, request)
	var err error
	if reply.Suitability <= request.Accepted {
		err = a.reportKeys(host, request, &reply)
	}
	// The vote must not be newer than the entries, and the other fields not older.
	after := host.GetPartition()
	if err != nil || !isVoter(host, after) || after.Assignment.Epoch != before.Assignment.Epoch {
		reply = PartitionReply{Suitability: SuitabilityNone}
	}
	reply.Epoch, reply.Reclaimed, reply.ReclaimWatermark = after.Assignment.Epoch, after.Reclaimed, after.Watermarks.Reclaim
	reply.Assignment = a.server.FindUnstoredAssignment(request.Partition, request.Epoch, reply.Epoch)
	if reply.Assignment == nil && request.Epoch < reply.Epoch {
		reply.Assignment = &after.Assignment
	}
	return reply
}

func isVoter(host recovery.LocalHost, p *protocol.Partition) bool {
	replicaState := host.GetMemory().LimitReplicaState(p.ReplicaState, p.Assignment.Epoch)
	return p.IsHolder && (replicaState == protocol.ReplicaVoter || mutation.IsDisabled("the sources of a feed are voters"))
}

func assessSource(host recovery.LocalHost, p *protocol.Partition, request *PartitionRequest) Suitability {
	cursor := request.Resume.Cursor
	switch {
	case !isVoter(host, p):
		return SuitabilityNone
	case cursor.Boot == 0 || cursor.Sequence > 0 && host.ResolvePosition(cursor) == 0:
		return SuitabilityNoCursor
	case host.IsRebuilding():
		return SuitabilityRebuilding
	}
	return SuitabilityPreferred
}

func (a *answer) reportKeys(host recovery.LocalHost, request *PartitionRequest, reply *PartitionReply) error {
	for _, key := range request.Keys {
		state, err := host.GetKey(key)
		if err != nil {
			return err
		}
		a.addEntry(reply, key, &state)
	}
	if request.Limit == 0 {
		return nil
	}
	boot, next := host.GetPosition().Boot, request.Resume
	if next.Cursor.Boot != boot {
		// A crash loses confirms, and an old disk has other changes under the same sequences.
		next = protocol.ScanResume{Phase: protocol.ScanBacklog, Cursor: protocol.Position{Boot: boot, Sequence: host.ResolvePosition(next.Cursor)}}
		if mutation.IsDisabled("a feed resolves the cursor of an earlier boot") {
			next.Cursor.Sequence = request.Resume.Cursor.Sequence
		}
	}
	// The backlog comes first, so that a record which leaves it meanwhile is among the changes.
	if next.Phase == protocol.ScanBacklog {
		backlog := listing{listRecords: host.ListBacklog, matches: isUndecided, sequence: next.BacklogSequence, end: next.Cursor.Sequence}
		if err := a.continueListing(host, &backlog, request.Limit, reply); err != nil {
			return err
		}
		next.BacklogSequence = backlog.sequence
		if backlog.isDone {
			next.Phase, next.BacklogSequence = protocol.ScanChanges, 0
		}
	}
	// A key that changes during the listing moves to its end, so the listing cannot stop at an earlier position.
	changes := listing{listRecords: host.ListChanges, sequence: next.Cursor.Sequence, end: math.MaxUint64}
	err := a.continueListing(host, &changes, request.Limit, reply)
	next.Cursor.Sequence = changes.sequence
	reply.Next, reply.More = next, next.Phase == protocol.ScanBacklog || !changes.isDone
	return err
}

// isUndecided reports whether the state of k may become committed, or be so already, without a change of this record.
func isUndecided(k *protocol.KeyState) bool {
	return (k.Confirmed != k.State.ID || k.Abstention != protocol.ReplicaVoter) && !mutation.IsDisabled("a new source of a feed lists its unconfirmed records")
}

// listing is a walk over the records with a sequence above sequence, up to end.
type listing struct {
	listRecords func(after uint64, limit int) ([]protocol.Record, bool, error)
	// matches is nil if all records match.
	matches       func(*protocol.KeyState) bool
	sequence, end uint64
	isDone        bool
}

// continueListing adds up to limit entries to reply.
func (a *answer) continueListing(host recovery.LocalHost, l *listing, limit int, reply *PartitionReply) error {
	entryCount, keyBytes := 0, 0
	isFull := func() bool {
		return entryCount == limit || keyBytes >= maxPageKeyBytes || a.listedBytes >= maxListedBytes
	}
	for !l.isDone && !isFull() && a.server.Now().Uptime < a.listingEnd {
		// The page can have some of the changes after this position and lack others.
		position := host.GetPosition().Sequence
		records, more, err := l.listRecords(l.sequence, limit)
		if err != nil {
			return err
		}
		for index := range records {
			record := &records[index]
			l.isDone = record.Sequence > l.end
			if l.isDone || isFull() {
				return nil
			}
			l.sequence = min(record.Sequence, position)
			if (l.matches == nil || l.matches(&record.KeyState)) && HasPrefix(a.prefixes, record.Key) {
				a.addEntry(reply, record.Key, &record.KeyState)
				entryCount++
				keyBytes += len(record.Key)
				a.listedBytes += entryBytes + len(record.Key)
			}
		}
		if !more {
			l.sequence, l.isDone = max(l.sequence, position), true
		}
	}
	return nil
}

// HasPrefix reports whether key starts with one of prefixes, which are those of a Request.
func HasPrefix(prefixes []string, key string) bool {
	index, isEqual := slices.BinarySearch(prefixes, key)
	return isEqual || index > 0 && strings.HasPrefix(key, prefixes[index-1])
}

func (a *answer) addEntry(reply *PartitionReply, key string, k *protocol.KeyState) {
	isAbstention := k.Abstention != protocol.ReplicaVoter && !mutation.IsDisabled("a feed reads a key on which a source abstains")
	if k.State.Marker == nil && !isAbstention {
		return
	}
	isChanging := k.Consensus.IsOpen() || k.Consensus != nil && !k.Consensus.Reserved.IsZero() ||
		slices.ContainsFunc(k.Fragments, func(f protocol.Fragment) bool { return f.Timestamp.IsZero() })
	entry := Entry{
		Key: key, Summary: summarizeState(&k.State), IsConfirmed: k.Confirmed == k.State.ID && !isAbstention,
		IsAbstention: isAbstention, IsChanging: isChanging,
	}
	if content := k.State.ID.WithoutTags(); content != k.State.ID && content == k.Confirmed.WithoutTags() {
		entry.ContentPosition = protocol.Position{Boot: a.boot, Sequence: a.server.GetContentSequence(key)}
	}
	reply.Entries = append(reply.Entries, entry)
}
