package engine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestSmallGroupsOverwriteZerosAndSurviveACrash(t *testing.T) {
	const stepCount = 60
	fileSystem := vfs.NewCrashableMem()
	recorder := &crashRecorder{random: rand.New(rand.NewPCG(1, 2))}
	options := newManualOptions(recorder.wrap(fileSystem))
	options.SegmentBytes = 1 << 20
	s, current := openStore(t, options), newModel()
	random, clock, growthCount := rand.New(rand.NewPCG(3, 4)), uint64(0), 0
	for range 100 {
		require.NoError(t, s.Apply("", testPartition, &protocol.Mutation{Kind: protocol.MutationForget}, nil))
	}
	recorder.acknowledge()
	for range stepCount {
		before, next, diskBytes := current.normalize(), current.generateStep(random, &clock), s.GetStats().DiskBytes
		current.apply(next)
		require.NoError(t, runStep(s, next))
		waitForBarrier(t, s)
		if s.GetStats().DiskBytes != diskBytes {
			growthCount++
		}
		for _, image := range recorder.acknowledge() {
			requireRecovery(t, image, before, current.normalize())
		}
	}
	require.Less(t, growthCount, stepCount/2)
}

// A confirm arrives while its commit is queued, or after it has been applied.
func TestConfirmsAreReplayedInTheOrderOfMemory(t *testing.T) {
	const keyCount, versionCount = 50, 20
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	s := openStore(t, newManualOptions(fileSystem))
	for number := uint64(1); number <= versionCount; number++ {
		for _, mutation := range []*protocol.Mutation{newDelete(number), newConfirm(number)} {
			for index := range keyCount {
				require.NoError(t, s.Submit(fmt.Sprint("key", index), testPartition, mutation, nil, nil))
			}
			if random.IntN(2) == 0 {
				waitForBarrier(t, s)
			}
		}
		waitForBarrier(t, s)
		require.EqualValues(t, keyCount, s.GetStats().ReclaimableCount)
		restarted := openStore(t, newManualOptions(fileSystem.CrashClone(vfs.CrashCloneCfg{})))
		require.Equal(t, readModel(t, s), readModel(t, restarted))
	}
}

func TestOnlySmallGroupsAreFollowedByZeros(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	options.SegmentBytes = 32 << 20
	s, number := openStore(t, options), uint64(0)
	// countExtensions alternates between a small group and one of largeBytes, and counts those that leave zeros in the file.
	countExtensions := func(largeBytes int64) (count int) {
		for index := range int64(100) {
			number++
			require.NoError(t, landInPieces(s, fmt.Sprint("key", number), number, 100+index%2*largeBytes, MaxPieceBytes))
			waitForBarrier(t, s)
			if stats := s.GetStats(); s.committer.log.active.fileBytes > stats.CommitBytes {
				count++
			}
		}
		return count
	}
	countExtensions(50 << 10)
	require.Zero(t, countExtensions(50<<10))
	require.Greater(t, countExtensions(100), 50)
}

func TestSegmentCounterDoesNotWrap(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	s.lastSegmentCounter.Store(math.MaxUint32 - 2)
	writeVersion(t, s, "key", 1, 100)
	require.NoError(t, s.requestSeal())
	require.ErrorContains(t, landInPieces(s, "key", 2, 100, 100), "is exhausted")
	requireVersion(t, openStore(t, newManualOptions(cloneSynced(fileSystem))), "key", 1, 100)
}
