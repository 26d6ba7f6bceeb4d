package listing_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/proxy/listing"
	"ecstore/internal/testutil/knownissue"
)

// generateKey draws from a small alphabet, so that keys share prefixes and hit both ends of the byte range.
func generateKey(random *rand.Rand, minLength, maxLength int) string {
	key := make([]byte, minLength+random.IntN(maxLength-minLength+1))
	for i := range key {
		key[i] = "\x00/ab\xff"[random.IntN(5)]
	}
	return string(key)
}

func chooseSlots(random *rand.Rand, count int) (slots protocol.SlotSet) {
	for _, slot := range random.Perm(protocol.SlotCount)[:count] {
		slots.Add(protocol.Slot(slot))
	}
	return slots
}

// writeRandomHistory leaves acknowledged writes and deletes on 10 to 14 servers, with and without
// confirms, header updates, and writes that failed before their commit.
func (f *fixture) writeRandomHistory(random *rand.Rand, operationCount int) {
	for range operationCount {
		key, state := generateKey(random, 1, 4), f.newState(random.IntN(2) == 0)
		if random.IntN(8) == 0 {
			f.submitMutation(key, protocol.AllSlots, protocol.Mutation{Kind: protocol.MutationLand, Fragment: protocol.Fragment{Version: state.ID.Version.ID}})
			continue
		}
		for updateCount := random.IntN(2); ; updateCount-- {
			informed := []protocol.SlotSet{protocol.AllSlots, protocol.AllSlots, chooseSlots(random, 5), 0}[random.IntN(4)]
			holders := chooseSlots(random, 10+random.IntN(5))
			if informed == 0 {
				// Without a confirm, 4 lost servers would make the outcome depend on a write-back.
				holders = protocol.AllSlots
			}
			f.commitState(key, state, holders, informed)
			if updateCount == 0 || !state.IsLive() {
				break
			}
			state.ID.Metadata[protocol.RegisterHeaders], state.Values[protocol.RegisterHeaders] = protocol.NewMetadataTimestamp(1, 1), "updated"
		}
	}
	f.flushStores()
}

func (f *fixture) requireRandomPages(random *rand.Rand, pageCount int) {
	f.requireModelPage(object.ListRequest{Limit: 1000})
	for range pageCount {
		f.requireModelPage(object.ListRequest{
			Prefix:     generateKey(random, 0, random.IntN(3)),
			StartAfter: generateKey(random, 0, random.IntN(5)),
			Delimiter:  []string{"", "/", "/", "\xff", "ab"}[random.IntN(5)],
			Limit:      []int{0, 1, 2, 7, 50, 1000}[random.IntN(6)],
		})
	}
}

func TestPagesMatchModel(t *testing.T) {
	for _, nodeCount := range []int{14, 45} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			f, random := newFixture(t, nodeCount, 32), rand.New(rand.NewPCG(1, uint64(nodeCount)))
			f.requireRandomPages(random, 5)
			f.writeRandomHistory(random, 1500)
			f.requireRandomPages(random, 60)

			for _, node := range f.Nodes[:4] {
				node.Faults.SetSettings(fault.Settings{BlockInbound: []string{fault.AllPeers}})
			}
			f.requireRandomPages(random, 30)

			for _, node := range f.Nodes[:4] {
				node.Stop()
			}
			f.requireRandomPages(random, 60)

			for _, node := range f.Nodes[4:] {
				node.PublishMap(f.GetMap(), protocol.ReplicaStale)
			}
			f.requireRandomPages(random, 60)
		})
	}
}

func TestMissingQuorumIsAnError(t *testing.T) {
	f := newFixture(t, 30, 16)
	f.writeSettled("key", true)
	f.flushStores()
	requireRefusal := func() {
		// No server has an entry under this prefix, so only coverage tells that the answer is unknown.
		for _, prefix := range []string{"", "other"} {
			_, err := f.proxy.List(object.ListRequest{Prefix: prefix, Limit: 10})
			require.ErrorIs(t, err, object.ErrUnavailable)
		}
	}
	for slot := range protocol.Slot(10) {
		f.GetHolder("key", slot).PublishMap(f.GetMap(), protocol.ReplicaEmpty)
	}
	requireRefusal()
	for slot := range protocol.Slot(10) {
		f.GetHolder("key", slot).Stop()
	}
	requireRefusal()
	f.GetHolder("key", 0).Start(protocol.ReplicaVoter)
	f.requireModelPage(object.ListRequest{Limit: 10})
}

