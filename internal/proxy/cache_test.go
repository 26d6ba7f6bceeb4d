package proxy

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
)

func buildState(timestamp uint64) *protocol.State {
	return &protocol.State{ID: protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(timestamp)}}, Marker: &protocol.Marker{}}
}

func TestCachedBytesStayIntactWhileEntriesAreReplacedAndEvicted(t *testing.T) {
	c := newCache(20_000, time.Hour)
	var group sync.WaitGroup
	for worker := range uint64(8) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(worker, 0))
			for step := range uint64(20_000) {
				key := strconv.Itoa(random.IntN(16))
				entry, body := c.loadEntry(key, nil, true)
				state := entry.getState()
				switch random.IntN(8) {
				case 0:
					c.remove(key)
				case 1:
					state.ID.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(step, worker)
					state.Values[protocol.RegisterTags] = strings.Repeat("t", random.IntN(500))
					c.validate(key, entry, &state)
				case 2, 3, 4:
					c.insert(key, buildState(step+1), buffer.NewShared(bytes.Repeat([]byte{byte(step + 1)}, 1000)))
				}
				if body != nil {
					assert.Equal(t, 1000, bytes.Count(body.GetBytes(), []byte{byte(state.ID.Version.Timestamp.Nanos())}))
				}
				body.Release()
			}
		})
	}
	group.Wait()
}

func TestReplacedAndRefusedEntriesReleaseTheirBytes(t *testing.T) {
	c := newCache(1<<20, time.Hour)
	large := make([]byte, maxBlockStoredBytes+1)
	first, second, stale := buffer.NewShared(large), buffer.NewShared(large), buffer.NewShared(large)
	c.insert("key", buildState(5), first)
	c.insert("key", buildState(6), second)
	c.insert("key", buildState(4), stale)
	require.Nil(t, first.Retain(1))
	require.Nil(t, stale.Retain(1))
	_, cachedBytes := c.loadEntry("key", nil, true)
	require.Same(t, second, cachedBytes)
}

func TestEntryExpiresWithoutValidation(t *testing.T) {
	c := newCache(1<<20, time.Hour)
	c.insert("key", buildState(1), nil)
	c.started = c.started.Add(-40 * time.Minute)
	c.validate("key", c.find("key"), buildState(1))
	c.started = c.started.Add(-40 * time.Minute)
	require.NotNil(t, c.find("key"))
	c.started = c.started.Add(-40 * time.Minute)
	require.Nil(t, c.find("key"))
}

func TestCacheYieldsMemoryAndTakesItBack(t *testing.T) {
	const capacity = 1 << 20
	c := newCache(capacity, time.Hour)
	fillCache := func() int64 {
		for index := range 2000 {
			c.insert(strconv.Itoa(index), buildState(1), buffer.NewShared(make([]byte, 1000)))
		}
		return c.weight.Load()
	}
	require.InEpsilon(t, capacity, fillCache(), 0.02)
	c.adjustLimit(minHeadroom - capacity/2)
	require.InEpsilon(t, capacity/2, c.weight.Load(), 0.02)
	c.adjustLimit(-1 << 30)
	require.InEpsilon(t, capacity/4, fillCache(), 0.02)
	c.adjustLimit(math.MaxInt64)
	require.InEpsilon(t, capacity, fillCache(), 0.02)
}

func TestCacheReturnsEveryFieldOfAState(t *testing.T) {
	c, state := newCache(1<<20, time.Hour), buildState(1)
	*state.Marker = protocol.Marker{Size: 1, Checksum: 2, Seed: 3, Parts: []protocol.PartRun{{Count: 4}}, Attributes: "attributes", Ancestors: []uint64{9, 0}}
	state.Marker.Holders[13], state.Values = protocol.Holder{Slot: 5, Boot: 6}, [...]string{"headers", "tags"}
	for field, value := range reflect.ValueOf(*state.Marker).Fields() {
		require.Equal(t, field.Name == "Deleted", value.IsZero(), "cachedState and this test must cover field=%s", field.Name)
	}
	c.insert("key", state, nil)
	entry := c.find("key")
	require.Equal(t, *state, entry.getState())

	tagged := *state
	tagged.ID.Metadata[protocol.RegisterTags], tagged.Values[protocol.RegisterTags] = protocol.NewMetadataTimestamp(7, 8), "other tags"
	c.validate("key", entry, &tagged)
	c.validate("key", entry, state)
	require.Equal(t, tagged, c.find("key").getState())
	require.Equal(t, *state, entry.getState())
	c.remove("key")
	require.Zero(t, c.weight.Load())
}

