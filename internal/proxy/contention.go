package proxy

import "sync/atomic"

// contendedStreakLength makes a key contended. Its reads then run one round at a time, and ask all
// slots at once, as they would after their first replies.
const contendedStreakLength = 2

// overwriteStreak counts the latest consecutive reads of a key that met a version other than the cached one, and
// that five votes did not decide.
type overwriteStreak struct{ length atomic.Int32 }

func (s *overwriteStreak) isContended() bool {
	return s != nil && s.length.Load() >= contendedStreakLength
}

// observeRead does nothing on a nil streak.
func (s *overwriteStreak) observeRead(isOverwritten bool) {
	switch {
	case s == nil:
	case isOverwritten:
		s.length.Store(min(s.length.Load()+1, contendedStreakLength))
	default:
		s.reset()
	}
}

func (s *overwriteStreak) reset() { s.length.Store(0) }
