package listing

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

const (
	// sampledServerCount servers name the large common prefixes. A prefix that all of them lack is on few
	// servers, and so is cheap in an ordinary round.
	sampledServerCount = 4
	// smallSampleSize entries of each show whether the range has such prefixes.
	smallSampleSize = 8
	// minServersForSample is the cluster size from which a sample costs less than it saves.
	minServersForSample = 3 * protocol.SlotCount
	// maxExampleBytes bounds the prefixes in all requests of a round, each of which has its own copy.
	maxExampleBytes = 8 << 20
)

// example is a key that was live on a sampled server, with its common prefix. Nearly every server has a key in a large
// prefix. If a round finds the example present, they need not report any other.
type example struct {
	prefix, key string
}

// expectsLargePrefixes reports whether a sample is likely to pay, judging by the page so far or by a small sample.
func (l *Lister) expectsLargePrefixes(ctx context.Context, keys protocol.KeyRange, entries []object.ListEntry) bool {
	return slices.ContainsFunc(entries, func(entry object.ListEntry) bool { return entry.IsPrefix }) ||
		len(entries) == 0 && l.sampleExamples(ctx, keys, smallSampleSize) != nil
}

// sampleExamples returns examples for common prefixes among the next limit entries of keys, in order. A failure only
// shortens the result.
func (l *Lister) sampleExamples(ctx context.Context, keys protocol.KeyRange, limit int) (examples []example) {
	clusterMap := l.cluster.GetMap()
	if keys.Delimiter == "" || len(clusterMap.Nodes) < minServersForSample {
		return nil
	}
	r := l.newRound(keys)
	defer r.releaseResults()
	if len(r.holdings) < minServersForSample {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.cluster.GetTiming().GetReplyTimeout())
	defer cancel()
	// Servers that are far apart in the order are on different hosts.
	for index := range sampledServerCount {
		r.sendRequest(r.servers[len(r.servers)-1-index*len(r.servers)/(2*sampledServerCount)], limit)
	}
	// sampled maps each entry of the page to a key in it, or to "" if it is no common prefix.
	sampled := map[string]string{}
	for _, entry := range r.collectSample(ctx) {
		if prefix, isFolded := keys.FindCommonPrefix(entry.Key); !isFolded {
			sampled[entry.Key] = ""
		} else if entry.IsFinal() {
			sampled[prefix] = entry.Key
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sampled))[:min(len(sampled), limit, wire.MaxListEntries)] {
		if key := strings.Clone(sampled[name]); key != "" {
			examples = append(examples, example{key[:len(name)], key})
		}
	}
	return limitExamples(examples, len(r.holdings))
}

// limitExamples returns the first of examples that can be sent to serverCount servers within maxExampleBytes.
func limitExamples(examples []example, serverCount int) []example {
	size := 0
	for index, next := range examples {
		size += serverCount * len(next.prefix)
		if size > maxExampleBytes {
			return examples[:index]
		}
	}
	return examples
}

// collectSample waits for one reply, and then as long again for the others.
func (r *round) collectSample(ctx context.Context) (entries []protocol.ListEntry) {
	started := time.Now()
	var stragglerTimeout <-chan time.Time
	for range len(r.awaited) {
		select {
		case outcome := <-r.results:
			entries = append(entries, r.decodeReply(outcome).Entries...)
			if stragglerTimeout == nil && len(entries) > 0 {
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

// checkExamples takes the entries up to the end of a round. The round has not covered a prefix whose example it did not
// find present, so checkExamples cuts entries and end before the first. It keeps the examples for the next round.
func checkExamples(entries []object.ListEntry, examples []example, roundEnd protocol.Bound) (_ []object.ListEntry, remaining []example, end protocol.Bound) {
	entryCount, end := len(entries), roundEnd
	for _, next := range examples {
		index, isPresent := slices.BinarySearchFunc(entries, next.prefix, func(entry object.ListEntry, key string) int { return strings.Compare(entry.Key, key) })
		switch {
		case !end.Includes(next.prefix) && (isPresent || !roundEnd.Includes(next.prefix)):
			remaining = append(remaining, next)
		case end.Includes(next.prefix) && !isPresent:
			entryCount, end = index, protocol.Bound(next.prefix)
		}
	}
	return entries[:entryCount], remaining, end
}