// TestUnfinishedCommitAgreesWithLaterReads has the first and only voters hold a commit that reached no
// quorum. A listing that trusted them would be contradicted once they are gone.
func TestUnfinishedCommitAgreesWithLaterReads(t *testing.T) {
	f := newFixture(t, 14, 1)
	const minority protocol.SlotSet = 0b11111
	f.writeSettled("deleted", true)
	f.commitState("deleted", f.newState(false), minority, 0)
	f.writeSettled("abstained", true)
	f.commitState("abstained", f.newState(true), protocol.AllSlots&^0b1111, protocol.AllSlots)
	f.submitMutation("abstained", minority, protocol.Mutation{Kind: protocol.MutationAbstain, Abstention: protocol.ReplicaStale})
	f.commitState("never rebuildable", f.newState(true), minority, 0)
	f.flushStores()
	for slot := range (protocol.AllSlots &^ minority).All() {
		f.GetHolder("", slot).Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: 50})
	}
	page, err := f.proxy.List(object.ListRequest{Limit: 10})
	require.NoError(t, err)
	require.Equal(t, object.ListEntry{Key: "abstained", Info: f.model["abstained"]}, page.Entries[0])

	for slot := range protocol.Slot(4) {
		f.GetHolder("", slot).Stop()
	}
	_, err = f.proxy.Get(object.GetRequest{Key: "deleted", MetadataOnly: true})
	if len(page.Entries) == 1 {
		require.ErrorIs(t, err, object.ErrNotFound, "the listing omitted the key without committing its tombstone")
	} else {
		require.Equal(t, []object.ListEntry{{Key: "deleted", Info: f.model["deleted"]}}, page.Entries[1:])
	}
}

func TestNewerEpochIsFollowed(t *testing.T) {
	f := newFixture(t, 30, 1)
	oldMap := f.GetMap()
	newMap := oldMap.Clone()
	assignment := &newMap.Partitions[0]
	assignment.Epoch += 3
	replacedCount := 0
	for _, node := range f.Nodes {
		if _, isHolder := oldMap.Partitions[0].FindSlot(node.ID); !isHolder && replacedCount < 10 {
			assignment.Nodes[replacedCount] = node.ID
			replacedCount++
		}
	}
	// The replaced servers have not heard of the change, and still consider themselves voters.
	f.SetMap(newMap)
	f.writeSettled("key", true)
	f.flushStores()
	for slot := range protocol.AllSlots.All() {
		f.GetHolder("key", slot).PublishMap(newMap, protocol.ReplicaVoter)
	}
	f.SetMap(oldMap)
	for slot := range protocol.Slot(6) {
		f.GetHolder("key", slot).Stop()
	}
	f.requireModelPage(object.ListRequest{Limit: 10})
}

func TestSettledPageTakesOneRound(t *testing.T) {
	f := newFixture(t, 14, 16)
	for i := range 3000 {
		f.writeSettled(fmt.Sprintf("b/deleted/%04d", i), false)
		f.writeSettled(fmt.Sprintf("b/live-%d/%04d", i%3, i), true)
	}
	f.flushStores()
	for _, request := range []object.ListRequest{{Prefix: "b/", Limit: 1000}, {Prefix: "b/", Delimiter: "/", Limit: 5}} {
		f.requireModelPage(request)
	}
	require.LessOrEqual(t, f.countRequests(), uint64(2*len(f.Nodes)))
}

func TestOverlongArguments(t *testing.T) {
	f := newFixture(t, 14, 1)
	longest, overlong := strings.Repeat("a", object.MaxKeyLength), strings.Repeat("a", 10_000)
	f.writeSettled(longest, true)
	f.writeSettled("b", true)
	f.flushStores()
	for _, text := range []string{longest, overlong} {
		for _, request := range []object.ListRequest{{Prefix: text}, {StartAfter: text}, {Delimiter: text}} {
			request.Limit = 10
			f.requireModelPage(request)
		}
	}
}

// TestListingDuringOverwrites encodes a sequence number in the size of each object.
func TestListingDuringOverwrites(t *testing.T) {
	f := newFixture(t, 20, 8)
	var acknowledged [8]atomic.Int64
	writeNext := func(index int) {
		size := acknowledged[index].Load() + 1
		_, err := f.proxy.Put(object.PutRequest{
			Key: fmt.Sprint("key-", index), Body: bytes.NewReader(make([]byte, size)), Size: size,
			Finish: func(uint64) (string, error) { return fmt.Sprint(size), nil },
		})
		assert.NoError(t, err)
		acknowledged[index].Store(size)
	}
	var writers sync.WaitGroup
	var isDone atomic.Bool
	defer writers.Wait()
	defer isDone.Store(true)
	for index := range acknowledged {
		writeNext(index)
		writers.Go(func() {
			for !isDone.Load() {
				writeNext(index)
			}
		})
	}
	var watermarks [len(acknowledged)]int64
	for range 200 {
		for index := range watermarks {
			watermarks[index] = max(watermarks[index], acknowledged[index].Load())
		}
		page, err := f.proxy.List(object.ListRequest{Limit: 100})
		require.NoError(t, err)
		require.Len(t, page.Entries, len(watermarks))
		for index, entry := range page.Entries {
			require.GreaterOrEqual(t, entry.Info.Size, watermarks[index])
			require.Equal(t, fmt.Sprint(entry.Info.Size), entry.Info.Attributes)
			watermarks[index] = entry.Info.Size
		}
	}
}

