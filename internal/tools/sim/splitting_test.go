package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// replaysPerScore is the number of replays that a seed gets for each point of computeDifficulty.
const replaysPerScore = 30

// branchPoint reseeds a run before the random number with drawIndex.
type branchPoint struct {
	drawIndex int
	seed      uint64
}

// branchingSource is a rand.Source that follows branchPoints, in ascending order of drawIndex.
type branchingSource struct {
	rand.PCG
	drawIndex    int
	branchPoints []branchPoint
}

func (s *branchingSource) Uint64() uint64 {
	if len(s.branchPoints) > 0 && s.branchPoints[0].drawIndex == s.drawIndex {
		s.Seed(s.branchPoints[0].seed, seedStream)
		s.branchPoints = s.branchPoints[1:]
	}
	s.drawIndex++
	return s.PCG.Uint64()
}

// branch is one run, with its hardest request.
type branch struct {
	points                     []branchPoint
	score, firstDraw, lastDraw int
	violation                  *Violation
}

// TestSplittingFindsNoAvoidableRefusal replays each seed up to about its hardest request, continues with other random numbers, and
// keeps that run unless it is easier. Unlike hill climbing, this importance splitting yields only runs that a seed could produce.
func TestSplittingFindsNoAvoidableRefusal(t *testing.T) {
	if *searchSeedCount == 0 {
		t.Skip("requires -search-seeds, of at least some thousands")
	}
	var replayCount atomic.Uint64
	forEachSearchSeed(0, func(seed uint64) {
		best, random := runBranch([]branchPoint{{0, seed}}, nil), rand.New(rand.NewPCG(seed, 0))
		for replayIndex := 0; replayIndex < replaysPerScore*best.score && best.violation == nil; replayIndex++ {
			replayCount.Add(1)
			drawIndex := max(1, drawOne(random, best.firstDraw, best.firstDraw-random.IntN(300), best.firstDraw-random.IntN(3000), best.lastDraw,
				best.firstDraw+random.IntN(best.lastDraw-best.firstDraw+1)))
			points := slices.DeleteFunc(slices.Clone(best.points), func(p branchPoint) bool { return p.drawIndex >= drawIndex })
			if next := runBranch(append(points, branchPoint{drawIndex, random.Uint64()}), nil); next.score >= best.score || next.violation != nil {
				best = next
			}
		}
		if best.violation != nil {
			reportViolation(t, seed, best.violation, func(trace io.Writer) { runBranch(best.points, trace) })
		}
	})
	t.Logf("replay_count=%d", replayCount.Load())
	require.NotZero(t, replayCount.Load())
}

// runBranch omits the final checks, and seeds with few faults or requests.
func runBranch(points []branchPoint, trace io.Writer) (b branch) {
	source := &branchingSource{branchPoints: points}
	c := newRandomCluster(points[0].seed, rand.New(source), trace)
	defer func() { b.points, b.violation = points, c.violation }()
	defer c.stopTasks()
	defer c.recoverPanic()
	if c.config.maxFaultsInRound < 3 || c.config.roundCount*c.config.requestsPerRound < 18 {
		return b
	}
	c.intercept = func(m *message) bool {
		if m.call == nil || m.isReply || len(m.call.driver.calls) != 1 {
			return false
		}
		for _, r := range c.requests {
			if r.driver == m.call.driver && r.procedure == nil && r.condition == nil {
				firstDraw, onEnd := source.drawIndex, r.onEnd
				r.onEnd = func() {
					if score := r.computeDifficulty(); score >= b.score {
						b.score, b.firstDraw, b.lastDraw = score, firstDraw, source.drawIndex
					}
					if onEnd != nil {
						onEnd()
					}
				}
			}
		}
		return false
	}
	c.runRounds()
	return b
}

// computeDifficulty returns how near r has come to an avoidable refusal. The offsets make it positive for few seeds.
func (r *clientRequest) computeDifficulty() int {
	c, d := r.cluster, r.driver
	if r.outcome > outcomeNotFound || r.proxy.pausedUntil > r.proxy.convertUptime(d.deadline)-maxPromptLatency {
		return 0
	}
	reachable, hasFailedMidway := c.findReachable(r)
	elapsed := c.now - d.started
	roundCount, formerHolderCount := 0, 0
	for index, call := range d.calls {
		if index > 0 && call.sentAt > d.calls[index-1].sentAt {
			roundCount++
		}
		if call.slot >= protocol.SlotCount {
			formerHolderCount++
		}
	}
	score := min((protocol.AllSlots&^reachable).Count(), 4) + min(roundCount, 6)
	timeScore := score + int(elapsed/(200*time.Millisecond)) - 23
	score += r.countNeededRequests() + formerHolderCount + int(elapsed/time.Second) - 29
	if !r.kind.isRead() {
		score = 0
	}
	score = max(score, timeScore)
	if score <= 0 {
		return 0
	}
	if (hasFailedMidway || c.hasEpochChangedSince(r.started)) && (r.kind.isRead() || r.kind.isUpdate()) {
		score -= 4
	}
	for _, at := range c.findChangeTimes(r) {
		if c.findReason(r, c.buildViews(r, reachable, at), c.listSources(r, reachable, at)) != "" {
			return 0
		}
	}
	return score
}
