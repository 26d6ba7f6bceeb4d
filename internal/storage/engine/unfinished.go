package engine

import (
	"fmt"

	"ecstore/internal/protocol"
)

// A store cannot tell the fragment of a failed write from that of an acknowledged one whose commit it has missed, and
// repair collects them only while all slots vote. A fixed limit would therefore keep a key unwritable after an outage.
const (
	// A key with throttledFragmentCount non-durable fragments above the grace period may have only
	// maxRecentFragmentCount younger ones. Those of successful writes become durable, and do not count.
	throttledFragmentCount = 1024
	maxRecentFragmentCount = 16
)

// refuseExcessFragments slows the growth of a key whose writers fail without discarding their fragments.
func (s *Store) refuseExcessFragments(operations []*operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var addedCounts map[*entry]int
	for _, o := range operations {
		if o.err != nil || o.entry == nil || o.Mutation.Kind != protocol.MutationLand || len(o.entry.state.Fragments) < throttledFragmentCount {
			continue
		}
		state, landed := &o.entry.state, &o.Mutation.Fragment
		oldCount, recentCount := 0, addedCounts[o.entry]
		for index := range state.Fragments {
			switch f := &state.Fragments[index]; {
			case !f.Timestamp.IsZero():
			case f.Landed.Boot == landed.Landed.Boot && f.GetAge(landed.Landed) <= s.options.GracePeriod:
				recentCount++
			default:
				oldCount++
			}
		}
		if oldCount >= throttledFragmentCount && recentCount >= maxRecentFragmentCount && landed.Version != state.State.ID.Version.ID {
			o.err = fmt.Errorf("%w: the key has unfinished_fragment_count=%d", ErrOverloaded, oldCount+recentCount)
			continue
		}
		if addedCounts == nil {
			addedCounts = make(map[*entry]int)
		}
		addedCounts[o.entry]++
	}
}
