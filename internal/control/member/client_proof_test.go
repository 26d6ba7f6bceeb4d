package member

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/object"
	"ecstore/internal/testutil/knownissue"
)

// withLostFIN returns the context of a client that answers one probe and leaves. laterChange precedes the next step of its change.
func withLostFIN(ctx context.Context, laterChange func()) context.Context {
	hasLeft := false
	return catalog.WithProbe(ctx, func(time.Duration) bool {
		if hasLeft {
			return false
		}
		hasLeft = true
		laterChange()
		return true
	})
}

func TestBucketChangeWhoseFINIsLostUndoesNoLaterOne(t *testing.T) {
	c, ctx, bucket := startLoggingCluster(t), t.Context(), catalog.Bucket{Name: "tiles", ID: "A"}
	proxy := c.connect(t.TempDir(), true)
	require.ErrorIs(t, proxy.CreateBucket(withLostFIN(ctx, func() {
		require.NoError(t, proxy.CreateBucket(ctx, bucket))
		require.NoError(t, proxy.DeleteBucket(ctx, &bucket))
	}), bucket), object.ErrAbandoned)

	bucket.Name = "maps"
	require.NoError(t, proxy.CreateBucket(ctx, bucket))
	setPolicy := func(ctx context.Context, policy string) error {
		return proxy.UpdateBucket(ctx, &bucket, func(bucket *catalog.Bucket) { bucket.Policy = policy })
	}
	removePolicy := func() { require.NoError(t, setPolicy(ctx, "")) }
	require.ErrorIs(t, setPolicy(withLostFIN(ctx, removePolicy), "open"), object.ErrAbandoned)
	require.ErrorIs(t, proxy.DeleteBucket(withLostFIN(ctx, removePolicy), &bucket), object.ErrAbandoned)
	require.Empty(t, c.readContents().Buckets[bucket.Name].Policy)

	require.NoError(t, setPolicy(withLostFIN(ctx, func() {
		require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "other", ID: "B"}))
	}), "open"), "a change of another bucket needs no second probe")
}

// withContention returns the context of a request on a new connection, whose response has bytes for three more probes.
// Another change of bucket commits during each probe, unless a reservation blocks it.
func (c *testCluster) withContention(bucket catalog.Bucket) context.Context {
	ctx, probeCount := c.t.Context(), 0
	return catalog.WithProbe(ctx, func(time.Duration) bool {
		position, err := c.ReadLogPosition(ctx)
		require.NoError(c.t, err)
		if position.Reservation == nil {
			_, err = c.ChangeCatalog(ctx, c.Log, newEmptyEdit(bucket))
			require.NoError(c.t, err)
		}
		probeCount++
		return probeCount <= 3
	})
}

func newEmptyEdit(bucket catalog.Bucket) catalogdb.Edit {
	return catalogdb.Edit{Key: control.BucketPrefix + bucket.Name, Apply: func(catalog.Contents) error { return nil }}
}

func TestContendedBucketIsMarkedAndDeletedWithThreeProbes(t *testing.T) {
	c, bucket := startLoggingCluster(t), catalog.Bucket{Name: "tiles", ID: "A"}
	proxy := c.connect(t.TempDir(), true)
	require.NoError(t, proxy.CreateBucket(t.Context(), bucket))
	ctx := c.withContention(bucket)
	bucket.DeletionToken = "token"
	require.NoError(t, proxy.UpdateBucket(ctx, &bucket, func(current *catalog.Bucket) { current.DeletionToken = bucket.DeletionToken }))
	require.NoError(t, proxy.DeleteBucket(ctx, &bucket))
	require.NotContains(t, c.readContents().Buckets, bucket.Name)
	c.requireNoReplay()
}

// setPolicyWithOutdatedProof creates the bucket "tiles", and checks that the change of its policy leaves no reservation.
func (c *testCluster) setPolicyWithOutdatedProof(ctx context.Context, probe catalog.Probe) error {
	c.insertBucket(catalog.Bucket{Name: "tiles", ID: "A"})
	_, changeError := c.ChangeCatalog(catalog.WithProbe(ctx, probe), c.Log, catalogdb.Edit{Key: control.BucketPrefix + "tiles", Proof: &catalogdb.ClientLiveness{Probe: probe},
		Apply: func(contents catalog.Contents) error {
			contents.Buckets["tiles"].Policy = "open"
			return nil
		}})
	position, err := c.ReadLogPosition(ctx)
	require.NoError(c.t, err)
	require.Nil(c.t, position.Reservation)
	require.Equal(c.t, changeError == nil, c.readContents().Buckets["tiles"].Policy == "open")
	c.requireNoReplay()
	return changeError
}

func TestKnownIssueContendedBucketChangeNeedsARoundTripBelowOneSecond(t *testing.T) {
	const roundTripTime = 1500 * time.Millisecond
	err := startLoggingCluster(t).setPolicyWithOutdatedProof(t.Context(), func(timeout time.Duration) bool { return timeout > roundTripTime })
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotErrorIs(t, err, object.ErrAbandoned) })
}

func TestClientIsCheckedAfterARepeatedProbe(t *testing.T) {
	c, isRevoked := startLoggingCluster(t), false
	ctx := catalog.WithClient(t.Context(), func() bool { return isRevoked })
	require.ErrorIs(t, c.setPolicyWithOutdatedProof(ctx, func(time.Duration) bool {
		isRevoked = true
		return true
	}), object.ErrAbandoned)
}

func TestTakeoverDuringARepeatedProbeOutdatesIt(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	probe := catalog.GetProbe(withLostFIN(ctx, func() {
		position, err := c.ReadLogPosition(ctx)
		require.NoError(t, err)
		require.NotNil(t, position.Reservation)
		require.NoError(t, c.TakeOverReservation(ctx, c.Log, *position.Reservation))
		_, err = c.ChangeCatalog(ctx, c.Log, newEmptyEdit(catalog.Bucket{Name: "tiles"}))
		require.NoError(t, err)
	}))
	require.ErrorIs(t, c.setPolicyWithOutdatedProof(ctx, probe), object.ErrAbandoned)
}

func TestKnownIssueCreationBesideDeletionsExhaustsProbes(t *testing.T) {
	c, ctx, probeCount := startLoggingCluster(t), t.Context(), 0
	proxy := c.connect(t.TempDir(), true)
	err := proxy.CreateBucket(catalog.WithProbe(ctx, func(time.Duration) bool {
		probeCount++
		if probeCount > 3 {
			return false
		}
		position, err := c.ReadLogPosition(ctx)
		require.NoError(t, err)
		if other := (catalog.Bucket{Name: "tiles", ID: strings.Repeat("B", probeCount)}); position.Reservation == nil {
			require.NoError(t, proxy.CreateBucket(ctx, other))
			require.NoError(t, proxy.DeleteBucket(ctx, &other))
		}
		return true
	}), catalog.Bucket{Name: "tiles", ID: "A"})
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotErrorIs(t, err, object.ErrAbandoned) })
}
