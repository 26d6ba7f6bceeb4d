package audit

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"
)

// feedChecker applies RuleFeed.
type feedChecker struct {
	*checker
	// obligations has the requests whose results the feed must deliver, in the order of their ends.
	obligations []*Request
	// firstDeliveries has the end of the first page with each state, whichever consumer has got it.
	firstDeliveries map[stateID]time.Duration
}

type stateID struct{ key, sequencer string }

// checkFeed takes the last page of a consumer as the end of the feed if it follows all other requests.
func (c *checker) checkFeed() {
	f := &feedChecker{checker: c, firstDeliveries: map[stateID]time.Duration{}}
	consumers := map[string][]*Request{}
	for index := range c.history.Requests {
		r := &c.history.Requests[index]
		if r.Kind == KindFeed && r.isSuccess() {
			consumers[r.Value] = append(consumers[r.Value], r)
		} else if r.isFeedObligation() {
			f.obligations = append(f.obligations, r)
		}
		for _, event := range r.Events {
			id := stateID{event.Key, event.Sequencer}
			f.firstDeliveries[id] = min(cmp.Or(f.firstDeliveries[id], never), r.End)
		}
	}
	slices.SortFunc(f.obligations, func(a, b *Request) int { return cmp.Compare(a.End, b.End) })
	for _, pages := range consumers {
		f.checkPath(f.findPath(pages))
	}
}

// isFeedObligation includes the reads, because a failed change gets its event at the latest when a read has returned it.
func (r *Request) isFeedObligation() bool {
	switch r.Kind {
	case KindGet, KindHead:
		return r.RequestedID == "" && (r.isSuccess() || r.Status == http.StatusNotFound)
	case KindWrite, KindCopy, KindDelete, KindRestore, KindDeleteVersion, KindTag, KindHeader, KindMetadata:
		return r.isSuccess()
	}
	return false
}

// findPath returns the pages whose cursors lead from the start of the feed to the last of pages. It omits those that a Resume has discarded.
func (f *feedChecker) findPath(pages []*Request) (path []*Request) {
	for _, page := range slices.Backward(pages) {
		if len(path) == 0 || page.NextCursor == path[len(path)-1].Cursor {
			path = append(path, page)
		}
	}
	slices.Reverse(path)
	if path[0].Cursor != oldestCursor {
		f.report(RuleFeed, path[0], "no page has returned the stored cursor")
		return nil
	}
	return path
}

// checkPath treats the latest event of each key as a read that began at the watermark.
func (f *feedChecker) checkPath(path []*Request) {
	latestEvents, pending := map[string]Event{}, f.obligations
	var watermark time.Duration
	for index, page := range path {
		for _, event := range page.Events {
			f.checkEvent(page, latestEvents[event.Key], event, watermark)
			latestEvents[event.Key] = event
		}
		f.EventCount += len(page.Events)
		if index == len(path)-1 && len(pending) > 0 && pending[len(pending)-1].End < page.Start {
			watermark = page.End
		} else if !f.history.HasClockSkew && !page.Watermark.IsZero() {
			watermark = max(watermark, page.Watermark.Sub(f.history.Started))
		}
		isChecked := map[string]bool{}
		for ; len(pending) > 0 && pending[0].End < watermark; pending = pending[1:] {
			r, event := pending[0], latestEvents[pending[0].Key]
			isOutdated := !isChecked[r.Key] && !f.getKey(r.Key).mayBeCurrent(event.getEntry(), watermark, page.End)
			if isOutdated || f.precedesRequest(event, r) {
				f.report(RuleFeed, r, "consumer=%s has only %+v at watermark=%v", page.Value, event, watermark)
			}
			isChecked[r.Key] = true
		}
	}
}

func (e Event) getEntry() Entry { return Entry{Key: e.Key, ETag: e.ETag, VersionID: e.VersionID} }

// checkEvent takes the zero Event as previous for the first one of a key. watermark is that of the preceding pages.
func (f *feedChecker) checkEvent(page *Request, previous, event Event, watermark time.Duration) {
	k := f.getKey(event.Key)
	if same := k.byETag[previous.ETag]; len(same) == 1 && previous.ETag != "" && !k.isChangedByID {
		if next := k.byETag[event.ETag]; len(next) == 1 && event.ETag != "" && next[0].orderEnd < same[0].orderStart {
			f.report(RuleFeed, page, "%+v is an older version than %+v", event, previous)
		}
	}
	isSameVersion := event.ETag == previous.ETag && event.VersionID == previous.VersionID
	switch {
	case event.Sequencer < previous.Sequencer, event.Sequencer == previous.Sequencer && !isSameVersion:
		f.report(RuleFeed, page, "the sequencer of %+v is not above that of %+v", event, previous)
	case strings.HasPrefix(event.Type, "ObjectTagging:") && !isSameVersion:
		f.report(RuleFeed, page, "the tag event %+v hides the creation of its version after %+v", event, previous)
	case strings.HasPrefix(event.Type, "ObjectRemoved:") != (event.ETag == ""):
		f.report(RuleFeed, page, "the type of %+v does not fit its ETag", event)
	case !k.mayBeCurrent(event.getEntry(), watermark, page.End):
		f.report(RuleFeed, page, "the key has not had the state %+v since watermark=%v", event, watermark)
	}
}

// precedesRequest reports whether event is older than a result of r that no ETag identifies: an update, or the absence of the key.
func (f *feedChecker) precedesRequest(event Event, r *Request) bool {
	k := f.getKey(r.Key)
	switch {
	case r.Status == http.StatusNotFound:
		same := k.byETag[event.ETag]
		return event.ETag != "" && !k.isChangedByID && len(same) == 1 && same[0].visibleFrom < r.Start
	case r.Kind == KindTag && r.RequestedID == "", r.Kind == KindHeader, r.Kind == KindMetadata:
		return f.firstDeliveries[stateID{event.Key, event.Sequencer}] < r.Start
	}
	return false
}
