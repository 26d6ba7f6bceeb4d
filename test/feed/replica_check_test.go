package feed

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// observation is one read of a key in the replica. Those of one key do not overlap.
type observation struct {
	// etag is empty for an absent key, and tag unless the object has one.
	etag, tag string
	end       time.Time
	// watermark is a time before which the replicator had claimed all changes of the key, when the read began.
	watermark time.Time
}

// matchesChange reports whether o shows the state after changes[index], or with -1 the state before the first change.
func (o *observation) matchesChange(changes []change, index int) bool {
	if index < 0 {
		return o.etag == ""
	}
	expectedTag := ""
	if changes[index].kind == kindTag {
		expectedTag = strconv.Itoa(index)
	}
	return changes[index].etag == o.etag && o.tag == expectedTag && changes[index].start.Before(o.end)
}

// findChange returns the lowest index from first on that o matches.
func (o *observation) findChange(changes []change, first int) (index int, isFound bool) {
	for index := first; index < len(changes); index++ {
		if o.matchesChange(changes, index) {
			return index, true
		}
	}
	return 0, false
}

// checkReplica requires that the observations of each key show states of its history, in their order, and none that precedes a
// change which was acknowledged before its watermark.
func checkReplica(h history, observations map[string][]observation) (violations []string) {
	for key, sequence := range observations {
		changes, reached := h[key], -1
		for _, o := range sequence {
			required := reached
			for index, c := range changes {
				if c.isAcknowledged && c.end.Before(o.watermark) {
					required = max(required, index)
				}
			}
			if index, isFound := o.findChange(changes, required); isFound {
				reached = index
				continue
			}
			violation := "invented"
			if _, isFound := o.findChange(changes, reached); isFound {
				violation = "missed"
			} else if _, isFound := o.findChange(changes, -1); isFound {
				violation = "reversed"
			}
			violations = append(violations, fmt.Sprintf("%s: key %q has %+v after change %d; changes: %+v", violation, key, o, reached, changes))
			break
		}
	}
	return violations
}

func TestReplicaCheckerFindsEachViolation(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1000+second, 0) }
	h := history{"a": {
		{kindPut, "e1", at(0), at(1), true}, {kindTag, "e1", at(2), at(3), true}, {kindDelete, "", at(4), at(5), true}, {kindPut, "e2", at(6), at(7), false},
	}}
	observe := func(etag, tag string, watermark int64) observation {
		return observation{etag, tag, at(9), at(watermark)}
	}
	check := func(sequence ...observation) []string {
		return checkReplica(h, map[string][]observation{"a": sequence})
	}
	require.Empty(t, check(observe("", "", 0), observe("e1", "", 2), observe("e1", "1", 4), observe("", "", 8), observe("e2", "", 8)))
	for expected, violations := range map[string][]string{
		"missed":              check(observe("e1", "", 4)),
		"reversed":            check(observe("e1", "1", 0), observe("e1", "", 0)),
		"reversed: key \"a\"": check(observe("e1", "", 0), observe("", "", 0), observe("e1", "1", 0)),
		"invented":            check(observe("e2", "1", 0)),
	} {
		require.Len(t, violations, 1, expected)
		require.Contains(t, violations[0], expected)
	}
}
