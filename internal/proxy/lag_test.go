package proxy

import (
	"bytes"
	"log/slog"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

func TestReadsOfLaggingPartitionSucceedAndLeaveMemoryForOthers(t *testing.T) {
	virtualtime.Test(t, testReadsOfLaggingPartitionSucceedAndLeaveMemoryForOthers)
}

func testReadsOfLaggingPartitionSucceedAndLeaveMemoryForOthers(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount+1, 16)
	p := New(Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), Now: time.Now, Logger: slog.Default()})
	const laggingCount = protocol.MaxUnavailableSlots + 1
	// Each partition leaves out one server, so some need a lagging one and some do not.
	keys, body := map[int]string{}, generateBody(erasure.MaxStripeLength)
	for index := 0; len(keys) < 2; index++ {
		key, count := "b/"+strconv.Itoa(index), 0
		for slot := range protocol.AllSlots.All() {
			if cluster.GetHolder(key, slot).ID <= laggingCount {
				count++
			}
		}
		keys[count] = key
	}
	for _, key := range keys {
		putWithoutCopy(t, p, key, body)
		(&copyFixture{p, t, cluster}).waitForRequestCount(key, protocol.DataFragmentCount)
	}
	p.assemblyBudget = transfer.NewAssemblyBudget(12*erasure.MaxStripeLength, t.TempDir())
	for _, node := range cluster.Nodes[:laggingCount] {
		node.Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: 3000})
	}

	var slowReads sync.WaitGroup
	for range 16 {
		slowReads.Go(func() {
			// A condition keeps the reads from sharing a round.
			result, err := p.Get(object.GetRequest{Key: keys[laggingCount], NeedsBody: func(object.Info) bool { return true }})
			if assert.NoError(t, err) {
				assert.True(t, bytes.Equal(body, result.Bytes.GetBytes()))
				result.Close()
			}
		})
	}
	done := make(chan struct{})
	go func() {
		slowReads.Wait()
		close(done)
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(50 * time.Millisecond):
			checkContent(t, p, keys[laggingCount-1], body, func(int) {})
		}
	}
}
