package proxy

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/testutil/virtualtime"
)

// clientLostAtProbe disconnects at its first probe, which follows the reservation of an unconditional change.
type clientLostAtProbe struct {
	constantClient
	isProbed bool
}

func (c *clientLostAtProbe) IsCanceled() bool { return c.isProbed }

func (c *clientLostAtProbe) PollProbe(*time.Duration) bool {
	c.isProbed = true
	return false
}

func TestConditionalPutSettlesAFailedDelete(t *testing.T) {
	virtualtime.Test(t, testConditionalPutSettlesAFailedDelete)
}

func testConditionalPutSettlesAFailedDelete(t *testing.T) {
	const key = "b/settled"
	p, cluster := newSmallProxy(t, t.TempDir())
	created, err := putIf(p, key, generateBody(100), &object.Condition{})
	require.NoError(t, err)
	require.ErrorIs(t, p.Delete(key, new(clientLostAtProbe)), object.ErrAbandoned)
	body := generateBody(200)
	requireRefusal := func(cause string) {
		t.Helper()
		_, err := putIf(p, key, body, matchVersion(created))
		require.ErrorIs(t, err, object.ErrUnavailable)
		require.ErrorAs(t, err, new(object.UnsettledError))
		require.ErrorContains(t, err, cause)
	}
	started := time.Now()
	requireRefusal("deadline")
	require.GreaterOrEqual(t, time.Since(started), 2*time.Second, "the change must wait for a writer that may be running")

	time.Sleep(protocol.DefaultTiming.GetDeadlineWait())
	holder := cluster.GetHolder(key, 3)
	holder.Stop()
	requireRefusal("all 14 servers")

	holder.Start(protocol.ReplicaVoter)
	time.Sleep(2 * protocol.DefaultTiming.GetDeadlineWait())
	settled, err := putIf(p, key, body, matchVersion(created))
	require.NoError(t, err)
	checkContent(t, p, key, body, func(int) {})

	holder.Stop()
	_, err = putIf(p, key, body, matchVersion(settled))
	require.NoError(t, err, "a settled reservation must not refuse a later change")
}

// A disk with the marker of the DELETE could return after the settlement.
func TestRepeatedCompletionMovesItsObjectAboveAFailedDelete(t *testing.T) {
	for _, size := range []int{100, maxUnlinkedSize + 1} {
		virtualtime.Test(t, func(t *testing.T) {
			p, _ := newSmallProxy(t, t.TempDir())
			request, whole := putParts(t, p, size)
			request.Tags = "tags"
			require.NoError(t, p.Compose(request))
			deletedNanos := uint64(time.Now().UnixNano())
			require.ErrorIs(t, p.Delete(request.Key, new(clientLostAtProbe)), object.ErrAbandoned)
			require.NoError(t, p.Compose(request))
			require.NoError(t, p.Compose(request))

			current, err := change.ReadState(executor{proxy: p}, request.Key)
			require.NoError(t, err)
			require.Greater(t, current.ID.Version.Timestamp.Nanos(), deletedNanos)
			require.Equal(t, "tags", current.Values[protocol.RegisterTags])
			checkContent(t, p, request.Key, whole, func(int) {})
		})
	}
}

//mutation:requires an expired fragment does not keep an update from its date
func TestSelfCopyAdvancesItsDateBesideTheFragmentsOfAFailedWrite(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, cluster := newSmallProxy(t, t.TempDir())
		request, _ := putParts(t, p, maxUnlinkedSize+1)
		key := request.Key
		require.NoError(t, putBody(p, key, strings.NewReader("old"), 3))
		joiner, err := p.newPartJoiner(&request)
		require.NoError(t, err)
		require.NoError(t, joiner.LinkParts(change.WriteOptions{Version: generateVersionID(), NeedsAllSlots: true, LandOnly: true}))
		cluster.GetHolder(key, 3).Stop()
		time.Sleep(2 * protocol.DefaultTiming.GetDeadlineWait())

		isDated := false
		_, err = p.UpdateMetadata(object.MetadataRequest{
			Key: key, ComputeHeaders: func(object.Info) (string, error) { return "headers", nil },
			AdvanceDate: func(headers string, _ time.Time) string {
				isDated = true
				return headers
			},
		})
		require.NoError(t, err)
		require.True(t, isDated)
	})
}
