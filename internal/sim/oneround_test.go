package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpdateDesignsOnSeeds(t *testing.T) {
	defer func() { updateDesign = "two rounds" }()
	for _, updateDesign = range []string{"two rounds", "one round", "one round without retry"} {
		summary := Batch{FirstSeed: 1, SeedCount: 3000, WorkerCount: runtime.GOMAXPROCS(0), MaxFailures: 3000}.Run(t.Context())
		seeds := map[Check][]uint64{}
		for _, failure := range summary.Failures {
			seeds[failure.Check] = append(seeds[failure.Check], failure.Seed)
		}
		for check, failed := range seeds {
			t.Logf("%s: %s failed in %d seeds, first %d", updateDesign, check, len(failed), failed[0])
		}
		for _, name := range []string{"update: acknowledged", "update: had a cached state", "update: took one round", "update: requests"} {
			t.Logf("%s: %s: %d", updateDesign, name, summary.Counters[name])
		}
		require.Equal(t, updateDesign != "two rounds", len(seeds[CheckLinearizability]) > 0)
	}
}

func TestOneRoundUpdateTakesEffectTwice(t *testing.T) {
	defer func() { updateDesign = "two rounds" }()
	updateDesign = "one round"
	runScript(t, func(s *script) {
		s.config.evictionRate = 0
		late := s.hold(s.via(0, commitsTo(span(7, 13))))
		s.hold(s.via(0, repliesFrom(span(0, 2))))
		first := s.begin(0, requestUpdateTags)
		// The first attempt is on slots 0-6, and only four of their replies arrive.
		missed := s.hold(s.via(1, repliesFrom(span(10, 13))))
		s.requireState(s.begin(1, requestHead), s.v1, first)
		missed.discard()
		second := s.change(1, requestUpdateTags)
		s.requireState(s.begin(1, requestHead), s.v1, second)
		late.release()
		s.requireOutcome(first, outcomeSuccess)
		s.requireState(s.begin(1, requestHead), s.v1, first)
		s.checkLinearizability()
		require.NotNil(s.t, s.violation)
		s.violation, s.key.history = nil, nil
	})
}
