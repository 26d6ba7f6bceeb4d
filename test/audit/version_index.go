package audit

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"time"
)

// never is the time of an event that the history lacks.
const never = time.Duration(math.MaxInt64)

// anyETag is the ETag of a refused copy, which has not reported what it has read.
const anyETag = "*"

// version is the result that one write or DELETE has or may have. RuleVersion and RuleFeed compare its times with those of the responses.
// They require no linearization, because a deletion or a tag update by ID changes the head and the entry of a version at different instants.
type version struct {
	write *Request
	// origins has write, or all refused changes with the same ETag if the history does not say which of them has made the version.
	origins []*Request
	// id is empty until a response names it, and etag is empty for a DELETE.
	id, etag string
	// A version follows every other whose orderEnd precedes its orderStart.
	orderStart, orderEnd time.Duration
	// visibleFrom is the end of the acknowledgement, or of an earlier response that shows the version.
	visibleFrom time.Duration
	// removalStart is the first start of a request that may delete the version, or drop it in a history interval.
	// deletedAt is the first acknowledgement of its deletion.
	removalStart, deletedAt time.Duration
	// tagUpdates has the acknowledged ones.
	tagUpdates []*Request
}

// mustExist reports whether v exists throughout the period from start to end.
func (v *version) mustExist(start, end time.Duration) bool {
	return v.visibleFrom < start && end < v.removalStart
}

func (v *version) hasETag(etag string) bool { return v.etag == etag || v.etag == anyETag && etag != "" }

// keyVersions is what the history says about the versions of one key.
type keyVersions struct {
	// versions is sorted by the starts of the writes.
	versions []*version
	byID     map[string]*version
	byETag   map[string][]*version
	// tagUpdates has every attempted one, by its value.
	tagUpdates    map[string]*Request
	isChangedByID bool
}

func (c *checker) getKey(key string) *keyVersions {
	if c.keys[key] == nil {
		c.keys[key] = &keyVersions{byID: map[string]*version{}, byETag: map[string][]*version{}, tagUpdates: map[string]*Request{}}
	}
	return c.keys[key]
}

// indexVersions sets c.keys. etags has the ETag of every written content.
func (c *checker) indexVersions(etags map[Content]string) {
	c.keys = map[string]*keyVersions{}
	requests := make([]*Request, len(c.history.Requests))
	var writes []*Request
	for index := range requests {
		r := &c.history.Requests[index]
		requests[index] = r
		if slices.Contains([]Kind{KindWrite, KindCopy, KindDelete, KindRestore}, r.Kind) && !r.Content.IsMultipart && (r.isSuccess() || r.isRefused()) {
			writes = append(writes, r)
		}
	}
	for _, attempts := range c.uploads {
		if write := mergeCompletions(attempts); write != nil {
			writes = append(writes, write)
		}
	}
	slices.SortFunc(writes, func(a, b *Request) int { return cmp.Compare(a.Start, b.Start) })
	for _, write := range writes {
		c.addVersion(write, cmp.Or(etags[write.Content], write.SourceETag))
	}
	slices.SortStableFunc(requests, func(a, b *Request) int { return cmp.Compare(a.End, b.End) })
	for _, r := range requests {
		for _, shown := range r.listShownVersions() {
			c.addObservation(r, shown)
		}
	}
	for _, r := range requests {
		c.getKey(r.Key).addChange(r)
	}
	if c.history.HistoryInterval > 0 {
		for _, k := range c.keys {
			k.addDrops(c.history)
		}
	}
}

func (c *checker) addVersion(write *Request, etag string) {
	if write.Kind == KindCopy {
		etag = cmp.Or(write.ETag, anyETag)
	}
	k := c.getKey(write.Key)
	v := &version{
		write: write, origins: []*Request{write}, etag: etag, orderStart: write.Start, orderEnd: write.getOrderEnd(),
		visibleFrom: never, removalStart: never, deletedAt: never,
	}
	if write.isSuccess() {
		v.visibleFrom, v.id = write.End, write.VersionID
	}
	if k.byID[v.id] != nil {
		c.report(RuleVersion, write, "another write has the same version ID")
	} else if v.id != "" {
		k.byID[v.id] = v
	}
	k.versions, k.byETag[etag] = append(k.versions, v), append(k.byETag[etag], v)
}

// listShownVersions returns the versions that the response of r shows with their ETags, or as delete markers.
func (r *Request) listShownVersions() []Entry {
	isObject := r.ETag != "" && (r.isSuccess() || r.Status == http.StatusNotModified)
	if isObject || r.IsDeleteMarker {
		return []Entry{{Key: r.Key, ETag: r.ETag, VersionID: r.VersionID}}
	}
	shown := r.Entries
	for _, event := range r.Events {
		shown = append(shown, event.getEntry())
	}
	return shown
}

