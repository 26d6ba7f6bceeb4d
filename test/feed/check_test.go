package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
)

// The checker shares no code with the feed. It relies on two properties of the test: each key has one client, which sends
// one change at a time, and all processes read one clock.

type changeKind string

const (
	kindPut    changeKind = "PUT"
	kindTag    changeKind = "TAG"
	kindDelete changeKind = "DELETE"
)

// change is one request of a client.
type change struct {
	kind changeKind
	// etag is that of the version which a PUT writes or a tag update follows. Each PUT has its own.
	etag           string
	start, end     time.Time
	isAcknowledged bool
}

// history has the changes of each key in their order.
type history map[string][]change

// findCause returns the index of the latest change that event includes, or -1 if no change can have led to it.
func findCause(changes []change, event *feedapi.Event) int {
	for index, c := range slices.Backward(changes) {
		isSameState := c.etag == event.ETag && (c.kind == kindDelete) == (event.Type == feedapi.TypeDeleted)
		if isSameState && !event.Time.Before(c.start.Truncate(time.Millisecond)) {
			return index
		}
	}
	return -1
}

// checkPages requires of the pages of one cursor that no event is invented or follows a newer one of its key, that no tag
// event hides a new version, and that each page's watermark is true.
func checkPages(h history, pages []feedapi.Page) (violations []string) {
	type acknowledgement struct {
		key   string
		index int
	}
	var pending []acknowledgement
	for key, changes := range h {
		for index, c := range changes {
			if c.isAcknowledged {
				pending = append(pending, acknowledgement{key, index})
			}
		}
	}
	slices.SortFunc(pending, func(a, b acknowledgement) int { return h[a.key][a.index].end.Compare(h[b.key][b.index].end) })
	latest := map[string]feedapi.Event{}
	for pageIndex, page := range pages {
		for _, event := range page.Events {
			previous, hasPrevious := latest[event.Key]
			if violation := checkEvent(h[event.Key], &previous, hasPrevious, &event); violation != "" {
				violations = append(violations, fmt.Sprintf("page %d: %s: %+v follows %+v; changes: %+v", pageIndex, violation, event, previous, h[event.Key]))
			}
			latest[event.Key] = event
		}
		for ; len(pending) > 0 && h[pending[0].key][pending[0].index].end.Before(page.Watermark); pending = pending[1:] {
			key, index := pending[0].key, pending[0].index
			if event, exists := latest[key]; !exists || findCause(h[key], &event) < index {
				violations = append(violations, fmt.Sprintf("page %d: missed: change %d of %q precedes the watermark %s, and the latest event is %+v; changes: %+v",
					pageIndex, index, key, page.Watermark, event, h[key]))
			}
		}
	}
	if len(pending) > 0 {
		violations = append(violations, fmt.Sprintf("unchecked: %d changes follow the last watermark", len(pending)))
	}
	return violations
}

func checkEvent(changes []change, previous *feedapi.Event, hasPrevious bool, event *feedapi.Event) (violation string) {
	cause := findCause(changes, event)
	isTagEvent := event.Type == feedapi.TypeTagged || event.Type == feedapi.TypeUntagged
	switch {
	case cause < 0 || isTagEvent && changes[cause].kind != kindTag:
		return "invented"
	case isTagEvent && previous.ETag != event.ETag:
		return "hidden PUT"
	case !hasPrevious:
		return ""
	case event.Sequencer < previous.Sequencer || cause < findCause(changes, previous):
		return "reversed"
	case event.Sequencer == previous.Sequencer && cause != findCause(changes, previous):
		return "reused sequencer"
	}
	return ""
}

// checkFinalStates requires that the last event of each key shows the object that the bucket has. etags has no entry for an
// absent key. The webhook's events are not checked for their order, which begins again at the stored cursor after a crash.
func checkFinalStates(etags map[string]string, events []feedapi.Event) (violations []string) {
	last := map[string]feedapi.Event{}
	for _, event := range events {
		last[event.Key] = event
	}
	for key, event := range last {
		if event.ETag != etags[key] {
			violations = append(violations, fmt.Sprintf("outdated: key %q has the ETag %q, and its last event is %+v", key, etags[key], event))
		}
	}
	for key, etag := range etags {
		if _, exists := last[key]; !exists {
			violations = append(violations, fmt.Sprintf("missed: key %q has the ETag %q and no event", key, etag))
		}
	}
	return violations
}

func TestCheckerFindsEachViolation(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1000+second, 0) }
	h := history{"a": {
		{kindPut, "e1", at(0), at(1), true}, {kindTag, "e1", at(2), at(3), true}, {kindPut, "e2", at(4), at(5), false}, {kindDelete, "", at(6), at(7), true},
	}}
	put := feedapi.Event{Key: "a", Type: feedapi.TypeCreated, ETag: "e1", Time: at(0), Sequencer: "10"}
	tag := feedapi.Event{Key: "a", Type: feedapi.TypeTagged, ETag: "e1", Time: at(2), Sequencer: "11"}
	deletion := feedapi.Event{Key: "a", Type: feedapi.TypeDeleted, Time: at(6), Sequencer: "30"}
	foreign, reused := put, tag
	foreign.ETag, reused.Sequencer = "e9", put.Sequencer
	page := func(watermark int64, events ...feedapi.Event) feedapi.Page {
		return feedapi.Page{Events: events, Watermark: at(watermark)}
	}
	require.Empty(t, checkPages(h, []feedapi.Page{page(2, put), page(6, put, tag), page(8, deletion)}))
	require.Empty(t, checkPages(h, []feedapi.Page{page(8, deletion)}), "the newest state includes all earlier changes")
	for expected, pages := range map[string][]feedapi.Page{
		"missed":           {page(4, put), page(8, deletion)},
		"reversed":         {page(0, put, deletion, put), page(8, deletion)},
		"invented":         {page(0, foreign), page(8, deletion)},
		"hidden PUT":       {page(4, tag), page(8, deletion)},
		"reused sequencer": {page(4, put, reused), page(8, deletion)},
		"unchecked":        {page(4, put, tag)},
	} {
		violations := checkPages(h, pages)
		require.Len(t, violations, 1, expected)
		require.Contains(t, violations[0], expected+":")
	}
	require.Empty(t, checkFinalStates(map[string]string{}, []feedapi.Event{put, deletion}))
	require.Len(t, checkFinalStates(map[string]string{}, []feedapi.Event{deletion, put}), 1)
	require.Len(t, checkFinalStates(map[string]string{"a": "e1"}, nil), 1)
}
