package proxy

import (
	"bytes"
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
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

func putEmptyVersion(p *Proxy, key string, client object.Client) error {
	_, err := p.Put(object.PutRequest{
		Key: key, Client: client, Body: strings.NewReader(""), Versioning: new(object.Versioning), Finish: func(uint64) (string, error) { return "", nil },
	})
	return err
}

// putVersionBehindSlowLink stores a version at key, which the proxy's link then needs 17 s to transfer.
func putVersionBehindSlowLink(t *testing.T, key string) (*Proxy, *storagetest.Cluster) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p := newCachingProxy(cluster, 0)
	requireVersion(t, p, key, generateBody(20<<20))
	time.Sleep(time.Second)
	cluster.ClientFaults.SetSettings(fault.Settings{LinkMegabitsPerSecond: 10})
	return p, cluster
}

func TestKnownIssueOverwriteReadsALargeVersionWhileAServerIsDown(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		measureOverwrite := func(stoppedCount int) time.Duration {
			const key = "b/layer"
			p, cluster := putVersionBehindSlowLink(t, key)
			for _, node := range cluster.Nodes[:stoppedCount] {
				node.Stop()
			}
			startTime := time.Now()
			requireVersion(t, p, key, nil)
			return time.Since(startTime)
		}
		require.Less(t, measureOverwrite(0), time.Second)
		duration := measureOverwrite(1)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, duration, protocol.DefaultTiming.Deadline) })
	})
}

// expiringClient answers every probe at once, and disconnects at deadline.
type expiringClient struct {
	constantClient
	deadline time.Time
}

func (c expiringClient) IsCanceled() bool { return time.Now().After(c.deadline) }

func (c expiringClient) PollProbe(*time.Duration) bool { return !c.IsCanceled() }

// The attempts span 28 s, so one of them would succeed if they shared one transfer of the version.
func TestKnownIssueRetriesStarveTheOverwriteOfALargeVersion(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key, attemptCount, clientTimeout = "b/layer", 7, 4 * time.Second
		p, cluster := putVersionBehindSlowLink(t, key)
		cluster.Nodes[0].Stop()
		var attempts sync.WaitGroup
		var successCount atomic.Int32
		for range attemptCount {
			attempts.Go(func() {
				client := expiringClient{deadline: time.Now().Add(clientTimeout)}
				if putEmptyVersion(p, key, client) == nil && !client.IsCanceled() {
					successCount.Add(1)
				}
			})
			time.Sleep(clientTimeout)
		}
		cluster.ClientFaults.SetSettings(fault.Settings{})
		attempts.Wait()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Positive(t, successCount.Load()) })
	})
}

// The budget has room for the last piece of one PUT, which therefore stands for all that fill a budget of the default size.
func TestKnownIssueOverwriteWaitsForItsOwnMemoryWhileAServerIsDown(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		measureOverwrite := func(stoppedCount int) time.Duration {
			const key = "b/layer"
			p, cluster := newSmallProxy(t, t.TempDir())
			p.streamBudget = transfer.NewBudget(2*pieceLength, t.TempDir())
			body := generateBody(2 * pieceLength)
			requireVersion(t, p, key, body)
			time.Sleep(time.Second)
			for _, node := range cluster.Nodes[:stoppedCount] {
				node.Stop()
			}
			startTime := time.Now()
			requireVersion(t, p, key, body)
			return time.Since(startTime)
		}
		require.Less(t, measureOverwrite(0), time.Second)
		duration := measureOverwrite(1)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, duration, protocol.DefaultTiming.Deadline) })
	})
}

func TestKnownIssueDeleteAbandonedBeforeVersioningBlocksWritesWhileAServerIsDown(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, cluster := newSmallProxy(t, t.TempDir())
		require.NoError(t, putBody(p, key, bytes.NewReader(nil), 0))
		require.ErrorIs(t, p.Delete(key, new(clientLostAtProbe)), object.ErrAbandoned)
		time.Sleep(time.Minute)
		cluster.GetHolder(key, 0).Stop()
		err := putEmptyVersion(p, key, nil)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
		require.ErrorContains(t, err, "all 14 servers")
	})
}

// Another proxy replaces the head during each attempt of the first 15 s, and each attempt has deadlines of its own.
func TestKnownIssueContendedVersionedWriteExceedsItsDeadline(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, cluster := newSmallProxy(t, t.TempDir())
		otherProxy := newSecondProxy(cluster)
		requireVersion(t, p, key, nil)
		delayAllReplies(cluster, 50)
		startTime := time.Now()
		client := &distantClient{waitForRoundTrip: func() {
			if time.Since(startTime) < 3*protocol.DefaultTiming.Deadline {
				assert.NoError(t, putEmptyVersion(otherProxy, key, nil))
			}
		}}
		err := putEmptyVersion(p, key, client)
		duration := time.Since(startTime)
		client.probes.Wait()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, duration, 2*protocol.DefaultTiming.Deadline) })
		require.NoError(t, err)
	})
}

func TestKnownIssueReadOfAMissingVersionExceedsTheBudget(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, cluster := newSmallProxy(t, t.TempDir())
		droppedID := requireVersion(t, p, key, nil)
		leaveUncommittedHead(t, p, cluster, key)
		result, err := p.GetVersion(object.GetRequest{Key: key}, droppedID)
		require.ErrorIs(t, err, object.ErrNotFound)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.LessOrEqual(t, result.BackendRequests, protocol.MaxReadRequests) })
	})
}

// Only nine servers have the new tags of the entry, so the read has to commit them. The lag makes it ask all slots for the head before.
func TestKnownIssueReadOfARetaggedVersionExceedsTheBudget(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, cluster := newSmallProxy(t, t.TempDir())
		id := requireVersion(t, p, key, generateBody(20<<10))
		requireVersion(t, p, key, nil)
		time.Sleep(time.Second)
		others := cluster.Nodes[protocol.CommitQuorum-1:]
		err := p.UpdateTags(object.FormatEntryKey(key, id), "new tags", probeObserver{onProbe: func() {
			for _, node := range others {
				node.Stop()
			}
		}})
		require.ErrorIs(t, err, object.ErrUnavailable)
		for _, node := range others[1:] {
			node.Start(protocol.ReplicaVoter)
		}
		time.Sleep(time.Second)
		delayAllReplies(cluster, 300)
		result, err := newSecondProxy(cluster).GetVersion(object.GetRequest{Key: key}, id)
		require.NoError(t, err)
		defer result.Close()
		require.Equal(t, "new tags", result.Tags)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.LessOrEqual(t, result.BackendRequests, protocol.MaxReadRequests) })
	})
}