// addObservation takes the responses in the order of their ends. The first one with an unknown ID assigns it to a write that has reported none.
func (c *checker) addObservation(r *Request, shown Entry) {
	k, rule := c.getKey(shown.Key), RuleVersion
	if r.Kind == KindFeed {
		rule = RuleFeed
	}
	if shown.VersionID == "" {
		if same := k.byETag[shown.ETag]; len(same) == 1 && shown.ETag != "" {
			same[0].visibleFrom = min(same[0].visibleFrom, r.End)
		}
		return
	}
	v := k.byID[shown.VersionID]
	if v == nil {
		v = k.assignID(shown, r.End)
	}
	if v == nil || !v.hasETag(shown.ETag) {
		c.report(rule, r, "no write has made %+v, or one has made two versions", shown)
		return
	}
	v.visibleFrom = min(v.visibleFrom, r.End)
}

// assignID returns nil if no write that has started by end can have made shown.
func (k *keyVersions) assignID(shown Entry, end time.Duration) *version {
	candidates := slices.DeleteFunc(slices.Clone(k.versions), func(v *version) bool {
		return !v.hasETag(shown.ETag) || v.write.isSuccess() && v.write.VersionID != ""
	})
	index := slices.IndexFunc(candidates, func(v *version) bool { return v.id == "" && v.write.Start <= end })
	if index < 0 {
		return nil
	}
	if len(candidates) > 1 && len(candidates[0].origins) == 1 {
		var origins []*Request
		var orderEnd time.Duration
		for _, v := range candidates {
			origins, orderEnd = append(origins, v.write), max(orderEnd, v.orderEnd)
		}
		for _, v := range candidates {
			v.origins, v.orderStart, v.orderEnd, v.visibleFrom = origins, origins[0].Start, orderEnd, never
		}
	}
	v := candidates[index]
	v.id, k.byID[shown.VersionID] = shown.VersionID, v
	return v
}

// addChange adds a tag update or the deletion of a version.
func (k *keyVersions) addChange(r *Request) {
	k.isChangedByID = k.isChangedByID || r.isChangeByID()
	v := k.byID[cmp.Or(r.RequestedID, r.VersionID)]
	switch {
	case r.Kind == KindTag && (r.isSuccess() || r.isRefused()):
		k.tagUpdates[r.Value] = r
		if v != nil && r.isSuccess() {
			v.tagUpdates = append(v.tagUpdates, r)
		}
	case r.Kind == KindDeleteVersion && v != nil:
		v.removalStart = min(v.removalStart, r.Start)
		if r.isSuccess() {
			v.deletedAt = min(v.deletedAt, r.End)
		}
	}
}

// addDrops lets each write drop the versions that it can have replaced within their history interval. A DELETE and a restore drop none.
func (k *keyVersions) addDrops(history *History) {
	getIntervalIndex := func(elapsed time.Duration) int64 {
		return history.Started.Add(elapsed).UnixNano() / int64(history.HistoryInterval)
	}
	for _, v := range k.versions {
		// A write that starts after keptAt follows a change that has kept v.
		keptAt, intervalIndex := never, getIntervalIndex(v.orderEnd)
		for _, next := range k.versions {
			if next == v || next.orderEnd < v.orderStart {
				continue
			}
			if next.write.Start > keptAt || getIntervalIndex(next.write.Start) > intervalIndex && !history.HasClockSkew {
				break
			}
			if slices.ContainsFunc(next.origins, func(r *Request) bool { return r.Kind == KindWrite || r.Kind == KindCopy }) {
				v.removalStart = min(v.removalStart, next.write.Start)
				break
			}
			if next.write.isSuccess() && next.write.Start > v.orderEnd {
				keptAt = min(keptAt, next.write.End)
			}
		}
	}
}

// mayBeCurrent reports whether shown can have been the current state at some time from start to end. Without an ID, shown stands for
// each version with its ETag. With neither, it stands for an absent key too.
func (k *keyVersions) mayBeCurrent(shown Entry, start, end time.Duration) bool {
	minOrderEnd := time.Duration(-1)
	for _, v := range k.versions {
		if v.mustExist(start, end) {
			minOrderEnd = max(minOrderEnd, v.orderStart)
		}
	}
	isPossible := func(v *version) bool { return v.orderStart <= end && v.orderEnd >= minOrderEnd && v.deletedAt >= start }
	if shown.VersionID != "" {
		// addObservation has reported an unknown ID, unless the response lacks the ETag.
		v := k.byID[shown.VersionID]
		return v == nil || isPossible(v)
	}
	return shown.ETag == "" && minOrderEnd < 0 || slices.ContainsFunc(k.versions, func(v *version) bool { return v.hasETag(shown.ETag) && isPossible(v) })
}