func TestPartListingAsksOnePartition(t *testing.T) {
	f := newFixture(t, 30, 64)
	for index := range 40 {
		f.writeSettled(object.FormatPartKey(fmt.Sprint("b/key-", index%4), fmt.Sprint(index)), index%5 != 0)
	}
	f.flushStores()
	request := object.ListRequest{Prefix: object.FormatPartKey("b/key-1", ""), Limit: 100}
	require.Len(t, f.requireModelPage(request).Entries, 8)
	require.LessOrEqual(t, f.countRequests(), uint64(protocol.SlotCount))
	// Without the separator, the keys are in several partitions.
	require.Len(t, f.requireModelPage(object.ListRequest{Prefix: object.PartNamespace + "b/key-", Limit: 100}).Entries, 32)
}

func TestListingWithoutVotersDoesNotAwaitKnownSilentServers(t *testing.T) {
	f := newFixture(t, protocol.SlotCount, 1)
	f.writeSettled("a", true)
	f.flushStores()
	for _, node := range f.Nodes {
		node.PublishMap(f.GetMap(), protocol.ReplicaStale)
	}
	// The reply timeout exceeds the timeout of the test.
	cluster := f.NewCoordinator(protocol.Timing{Deadline: time.Hour, ReclaimAge: 10 * time.Hour})
	for _, id := range f.GetMap().Partitions[0].Nodes[:protocol.MaxUnavailableSlots] {
		f.Nodes[id-1].Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: time.Hour.Milliseconds()})
		cluster.GetNode(id).MarkDown()
	}
	f.proxy = proxy.New(proxy.Config{Cluster: cluster, Now: time.Now, Logger: slog.Default()})
	require.Len(t, f.requireModelPage(object.ListRequest{Limit: 10}).Entries, 1)
}

func TestListingAwaitsItsQuorumUntilTheDeadline(t *testing.T) {
	f := newFixture(t, protocol.SlotCount, 1)
	f.writeSettled("a", true)
	f.flushStores()
	delayReplies := func(deadline, delay time.Duration) {
		cluster := f.NewCoordinator(protocol.Timing{Deadline: deadline, ReclaimAge: time.Hour})
		f.proxy = proxy.New(proxy.Config{Cluster: cluster, Now: time.Now, Logger: slog.Default()})
		for _, node := range f.Nodes {
			node.Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: delay.Milliseconds()})
		}
	}
	const deadline = 10 * time.Second
	delayReplies(deadline, protocol.Timing{Deadline: deadline}.GetReplyTimeout()+200*time.Millisecond)
	require.Len(t, f.requireModelPage(object.ListRequest{Limit: 10}).Entries, 1)

	delayReplies(time.Second, time.Hour)
	_, err := f.proxy.List(object.ListRequest{Limit: 10})
	require.ErrorIs(t, err, protocol.ErrDeadline)
	require.ErrorIs(t, err, object.ErrUnavailable)
}

func TestLargePrefixesAreSkippedAndHideNothing(t *testing.T) {
	f := newFixture(t, 60, 64)
	for prefix := range 120 {
		for index := range 12 {
			f.writeSettled(fmt.Sprintf("b/%03d/%d", prefix, index), true)
		}
		switch prefix % 8 {
		case 1:
			f.writeSettled(fmt.Sprintf("b/%03d-small/0", prefix), true)
		case 3:
			f.writeSettled(fmt.Sprintf("b/%03d", prefix), true)
			f.writeSettled(fmt.Sprintf("b/%03d0", prefix), true)
		case 5:
			// Four servers miss each delete, so most samples name this prefix.
			for index := range 12 {
				f.commitState(fmt.Sprintf("b/%03d/%d", prefix, index), f.newState(false), protocol.AllSlots&^0b1111, protocol.AllSlots)
			}
		}
	}
	f.flushStores()
	for _, limit := range []int{3, 30, 100, 1000} {
		for _, startAfter := range []string{"", "b/042/3"} {
			f.requireModelPage(object.ListRequest{Prefix: "b/", Delimiter: "/", StartAfter: startAfter, Limit: limit})
		}
	}
}

