package feed

import (
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
)

// settleDelay lets the changes that a scan has met in progress finish, so that few keys need a read.
const settleDelay = 100 * time.Millisecond

// keyVotes is what the sources have reported about one key in one round.
type keyVotes struct {
	key string
	// voted holds the slots that have reported the key, and newest merges their first reports.
	voted  protocol.SlotSet
	newest protocol.StateID
	// committed merges the confirmed reports, and the result of a read.
	committed                 Summary
	hasAbstention, isChanging bool
	// loggedContent is a state without tags that a source had confirmed at its cursor in the checkpoint, or zero.
	loggedContent protocol.StateID
	// isCurrent says that committed was current during the round.
	isCurrent bool
	// isLogged says that the feed already has newest.
	isLogged bool
}

func (k *keyVotes) addEntry(slot protocol.Slot, entry *Entry, isListed bool) {
	// A later report can only add a change that began during the round, unless a listing has passed it.
	if isListed || !k.voted.Contains(slot) {
		k.newest.Merge(&entry.ID)
		k.hasAbstention, k.isChanging = k.hasAbstention || entry.IsAbstention, k.isChanging || entry.IsChanging
	}
	k.voted.Add(slot)
	if entry.IsConfirmed || mutation.IsDisabled("a feed logs only committed states") {
		k.committed.merge(&entry.Summary)
	}
}

// isDecided reports whether every vote so far is covered by a committed state.
func (k *keyVotes) isDecided() bool { return !k.hasAbstention && k.committed.ID.Covers(&k.newest) }

// decideKeys finds a current, committed state of each reported key. One source's confirmed state would be committed too, but
// could be older than an event of an earlier round.
func (r *Reader) decideKeys(round *Round) {
	var queries []query
	for index := range round.partitions {
		if p := &round.partitions[index]; !p.hasFailed {
			queries = appendQueries(queries, p, r.collectVotes(p))
		}
	}
	if len(queries) == 0 {
		return
	}
	r.host.Sleep(settleDelay)
	r.sendQueries(queries)
	for index := range queries {
		q := &queries[index]
		if r.assessReply(q) == SuitabilityNone {
			q.partition.hasFailed = true
		} else {
			q.partition.addReply(q.slot, q.reply, false)
		}
	}
	r.readUndecidedKeys(round)
}

// collectVotes returns the keys that the scans leave open.
func (r *Reader) collectVotes(p *partitionRound) (openKeys []string) {
	for slot := range p.scanned.All() {
		p.addReply(slot, p.replies[slot], true)
	}
	for index := range p.keys {
		k := &p.keys[index]
		hasAllVotes := k.voted == p.scanned || mutation.IsDisabled("an event has the votes of all sources")
		k.isLogged = !k.hasAbstention && r.logged.hasState(k.key, &k.newest)
		k.isCurrent = hasAllVotes && k.isDecided() && !k.isChanging
		if !k.isLogged && !k.isCurrent {
			openKeys = append(openKeys, k.key)
		}
	}
	return openKeys
}

func appendQueries(queries []query, p *partitionRound, keys []string) []query {
	if len(keys) == 0 {
		return queries
	}
	for slot := range p.scanned.All() {
		request := PartitionRequest{Partition: p.Partition, Epoch: p.assignment.Epoch, Accepted: SuitabilityNoCursor, Keys: keys}
		queries = append(queries, query{partition: p, slot: slot, request: request})
	}
	return queries
}

func (p *partitionRound) addReply(slot protocol.Slot, reply *PartitionReply, isListed bool) {
	p.reclaimed = p.reclaimed.Max(reply.Reclaimed)
	if p.keyIndexes == nil && len(reply.Entries) > 0 {
		p.keyIndexes, p.keys = make(map[string]int, len(reply.Entries)), slices.Grow(p.keys, len(reply.Entries))
	}
	cursor := p.Cursors.Positions[p.assignment.Nodes[slot]]
	for index := range reply.Entries {
		entry := &reply.Entries[index]
		keyIndex, exists := p.keyIndexes[entry.Key]
		if !exists {
			keyIndex = len(p.keys)
			p.keyIndexes[entry.Key], p.keys = keyIndex, append(p.keys, keyVotes{key: entry.Key})
		}
		k := &p.keys[keyIndex]
		k.addEntry(slot, entry, isListed)
		precedesCheckpoint := entry.ContentPosition.Boot == cursor.Boot && entry.ContentPosition.Sequence <= cursor.Sequence
		if entry.ContentPosition.Boot != 0 && (precedesCheckpoint || mutation.IsDisabled("a tag event needs content that was confirmed before the checkpoint")) {
			k.loggedContent = entry.ID.WithoutTags()
		}
	}
}

// readUndecidedKeys follows the query, after which all sources have voted on every open key. An unconfirmed state may be
// committed or belong to a failed change, which only a read can tell.
func (r *Reader) readUndecidedKeys(round *Round) {
	type openKey struct {
		partition *partitionRound
		votes     *keyVotes
	}
	var openKeys []openKey
	var keys []string
	for index := range round.partitions {
		p := &round.partitions[index]
		for keyIndex := range p.keys {
			k := &p.keys[keyIndex]
			k.isCurrent = k.isDecided() || mutation.IsDisabled("a feed reads an unconfirmed key")
			if !p.hasFailed && !k.isLogged && !k.isCurrent {
				openKeys, keys = append(openKeys, openKey{p, k}), append(keys, k.key)
			}
		}
	}
	for start := 0; start < len(keys); start += maxConcurrentReads {
		batch := keys[start:min(start+maxConcurrentReads, len(keys))]
		reads := make([]read.Read, len(batch))
		r.host.RunOperations(batch, func(index int, route quorum.Route) quorum.Operation {
			reads[index].Init(route, read.Options{})
			return &reads[index]
		})
		successCount := 0
		for index := range reads {
			if operation, open := &reads[index], openKeys[start+index]; operation.IsDone() && operation.Err() == nil {
				open.partition.addRead(open.votes, operation)
				successCount++
			}
		}
		if successCount == 0 {
			return // Each further batch could take a deadline too, and delay the events of all partitions.
		}
	}
}

// maxConcurrentReads bounds the reads that one Reader runs at once.
const maxConcurrentReads = 256

func (p *partitionRound) addRead(k *keyVotes, operation *read.Read) {
	k.isCurrent = true
	if result := operation.Result(); result.Marker != nil {
		k.committed.merge(new(summarizeState(result)))
	} else {
		// Whatever a source has confirmed was deleted since, by a tombstone that is gone.
		k.committed, p.reclaimed = Summary{}, p.reclaimed.Max(operation.GetAbsentReclaimed())
	}
}

// addEvents also replaces the undecided keys of p. A failed change can take effect without any change of the sources' records, so
// its key stays undecided for as long as a source has its marker.
func (r *Reader) addEvents(round *Round, p *partitionRound) {
	p.undecidedKeys = nil
	for index := range p.keys {
		k := &p.keys[index]
		if k.isLogged {
			continue
		}
		if !k.isCurrent || !k.isDecided() && !mutation.IsDisabled("a feed asks again for an uncommitted state") {
			p.undecidedKeys = append(p.undecidedKeys, k.key)
		}
		if !k.isCurrent {
			p.isIncomplete = p.isIncomplete || !mutation.IsDisabled("a failed read stops the checkpoint of a feed")
		} else if !k.committed.ID.Version.IsZero() && !r.logged.hasState(k.key, &k.committed.ID) {
			round.Events = append(round.Events, Event{Key: k.key, Kind: r.classifyState(k), Summary: k.committed})
		}
	}
}
