package engine

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// getCollidingHash gives many keys the same hash, and many hashes the same slot.
func getCollidingHash(number int) uint64 { return uint64(number%23) * 0x9e3779b97f4a7c15 }

func TestEntryTableMatchesMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), make(map[int]*entry)
	table := newKeyCache(0).table
	for range 20_000 {
		number := random.IntN(60)
		key, hash := fmt.Sprint(number), getCollidingHash(number)
		require.True(t, expected[number] == table.find(hash, key), "key=%q", key)
		if expected[number] == nil {
			expected[number] = &entry{key: Key{Name: key}}
			table.insert(hash, expected[number])
			continue
		}
		table.remove(hash, expected[number])
		delete(expected, number)
	}
	require.Equal(t, len(expected), table.count)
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
