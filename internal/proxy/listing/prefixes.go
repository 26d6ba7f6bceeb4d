package listing

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

const (
	// sampledServerCount servers name the large common prefixes. A prefix that all of them lack is on few
	// servers, and so is cheap in an ordinary round.
	sampledServerCount = 4
	// minServersForSample is the cluster size from which a sample costs less than it saves.
	minServersForSample = 3 * protocol.SlotCount
)

// findLargePrefixes returns common prefixes among the next limit entries of keys, in order, each proven by a read of one
// of its keys. Nearly every server has a key in such a prefix, and can now skip it. A failure only shortens the result.
func (l *Lister) findLargePrefixes(ctx context.Context, keys protocol.KeyRange, limit int) (prefixes []string) {
	r := l.newRound(keys)
	if len(r.holdings) < minServersForSample || l.cluster.GetMap().ClusterVersion < format.Version2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.cluster.GetTiming().GetReplyTimeout())
	defer cancel()
	for _, id := range r.servers[len(r.servers)-sampledServerCount:] {
		r.sendRequest(id, limit)
	}
	// examples maps each sampled entry of the page to a key in it, or to "" if it is no common prefix.
	examples := map[string]string{}
	for _, entry := range r.collectSample(ctx) {
		if prefix, isFolded := keys.FindCommonPrefix(entry.Key); !isFolded {
			examples[entry.Key] = ""
		} else if entry.IsFinal() {
			examples[prefix] = entry.Key
		}
	}
	var items []protocol.ListItem
	for _, name := range slices.Sorted(maps.Keys(examples))[:min(len(examples), limit)] {
		if examples[name] != "" {
			items = append(items, protocol.ListItem{Key: examples[name]})
		}
	}
	present, _ := l.resolveItems(ctx, items) // A prefix without a result is left to the rounds.
	for _, entry := range appendFolded(nil, present, &keys) {
		prefixes = append(prefixes, entry.Key)
	}
	return prefixes
}

// collectSample waits for one reply, and then as long again for the others.
func (r *round) collectSample(ctx context.Context) (entries []protocol.ListEntry) {
	started := time.Now()
	var stragglerTimeout <-chan time.Time
	for range len(r.awaited) {
		select {
		case outcome := <-r.results:
			if entries = append(entries, outcome.reply.Entries...); stragglerTimeout == nil && len(entries) > 0 {
				stragglerTimeout = time.After(max(time.Since(started), minStragglerWait))
			}
		case <-stragglerTimeout:
			return entries
		case <-ctx.Done():
			return entries
		}
	}
	return entries
}

// insertPrefixes adds the prefixes below end to entries, in order, and returns the others.
func insertPrefixes(entries []object.ListEntry, prefixes []string, end protocol.Bound) ([]object.ListEntry, []string) {
	for ; len(prefixes) > 0 && end.Includes(prefixes[0]); prefixes = prefixes[1:] {
		entries = append(entries, object.ListEntry{Key: prefixes[0], IsPrefix: true})
	}
	slices.SortFunc(entries, func(a, b object.ListEntry) int { return strings.Compare(a.Key, b.Key) })
	// A server may report a known prefix all the same, if it reaches that from a key that is no longer listed.
	return slices.CompactFunc(entries, func(a, b object.ListEntry) bool { return a.Key == b.Key }), prefixes
}
