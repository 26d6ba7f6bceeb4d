package proxy

import (
	"bytes"
	"errors"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

func matchVersion(info object.Info) *object.Condition {
	return &object.Condition{Matches: func(current object.Info) bool { return current.Version == info.Version }}
}

func putIf(p *Proxy, key string, body []byte, condition *object.Condition) (object.Info, error) {
	return p.Put(object.PutRequest{
		Key: key, Body: bytes.NewReader(body), Size: int64(len(body)), Condition: condition,
		Finish: func(uint64) (string, error) { return "", nil },
		DateHeaders: func(_ string, modification object.Modification) string {
			return modification.Time.Format(time.RFC3339Nano)
		},
	})
}

func newSecondProxy(cluster *storagetest.Cluster) *Proxy {
	return New(Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), Now: time.Now, Logger: slog.Default()})
}

// stopCopyHolderAndOthers stops stoppedCount holders of key, so that a read decodes even a small object.
func stopCopyHolderAndOthers(cluster *storagetest.Cluster, key string, stoppedCount protocol.Slot) {
	for index := range stoppedCount {
		cluster.GetHolder(key, (protocol.GetCopySlot(key)+3*index)%protocol.SlotCount).Stop()
	}
}

func TestConditionalChangesOfEverySize(t *testing.T) {
	virtualtime.Test(t, testConditionalChangesOfEverySize)
}

func testConditionalChangesOfEverySize(t *testing.T) {
	p, cluster := newSmallProxy(t, t.TempDir())
	const tileSize = 20 << 10
	stopCopyHolderAndOthers(cluster, "b/"+strconv.Itoa(tileSize), protocol.MaxUnavailableSlots)
	for _, size := range []int{0, tileSize, 5 * erasure.MaxStripeLength} {
		key, body, started := "b/"+strconv.Itoa(size), generateBody(size+1), time.Now()
		created, err := putIf(p, key, generateBody(size), &object.Condition{})
		require.NoError(t, err)
		date, err := time.Parse(time.RFC3339Nano, created.Headers)
		require.NoError(t, err)
		require.False(t, date.Before(started), "the date is that of the write, not that of the create watermark")
		_, err = putIf(p, key, body, &object.Condition{})
		require.ErrorIs(t, err, object.ErrPreconditionFailed)

		replaced, err := putIf(p, key, body, matchVersion(created))
		require.NoError(t, err)
		require.ErrorIs(t, p.DeleteIf(key, *matchVersion(created), nil), object.ErrPreconditionFailed)
		checkContent(t, p, key, body, func(int) {})
		require.NoError(t, p.DeleteIf(key, *matchVersion(replaced), nil))
		_, err = putIf(p, key, body, matchVersion(replaced))
		require.ErrorIs(t, err, object.ErrKeyAbsent)
	}
}

func TestCounterCountsEverySuccessfulSwap(t *testing.T) {
	virtualtime.Test(t, testCounterCountsEverySuccessfulSwap)
}

func testCounterCountsEverySuccessfulSwap(t *testing.T) {
	const key, writerCount, attemptCount = "b/counter", 6, 20
	first, cluster := newSmallProxy(t, t.TempDir())
	_, err := putIf(first, key, nil, &object.Condition{})
	require.NoError(t, err)
	var successCount, undecidedCount atomic.Int64
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for p, attempt := newSecondProxy(cluster), 0; attempt < attemptCount; attempt++ {
				current, err := p.Get(object.GetRequest{Key: key, MetadataOnly: true})
				if !assert.NoError(t, err) {
					return
				}
				switch _, err := putIf(p, key, make([]byte, current.Size+1), matchVersion(current.Info)); {
				case err == nil:
					successCount.Add(1)
				case errors.Is(err, protocol.ErrUndecided):
					undecidedCount.Add(1)
				default:
					assert.ErrorIs(t, err, object.ErrPreconditionFailed)
				}
			}
		})
	}
	writers.Wait()
	counter, err := first.Get(object.GetRequest{Key: key, MetadataOnly: true})
	require.NoError(t, err)
	require.GreaterOrEqual(t, counter.Size, max(successCount.Load(), attemptCount))
	require.LessOrEqual(t, counter.Size, successCount.Load()+undecidedCount.Load())
}

func TestAcknowledgedTagUpdateSavesTheObject(t *testing.T) {
	virtualtime.Test(t, testAcknowledgedTagUpdateSavesTheObject)
}

func testAcknowledgedTagUpdateSavesTheObject(t *testing.T) {
	p, cluster := newSmallProxy(t, t.TempDir())
	other := newSecondProxy(cluster)
	isUntagged := object.Condition{DependsOnTags: true, Matches: func(current object.Info) bool { return current.Tags == "" }}
	for index := range 40 {
		key := "b/" + strconv.Itoa(index)
		require.NoError(t, putBody(p, key, bytes.NewReader(nil), 0))
		deleted := make(chan error)
		go func() { deleted <- other.DeleteIf(key, isUntagged, nil) }()
		time.Sleep(time.Duration(index) * 50 * time.Microsecond)
		updateErr, deleteErr := p.UpdateTags(key, "keep", nil), <-deleted
		_, getErr := p.Get(object.GetRequest{Key: key, MetadataOnly: true})
		if updateErr == nil {
			require.Error(t, deleteErr)
			require.NoError(t, getErr)
		} else if deleteErr == nil {
			require.ErrorIs(t, getErr, object.ErrNotFound)
		}
	}
}

func TestFailedConditionLeavesTheUploadOpen(t *testing.T) {
	virtualtime.Test(t, testFailedConditionLeavesTheUploadOpen)
}

func testFailedConditionLeavesTheUploadOpen(t *testing.T) {
	for _, stoppedCount := range []int{0, 1} {
		p, cluster := newSmallProxy(t, t.TempDir())
		request, whole := putParts(t, p, 2*erasure.MaxStripeLength, 100)
		for _, node := range cluster.Nodes[:stoppedCount] {
			node.Stop() // The completion then copies the parts.
		}
		existing, err := putIf(p, request.Key, nil, nil)
		require.NoError(t, err)
		request.Condition = &object.Condition{}
		require.ErrorIs(t, p.Compose(request), object.ErrPreconditionFailed)

		request.Condition = matchVersion(existing)
		require.NoError(t, p.Compose(request))
		require.NoError(t, p.Compose(request), "a retry finds its own version")
		require.ErrorIs(t, p.CancelCompose(request.RecordKey, nil), object.ErrOtherCompletion)
		checkContent(t, p, request.Key, whole, func(int) {})
	}
}

func TestUploadIsAbortedAfterFailedCondition(t *testing.T) {
	virtualtime.Test(t, testUploadIsAbortedAfterFailedCondition)
}

func testUploadIsAbortedAfterFailedCondition(t *testing.T) {
	p, _ := newSmallProxy(t, t.TempDir())
	request, _ := putParts(t, p, 100)
	request.Condition = matchVersion(object.Info{})
	require.ErrorIs(t, p.Compose(request), object.ErrKeyAbsent)
	require.NoError(t, p.CancelCompose(request.RecordKey, nil))
	request.Condition = &object.Condition{}
	require.ErrorIs(t, p.Compose(request), object.ErrNotFound)
}
