package history

import (
	"cmp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// maxConcurrentLookups bounds the searches among the entries of single keys that one page runs at once.
const maxConcurrentLookups = 64

// ListVersionsAt returns one page of the heads that request selects. A head whose date is later than wallNanos is followed by the newest
// version of its key whose date is not, if there is one. Unlike that of ListVersions, its cost does not grow with the number of versions,
// except for a key with a postdated ID. getLastModified returns the date in the headers. lister must be safe for concurrent use.
func ListVersionsAt(lister Lister, request object.ListRequest, wallNanos uint64, getLastModified func(headers string) time.Time) (versions []Version, isTruncated bool, _ error) {
	getNanos := func(info *object.Info) uint64 {
		id := info.GetEnvelope().HistoryID
		return min(id.Nanos, uint64(GetDate(id, getLastModified(info.Headers)).UnixNano()))
	}
	isFromTime := func(info *object.Info) bool { return getNanos(info) <= wallNanos }
	request.IncludesHidden = true
	heads, err := lister.List(request)
	if err != nil {
		return nil, false, err
	}
	// A lookup costs as much as about ten entries of a range, so one page of the range comes first. It decides the keys with few versions.
	request.Prefix, request.StartAfter, request.Limit = object.EntryNamespace+request.Prefix, "", max(2*len(heads.Entries), minEntryPageSize)
	shared := cursor{lister: lister, request: request}
	earlier := make([]*object.ListEntry, len(heads.Entries))
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	for index, head := range heads.Entries {
		limit := protocol.HistoryID{Nanos: wallNanos + 1}
		// Older releases did not mark the successors of a postdated ID.
		if id := head.Info.GetEnvelope().HistoryID; mayFollowPostdatedID(id) || getNanos(&head.Info) < id.Nanos {
			limit = id
		}
		switch {
		case head.IsPrefix || isFromTime(&head.Info):
		case shared.request.StartAfter == "" || shared.hasBuffered(object.FormatEntryKey(head.Key, protocol.HistoryID{})):
			earlier[index], err = shared.findVersionBelow(&head, limit, isFromTime)
		default:
			single := cursor{lister: lister, request: request}
			single.request.Prefix, single.request.Delimiter, single.request.Limit = object.FormatEntryPrefix(head.Key), "", 1
			lookups.Go(func() (err error) {
				earlier[index], err = single.findVersionBelow(&head, limit, isFromTime)
				return err
			})
		}
		if err != nil {
			break
		}
	}
	if err := cmp.Or(lookups.Wait(), err); err != nil {
		return nil, false, err
	}
	for index, head := range heads.Entries {
		versions = append(versions, Version{ListEntry: head, IsLatest: true})
		if entry := earlier[index]; entry != nil {
			versions = append(versions, Version{ListEntry: object.ListEntry{Key: head.Key, Info: entry.Info}})
		}
	}
	return versions, heads.Truncated, nil
}

// hasBuffered reports whether c reaches key without a further page.
func (c *cursor) hasBuffered(key string) bool {
	return c.isExhausted || len(c.buffered) > 0 && c.buffered[len(c.buffered)-1].Key >= key
}

// findVersionBelow returns the entry of the newest version of the key of head whose ID is below limit and which isFromTime, or nil.
func (c *cursor) findVersionBelow(head *object.ListEntry, limit protocol.HistoryID, isFromTime func(*object.Info) bool) (*object.ListEntry, error) {
	for prefix, startAfter := object.FormatEntryPrefix(head.Key), object.FormatEntryKey(head.Key, limit); ; c.popEntry() {
		entry, err := c.peekEntry(startAfter)
		if entry == nil || !strings.HasPrefix(entry.Key, prefix) {
			return nil, err
		} else if isNoncurrentVersion(&entry.Info, &head.Info) && isFromTime(&entry.Info) {
			return entry, nil
		}
		c.request.Limit = maxEntryPageSize
	}
}
