package policy

import (
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"ecstore/internal/s3api/s3err"
)

// patternSet matches a subject if any of its patterns does. The usual patterns need no automaton.
type patternSet struct {
	literals, prefixes []string
	wildcards          *automaton
}

// compilePatterns interprets * and ? only with hasWildcards.
func compilePatterns(patterns []string, hasWildcards bool) (set patternSet, err error) {
	var others []string
	for _, pattern := range patterns {
		switch index := strings.IndexAny(pattern, "*?"); {
		case strings.Contains(pattern, "${"):
			return set, s3err.NotImplemented.Errorf("policy variables are not supported in %.128q", pattern)
		case index < 0 || !hasWildcards:
			set.literals = append(set.literals, pattern)
		case pattern[index:] == "*":
			set.prefixes = append(set.prefixes, pattern[:index])
		default:
			others = append(others, pattern)
		}
	}
	if len(others) > 0 {
		set.wildcards = compileAutomaton(others)
	}
	return set, nil
}

func (s patternSet) isEmpty() bool { return len(s.literals)+len(s.prefixes) == 0 && s.wildcards == nil }

func (s patternSet) matchSubject(subject string) bool {
	return slices.Contains(s.literals, subject) ||
		slices.ContainsFunc(s.prefixes, func(prefix string) bool { return strings.HasPrefix(subject, prefix) }) ||
		s.wildcards != nil && s.wildcards.matchSubject(subject)
}

// CompileMatcher returns a function that reports whether a text matches any of patterns, which may contain * and ?.
func CompileMatcher(patterns []string) (func(string) bool, error) {
	set, err := compilePatterns(patterns, true)
	return set.matchSubject, err
}

// matchAll reports whether subject matches every one of conditions.
func matchAll(conditions []patternSet, subject string) bool {
	return !slices.ContainsFunc(conditions, func(condition patternSet) bool { return !condition.matchSubject(subject) })
}

func (s patternSet) getAutomatonSize() int {
	if s.wildcards == nil {
		return 0
	}
	return cap(s.wildcards.words) * int(unsafe.Sizeof(stateWord{}))
}

// automaton is a bit-parallel NFA (Shift-And) with one state per byte of its patterns. Each byte of a
// subject costs one step per 64 states, whatever the patterns are.
type automaton struct{ words []stateWord }

// stateWord describes 64 states.
type stateWord struct {
	initial, final uint64
	// enteredBy has, for each byte value, the states that it enters from their predecessors.
	enteredBy [256]uint64
	// afterStar states consume any byte, and afterQuestionMark states the continuation bytes of UTF-8.
	afterStar, afterQuestionMark uint64
}

func compileAutomaton(patterns []string) *automaton {
	a := &automaton{}
	var word *stateWord
	var bit uint64
	addState := func() {
		bit <<= 1
		if bit == 0 {
			a.words = append(a.words, stateWord{})
			word, bit = &a.words[len(a.words)-1], 1
		}
	}
	for _, pattern := range patterns {
		addState()
		word.initial |= bit
		for _, symbol := range []byte(pattern) {
			switch symbol {
			case '*':
				word.afterStar |= bit
			case '?':
				addState()
				word.afterQuestionMark |= bit
				for value := range word.enteredBy {
					if utf8.RuneStart(byte(value)) {
						word.enteredBy[value] |= bit
					}
				}
			default:
				addState()
				word.enteredBy[symbol] |= bit
			}
		}
		word.final |= bit
	}
	return a
}

func (a *automaton) matchSubject(subject string) bool {
	active := make([]uint64, 0, 16)
	for index := range a.words {
		active = append(active, a.words[index].initial)
	}
	for _, value := range []byte(subject) {
		var carry uint64
		for index, states := range active {
			word := &a.words[index]
			looping := word.afterStar
			if !utf8.RuneStart(value) {
				looping |= word.afterQuestionMark
			}
			active[index], carry = (states<<1|carry)&word.enteredBy[value]|states&looping, states>>63
		}
	}
	for index, states := range active {
		if states&a.words[index].final != 0 {
			return true
		}
	}
	return false
}
