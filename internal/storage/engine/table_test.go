package engine

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// getCollidingHash gives many keys the same hash, and many hashes the same slot.
func getCollidingHash(number int) uint64 { return uint64(number%23) * 0x9e3779b97f4a7c15 }

func TestEntryTableMatchesMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), make(map[int]*entry)
	table := &newKeyCache(0, 0, nil).shards[0].table
	for range 20_000 {
		number := random.IntN(60)
		key, hash := fmt.Sprint(number), getCollidingHash(number)
		require.True(t, expected[number] == table.find(hash, key), "key=%q", key)
		if expected[number] == nil {
			expected[number] = &entry{key: key}
			table.insert(hash, expected[number])
			continue
		}
		index := 0
		for table.getSlots()[index].entry.Load() != expected[number] {
			index++
		}
		table.removeAt(index)
		delete(expected, number)
	}
	require.Equal(t, len(expected), table.count)
}

func TestEncodedCacheNeverReturnsReplacedValue(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), make(map[int][]byte)
	cache, hitCount := newEncodedCache(make([]byte, 20_000)), 0
	const roundCount = 100_000
	for round := range roundCount {
		number := random.IntN(100)
		key, hash := fmt.Sprint(number), getCollidingHash(number)
		if actual := cache.get(hash, key); actual != nil {
			require.Equal(t, expected[number], actual)
			hitCount++
		}
		length := 1 + random.IntN(500)
		if round%100 == 0 {
			length = random.IntN(30_000)
		}
		expected[number] = bytes.Repeat([]byte{byte(round)}, length)
		cache.put(hash, key, expected[number])
	}
	require.Greater(t, hitCount, roundCount/10)
}

func TestEncodedCacheKeepsLiveRecordsWhileOthersGrow(t *testing.T) {
	const keyCount, roundCount = 150, 20_000
	random, expected := rand.New(rand.NewPCG(1, 2)), make(map[int][]byte)
	cache := newEncodedCache(make([]byte, 64<<10))
	// These hashes fill the buckets evenly.
	getHash := func(number int) uint64 { return uint64(number)<<40 | uint64(number)<<32/keyCount*shardCount }
	for round := range roundCount {
		number := random.IntN(keyCount)
		expected[number] = bytes.Repeat([]byte{byte(round)}, 1+random.IntN(350))
		cache.put(getHash(number), fmt.Sprint(number), expected[number])
	}
	for number, value := range expected {
		require.Equal(t, value, cache.get(getHash(number), fmt.Sprint(number)), "number=%d", number)
	}
}

func TestEvictedStatesNeedNoIndexLookup(t *testing.T) {
	const keyCount = 2000
	options := newTestOptions(vfs.NewMem())
	options.CacheBytes = 2 << 20
	s := openStore(t, options)
	for number := range uint64(2) {
		for index := range keyCount {
			require.NoError(t, s.Submit(fmt.Sprint(index), testPartition, newCommit(number+1), nil, nil))
			if index%100 == 99 {
				waitForBarrier(t, s)
				requestCheckpoint(t, s)
			}
		}
	}
	missCount := s.GetStats().CacheMissCount
	for index := range keyCount {
		require.Equal(t, newCommit(2).State, getState(t, s, fmt.Sprint(index)).State)
	}
	require.Less(t, s.GetStats().CacheMissCount-missCount, int64(keyCount/10))

	keys, buffer, hitCount := []string{"0", "1", "2", "3"}, new(ViewBuffer), 0
	require.Zero(t, testing.AllocsPerRun(1, func() {
		for _, key := range keys {
			s.TryView(key, buffer, func(*protocol.KeyState) { hitCount++ })
		}
	}))
	require.Equal(t, 2*len(keys), hitCount)
}

func TestCacheWarmsUpWithCurrentStates(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	commitAll := func(s *Store, number uint64, step int) {
		for index := 0; index < minWarmupKeyCount; index += step {
			require.NoError(t, s.Submit(fmt.Sprint(index), testPartition, newCommit(number), nil, nil))
		}
		waitForBarrier(t, s)
	}
	s := openStore(t, options)
	commitAll(s, 1, 1)
	require.NoError(t, s.Close())

	s = openStore(t, options)
	commitAll(s, 2, 10)
	requestCheckpoint(t, s)
	buffer := new(ViewBuffer)
	waitUntil(t, "warm-up", func() bool { return s.TryView("9999", buffer, func(*protocol.KeyState) {}) })
	missCount := s.GetStats().CacheMissCount
	for index := range minWarmupKeyCount {
		require.Equal(t, newCommit(uint64(2-min(1, index%10))).State, getState(t, s, fmt.Sprint(index)).State)
	}
	require.Equal(t, missCount, s.GetStats().CacheMissCount)
}

func TestRetiredTableWrapsAndResizes(t *testing.T) {
	const gracePeriod = 300
	table := retiredTable{seed: maphash.MakeSeed()}
	for number := range uint64(2000) {
		now := time.Duration(number)
		table.add("key", protocol.Version{}, []protocol.Fragment{{Version: newVersionID(number)}}, now, now+gracePeriod)
		if number%700 == 0 {
			table.expire(now)
		}
		for _, age := range []uint64{0, gracePeriod - 1, gracePeriod} {
			found := table.appendFragments(nil, 0, "key", newVersionID(number-age), now)
			require.Equal(t, age < gracePeriod && age <= number, len(found) == 1, "number=%d age=%d", number, age)
		}
	}
	require.LessOrEqual(t, len(table.ring), 2*gracePeriod)
	require.False(t, table.expire(time.Hour))
	require.Empty(t, table.ring)
}