func TestKeysThatAreReadAgainOutlastKeysThatAreNot(t *testing.T) {
	const hotKeyCount = 2000
	c, missCount := newCache(2*hotKeyCount*(entryOverhead+cacheBlockBytes), time.Hour), 0
	// Between two reads of a hot key come more other keys than an LRU cache would hold, except in the first round.
	for step := range 20 * hotKeyCount {
		if key := strconv.Itoa(step % hotKeyCount); c.find(key) == nil {
			c.insert(key, buildState(1), nil)
			missCount++
		}
		for index := range min(step/hotKeyCount, 3) {
			c.insert("cold"+strconv.Itoa(3*step+index), buildState(1), nil)
		}
	}
	require.Less(t, missCount, 10*hotKeyCount)
}

func TestFullCacheAdmitsAKeyAtItsSecondMiss(t *testing.T) {
	c := newCache(1<<20, time.Hour)
	require.True(t, c.admitKey("first"))
	for index := range 2000 {
		c.insert(strconv.Itoa(index), buildState(1), nil)
	}
	require.False(t, c.admitKey("second"))
	require.True(t, c.admitKey("second"))
}

func TestCacheMatchesMapAndReturnsItsBlocks(t *testing.T) {
	const capacity = 64 << 20
	c, random, content := newCache(capacity, time.Hour), rand.New(rand.NewPCG(1, 2)), make([]byte, 4*maxBlockStoredBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	states, bodies := make(map[string]protocol.State), make(map[string][]byte)
	checkKey := func(key string) (isCached bool) {
		entry, body := c.loadEntry(key, nil, true)
		if entry != nil {
			require.Equal(t, states[key], entry.getState())
			require.True(t, body != nil && bytes.Equal(bodies[key], body.GetBytes()), "key=%q", key)
			body.Release()
		}
		return entry != nil
	}
	for step := range uint64(20_000) {
		number := random.IntN(4000)
		key := strings.Repeat("k", number%1100) + strconv.Itoa(number)
		state, isCached := states[key]
		require.Equal(t, isCached, checkKey(key))
		if isCached && step%2 == 0 {
			state.ID.Metadata[protocol.RegisterTags], state.Values[protocol.RegisterTags] = protocol.NewMetadataTimestamp(step, 1), strings.Repeat("t", random.IntN(1500))
			c.validate(key, c.find(key), &state)
		} else {
			length := []int{0, maxBlockStoredBytes, random.IntN(maxBlockStoredBytes * 5 / 4)}[min(2, random.IntN(20))]
			staleEntry, staleBytes := c.loadEntry(key, new(cacheEntry), true)
			staleState, staleBody := state, bodies[key]
			state, bodies[key] = *buildState(step + 1), content[random.IntN(maxBlockStoredBytes):][:length]
			c.insert(key, &state, buffer.NewShared(bodies[key]))
			// A read that began before the replacement keeps its version, and its validation must not affect the new one.
			require.Equal(t, staleState, staleEntry.getState())
			require.True(t, bytes.Equal(staleBody, staleBytes.GetBytes()), "key=%q has the bytes of another version", key)
			staleBytes.Release()
			c.validate(key, staleEntry, &staleState)
		}
		states[key] = state
	}
	c.adjustLimit(-1 << 30)
	cachedCount, blockBytes := 0, 0
	for key := range states {
		if checkKey(key) {
			cachedCount++
		}
	}
	for index := range c.shards {
		blockBytes += len(c.shards[index].blocks.next) * cacheBlockBytes
	}
	require.Greater(t, cachedCount, 1000)
	require.Less(t, blockBytes, capacity/4)
}

// The limit falls when the heap has no room, so a copy of the remaining entries would exceed the memory limit.
func TestCacheShrinksWithoutAllocation(t *testing.T) {
	const capacity = 32 << 20
	c := newCache(capacity, time.Hour)
	for index := range capacity / 4000 {
		c.insert(strconv.Itoa(index), buildState(1), buffer.NewShared(make([]byte, 4000)))
	}
	require.Zero(t, testing.AllocsPerRun(20, func() { c.adjustLimit(minHeadroom - capacity/32) }))
	require.Less(t, c.weight.Load(), int64(capacity/2))
}
