package audit

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"
)

// checkVersions applies RuleVersion.
func (c *checker) checkVersions() {
	for index := range c.history.Requests {
		switch r := &c.history.Requests[index]; r.Kind {
		case KindListVersions:
			c.checkVersionListing(r)
		case KindList:
			c.checkListedCurrentVersions(r)
		case KindGet, KindHead, KindGetTags, KindTag, KindRestore:
			c.checkVersionRead(r)
		case KindWrite, KindCopy, KindDelete:
			if r.isSuccess() && r.VersionID == "" && !c.mayLackVersionID(r) {
				c.report(RuleVersion, r, "the response has no version ID")
			}
		}
	}
}

// mayLackVersionID reports whether r has had to send its headers after 50 s, or repeats a completion whose version may have been dropped.
func (c *checker) mayLackVersionID(r *Request) bool {
	if r.HasEarlyStatus && r.End-r.Start >= 50*time.Second {
		return true
	}
	if r.Kind != KindWrite || !r.Content.IsMultipart || c.history.HistoryInterval == 0 {
		return false
	}
	// The version needs an earlier attempt that can have written it, and another write that can have followed that attempt.
	return slices.ContainsFunc(c.uploads[r.Content], func(attempt *Request) bool {
		if attempt == r || attempt.Kind != KindWrite || attempt.Start >= r.End || attempt.hasFailedCondition() {
			return false
		}
		return slices.ContainsFunc(c.history.Requests, func(other Request) bool {
			return other.Key == r.Key && other.Content != r.Content && slices.Contains([]Kind{KindWrite, KindCopy, KindRestore}, other.Kind) &&
				other.Start < r.End && (other.isRefused() || other.isSuccess() && other.End >= attempt.Start)
		})
	})
}

// checkVersionRead takes each request whose response says whether one version exists.
func (c *checker) checkVersionRead(r *Request) {
	k := c.getKey(r.Key)
	isAbsent := r.Status == http.StatusNotFound && !r.IsDeleteMarker
	if !isAbsent && !r.IsDeleteMarker && !r.isSuccess() && r.Status != http.StatusNotModified {
		return
	}
	// RuleOrder checks the current version of the other keys.
	if r.RequestedID == "" && k.isChangedByID && !k.mayBeCurrent(Entry{ETag: r.ETag, VersionID: r.VersionID}, r.Start, r.End) {
		c.report(RuleVersion, r, "the response does not show the current version")
	}
	if !isAbsent && r.Kind != KindRestore && (r.VersionID == "" || r.RequestedID != "" && r.RequestedID != r.VersionID) {
		c.report(RuleVersion, r, "the response lacks the ID of the requested version")
	}
	switch v := k.byID[cmp.Or(r.RequestedID, r.VersionID)]; {
	case v == nil:
	case isAbsent:
		if v.mustExist(r.Start, r.End) {
			c.report(RuleVersion, r, "the version of {%v} is lost", v.write)
		}
	case v.deletedAt < r.Start:
		c.report(RuleVersion, r, "the version was deleted at %v", v.deletedAt)
	case !r.isSuccess() || r.Kind == KindTag || r.Kind == KindRestore:
	case !k.mayHaveTag(v, r.Tag, r.Start, r.End, map[*Request]bool{}):
		c.report(RuleVersion, r, "the tag is outdated or belongs to another version")
	case r.Kind != KindGetTags && !slices.ContainsFunc(k.versions, func(other *version) bool { return other.hasETag(r.ETag) && other.write.Value == r.Header }):
		c.report(RuleVersion, r, "no write of these bytes has this header")
	}
}

// mayHaveTag reports whether v can have had tag at some time from start to end. visited has the restores that the search has followed.
func (k *keyVersions) mayHaveTag(v *version, tag string, start, end time.Duration, visited map[*Request]bool) bool {
	isReplaced := func(orderEnd time.Duration) bool {
		return slices.ContainsFunc(v.tagUpdates, func(later *Request) bool { return later.Start > orderEnd && later.End < start })
	}
	if update := k.tagUpdates[tag]; update != nil && update.Start <= end && cmp.Or(update.RequestedID, update.VersionID, v.id) == v.id && !isReplaced(update.getOrderEnd()) {
		return true
	}
	return !isReplaced(-1) && slices.ContainsFunc(v.origins, func(origin *Request) bool {
		if origin.Kind != KindRestore {
			return origin.Value == tag
		}
		source, wasVisited := k.byID[origin.RequestedID], visited[origin]
		visited[origin] = true
		return source != nil && !wasVisited && k.mayHaveTag(source, tag, origin.Start, origin.getOrderEnd(), visited)
	})
}

func (c *checker) checkVersionListing(r *Request) {
	if !r.isSuccess() {
		return
	}
	listed := map[*version]bool{}
	var minOrderEnd time.Duration
	for index, entry := range r.Entries {
		if index == 0 || entry.Key != r.Entries[index-1].Key {
			minOrderEnd = never
			if !entry.IsLatest {
				c.report(RuleVersion, r, "the first version of its key is not the latest: %+v", entry)
			}
		}
		switch v := c.getKey(entry.Key).byID[entry.VersionID]; {
		case v == nil:
		case listed[v]:
			c.report(RuleVersion, r, "%+v is listed twice", entry)
		case v.deletedAt < r.Start:
			c.report(RuleVersion, r, "%+v was deleted at %v", entry, v.deletedAt)
		case v.orderStart > minOrderEnd:
			c.report(RuleVersion, r, "%+v follows an older version", entry)
			fallthrough
		default:
			listed[v], minOrderEnd = true, min(minOrderEnd, v.orderEnd)
		}
	}
	c.KeptVersionCount = 0
	for key, k := range c.keys {
		if !strings.HasPrefix(key, r.Key) {
			continue
		}
		for _, v := range k.versions {
			if !v.mustExist(r.Start, r.End) {
				continue
			}
			c.KeptVersionCount++
			if !listed[v] {
				c.report(RuleVersion, r, "the listing omits version_id=%s of {%v}", v.id, v.write)
			}
		}
	}
}

// checkListedCurrentVersions makes a page a read of each key in its range that RuleOrder omits.
func (c *checker) checkListedCurrentVersions(r *Request) {
	for key, k := range c.keys {
		if !k.isChangedByID || !r.isSuccess() || !r.coversKey(key) {
			continue
		}
		var shown Entry
		if index := slices.IndexFunc(r.Entries, func(entry Entry) bool { return entry.Key == key }); index >= 0 {
			shown = r.Entries[index]
		}
		if !k.mayBeCurrent(shown, r.Start, r.End) {
			c.report(RuleVersion, r, "etag=%s is not the current version of key=%s", shown.ETag, key)
		}
	}
}
