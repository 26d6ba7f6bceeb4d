package feed

import (
	"hash/maphash"
	"time"

	"ecstore/internal/protocol"
)

// A generation of loggedStates ends at either limit. At 32,000 changes a second, the 16 readers of a cluster then
// remember 8 to 16 s in about 20 MB.
const (
	maxGenerationKeys = 14_000
	maxGenerationAge  = 2 * time.Minute
)

// loggedStates remembers the latest event of the recently changed keys. A server lists a key again after each step of a
// change, and after its repair, which would otherwise repeat the event. A state counts as logged only if 128 bits match.
type loggedStates struct {
	seed maphash.Seed
	// current and previous are indexed by the hash of a key.
	current, previous map[uint64]loggedState
	// generationEnd is the uptime from which current takes no further key.
	generationEnd time.Duration
}

// loggedState has the hashes of a state with and without its tags.
type loggedState struct{ state, content uint64 }

func newLoggedStates() loggedStates { return loggedStates{seed: maphash.MakeSeed()} }

func (l *loggedStates) addState(key string, id *protocol.StateID, uptime time.Duration) {
	if l.current == nil || len(l.current) >= maxGenerationKeys || uptime >= l.generationEnd {
		l.previous, l.current, l.generationEnd = l.current, map[uint64]loggedState{}, uptime+maxGenerationAge
	}
	l.current[maphash.String(l.seed, key)] = loggedState{maphash.Comparable(l.seed, *id), maphash.Comparable(l.seed, id.WithoutTags())}
}

func (l *loggedStates) findState(key string) (_ loggedState, exists bool) {
	hash := maphash.String(l.seed, key)
	logged, exists := l.current[hash]
	if !exists {
		logged, exists = l.previous[hash]
	}
	return logged, exists
}

// hasState reports whether id is the state of the latest event of key.
func (l *loggedStates) hasState(key string, id *protocol.StateID) bool {
	logged, exists := l.findState(key)
	return exists && logged.state == maphash.Comparable(l.seed, *id)
}

// hasContent is hasState for a state without tags.
func (l *loggedStates) hasContent(key string, content *protocol.StateID) bool {
	logged, exists := l.findState(key)
	return exists && logged.content == maphash.Comparable(l.seed, *content)
}