func TestTruncatedRepliesHideNoEntry(t *testing.T) {
	f, random := newFixture(t, 20, 16), rand.New(rand.NewPCG(1, 2))
	for index := range 300 {
		key, state := fmt.Sprintf("b/%03d/%d", index/2, index%2), f.newState(true)
		state.Values[protocol.RegisterHeaders] += strings.Repeat("h", 8000)
		f.commitState(key, state, chooseSlots(random, 10+random.IntN(5)), protocol.AllSlots)
		if index%7 == 0 {
			f.commitState(key, f.newState(false), chooseSlots(random, 10), protocol.AllSlots)
		}
	}
	f.flushStores()
	lister := listing.NewLister(f.NewCoordinator(protocol.Timing{Deadline: time.Minute, ReclaimAge: time.Hour}), f.proxy.Get)
	lister.SwapSpareBytes(0)
	reduceHeaders := func(headers string) string { return strings.Clone(strings.TrimRight(headers, "h")) }
	for _, delimiter := range []string{"", "/"} {
		request := object.ListRequest{Prefix: "b/", Delimiter: delimiter, Limit: 1000, ReduceHeaders: reduceHeaders}
		expected := f.listModel(request)
		for index, entry := range expected.Entries {
			expected.Entries[index].Info.Headers = reduceHeaders(entry.Info.Headers)
		}
		actual, err := lister.List(request)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.Zero(t, lister.SwapSpareBytes(0))
}

// blockKey leaves nine markers without a fragment, and too few voters that lack them.
func (f *fixture) blockKey(key string) {
	f.writeSettled(key, true)
	f.commitState(key, f.newState(true), 0b11111111100000, 0)
	f.submitMutation(key, 0b111, protocol.Mutation{Kind: protocol.MutationAbstain, Abstention: protocol.ReplicaEmpty})
	f.flushStores()
	_, err := f.proxy.Get(object.GetRequest{Key: key, MetadataOnly: true})
	require.ErrorIs(f.t, err, object.ErrUnavailable)
}

func TestUnreadableKeyFailsOnlyThePageThatBeginsWithIt(t *testing.T) {
	f := newFixture(t, 14, 1)
	for _, key := range []string{"a", "b", "c/3", "d"} {
		f.writeSettled(key, true)
	}
	f.blockKey("c/1")
	f.blockKey("c/2")
	before := f.requireModelPage(object.ListRequest{Limit: 2})
	f.requireModelPage(object.ListRequest{Delimiter: "/", Limit: 10})
	f.requireModelPage(object.ListRequest{StartAfter: "c/2", Limit: 10})
	page, err := f.proxy.List(object.ListRequest{Limit: 10})
	require.NoError(t, err)
	require.Equal(t, before, page)
	_, err = f.proxy.List(object.ListRequest{StartAfter: "b", Limit: 10})
	require.ErrorIs(t, err, object.ErrUnavailable)
	var unresolved *object.UnresolvedKeyError
	require.ErrorAs(t, err, &unresolved)
	require.Equal(t, "c/1", unresolved.Key)

	f.writeSettled("c/3", false)
	f.flushStores()
	_, err = f.proxy.List(object.ListRequest{Delimiter: "/", StartAfter: "b", Limit: 10})
	require.ErrorIs(t, err, object.ErrUnavailable)
}

func TestKnownIssueListingStopsAtAnUnreadableKey(t *testing.T) {
	f := newFixture(t, 14, 1)
	f.writeSettled("b", true)
	f.blockKey("a")
	_, err := f.proxy.List(object.ListRequest{Limit: 10})
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

func TestConcurrentListingsShareSlowLinks(t *testing.T) {
	const keyCount, clientCount = 100, 16
	f := newFixture(t, protocol.SlotCount, 1)
	for index := range keyCount {
		state := f.newState(true)
		state.Values[protocol.RegisterHeaders] = strings.Repeat("h", 1000)
		f.commitState(fmt.Sprint(index), state, protocol.AllSlots, protocol.AllSlots)
	}
	f.flushStores()
	f.proxy = proxy.New(proxy.Config{Cluster: f.NewCoordinator(protocol.DefaultTiming), Now: time.Now, Logger: slog.Default()})
	// Every listing needs all five servers, and each of their replies takes 0.4 s.
	for index, node := range f.Nodes {
		node.Faults.SetSettings(fault.Settings{LinkMegabitsPerSecond: 2})
		if index >= protocol.VoteQuorum {
			node.Stop()
		}
	}
	failures := make(chan error, clientCount)
	for range clientCount {
		go func() {
			_, err := f.proxy.List(object.ListRequest{Limit: keyCount})
			failures <- err
		}()
	}
	require.NoError(t, <-failures)
	for range clientCount - 1 {
		if err := <-failures; err != nil {
			require.ErrorIs(t, err, object.ErrOverloaded)
		}
	}
}
