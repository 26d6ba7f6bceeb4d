package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// listNewerNoncurrent returns the noncurrent versions that the key of older now has above it. It shares no code with the package.
func (s *simulation) listNewerNoncurrent(older *version) (newer []*version) {
	head := s.states[older.headKey]
	for _, v := range s.versions {
		isBetween := v.id.Compare(older.id) > 0 && v.id.Compare(head.GetEnvelope().HistoryID) < 0
		if v.headKey == older.headKey && head.IsLive() && isBetween && s.findStored(v) != nil {
			newer = append(newer, v)
		}
	}
	return newer
}

// countVersions checks the count that decides NewerNoncurrentVersions. The key must have had that many newer noncurrent
// versions at one instant of the request, and the count must include those that it has had throughout.
func (r *request) countVersions() {
	var candidates []*version
	for _, v := range r.versions {
		if v.headKey == r.history.HeadKey {
			candidates = append(candidates, v)
		}
	}
	older, maxCount := drawOne(r.random, candidates...), drawOne(r.random, 1, 2, 100)
	lasting := r.listNewerNoncurrent(older)
	peakCount, yield := len(lasting), r.yield
	r.yield = func() {
		yield()
		newer := r.listNewerNoncurrent(older)
		peakCount = max(peakCount, len(newer))
		lasting = slices.DeleteFunc(lasting, func(v *version) bool { return !slices.Contains(newer, v) })
	}
	count, err := CountNewerVersions(r.simulatedKeys, older.headKey, older.id, int64(maxCount))
	if err == nil && (int(count) > min(peakCount, maxCount) || int(count) < min(len(lasting), maxCount)) {
		r.fail("version %+v has count=%d with max_count=%d, expected from %d to %d", *older, count, maxCount, len(lasting), peakCount)
	}
}

//mutation:requires a count of newer versions omits the current one
func TestCountOfNewerVersionsInRandomSchedules(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		s := newSimulation(seed)
		s.requestKinds, s.requestWeights = append(slices.Clone(s.requestKinds), (*request).countVersions), append(s.requestWeights, 3)
		s.runRounds()
		require.NoError(t, s.violation, "replay with -run CountOfNewerVersions -first-seed %d -seeds 1", seed)
	}
}
