package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/history"
)

func TestPunctualRefusalRequiresItsOwnLateAnswer(t *testing.T) {
	type scenario struct {
		refusal, answer history.Operation
		pausedCount     int
	}
	for name, modifyScenario := range map[string]func(*scenario){
		"match":                func(*scenario) {},
		"no outage":            func(s *scenario) { s.pausedCount = 4 },
		"timeout":              func(s *scenario) { s.refusal.Outcome = history.Timeout },
		"both refused":         func(s *scenario) { s.answer.Outcome = history.Refused },
		"punctual answer":      func(s *scenario) { s.answer.LatenessMicroseconds = 50_000 },
		"other proxy":          func(s *scenario) { s.answer.Endpoint = 1 },
		"answer is a read":     func(s *scenario) { s.answer.Kind = history.Get },
		"answer ended earlier": func(s *scenario) { s.answer.End = s.refusal.End - 1 },
		"answer started later": func(s *scenario) { s.answer.Start = s.refusal.Start + 1 },
	} {
		s := scenario{
			refusal:     history.Operation{Kind: history.Put, Outcome: history.Refused, Start: 27 * time.Second, End: 28 * time.Second},
			answer:      history.Operation{Kind: history.UpdateTags, Start: 26 * time.Second, End: 29 * time.Second, LatenessMicroseconds: 1_000_000},
			pausedCount: 5,
		}
		modifyScenario(&s)
		rules := &classifier{events: newEvents(Pause, 0, s.pausedCount, 0), timeout: 10 * time.Second}
		for _, event := range rules.events {
			rules.serverProcesses = append(rules.serverProcesses, event.Process)
		}
		matcher := newBacklogMatcher(rules, slices.Values([]*history.Operation{&s.answer, &s.refusal}))
		require.Equal(t, name == "match", matcher.matchRefusal(&s.refusal), name)
		require.False(t, matcher.matchRefusal(&s.refusal), "%s: one answer matched two refusals", name)
	}
}
