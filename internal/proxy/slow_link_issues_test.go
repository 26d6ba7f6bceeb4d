package proxy

import (
	"bytes"
	"errors"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// putOverSlowLink uploads three pieces through a proxy whose link has megabits per second.
func putOverSlowLink(t *testing.T, megabits int) error {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	cluster.ClientFaults.SetSettings(fault.Settings{LinkMegabitsPerSecond: megabits})
	body := generateBody(7_800_000)
	return putBody(newCachingProxy(cluster, 0), "b/layer", bytes.NewReader(body), len(body))
}

// At 5 Mbit/s no server acknowledges anything within a deadline, so the upload neither succeeds nor is shed.
func TestKnownIssuePieceOutlastsTheDeadline(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		require.NoError(t, putOverSlowLink(t, 20))
		err := putOverSlowLink(t, 5)
		knownissue.ExpectFailure(t, func(t assert.TestingT) {
			assert.True(t, err == nil || errors.Is(err, object.ErrOverloaded), "%v", err)
		})
		require.ErrorIs(t, err, object.ErrUnavailable)
	})
}

// getAfterBurst lets clientCount clients each read an uncached tile at 20 Mbit/s. It returns the error of one
// further read, 4 s after the last answer, which must take under a second.
func getAfterBurst(t *testing.T, clientCount int) error {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p, body := newCachingProxy(cluster, 0), generateBody(600<<10)
	formatKey := func(index int) string { return "b/tile-" + strconv.Itoa(index) }
	getTile := func(index int) error {
		result, err := p.Get(object.GetRequest{Key: formatKey(index)})
		if err == nil {
			assert.True(t, bytes.Equal(body, result.Bytes.GetBytes()))
			result.Close()
		}
		return err
	}
	for index := range clientCount {
		require.NoError(t, putBody(p, formatKey(index), bytes.NewReader(body), len(body)))
	}
	cluster.ClientFaults.SetSettings(fault.Settings{LinkMegabitsPerSecond: 20})
	time.Sleep(time.Second)
	var clients sync.WaitGroup
	for index := range clientCount {
		clients.Go(func() { getTile(index) })
	}
	clients.Wait()
	time.Sleep(4 * time.Second)
	startTime := time.Now()
	defer func() { assert.Less(t, time.Since(startTime), time.Second) }()
	return getTile(0)
}

// The replies to the reads that have timed out would occupy the link for half a minute.
func TestRefusalsEndSoonAfterABurst(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		require.NoError(t, getAfterBurst(t, 2))
		require.NoError(t, getAfterBurst(t, 60))
	})
}
