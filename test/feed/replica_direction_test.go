package feed

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func testPromotionOfABucketWithAReplicatedPrefix(r *replication) {
	a, b, t := r.source, r.destination, r.source.t
	forward, backward := newReplication(a, b).selectPrefix("14/"), newReplication(b, a).selectPrefix("14/")
	a.putObject("14/both", "first")
	forward.catchUp()
	a.putObject("14/both", "lost with A")
	b.promoteBucket()
	b.putObject("14/both", "written at B")
	b.putObject("14/new", "written at B")
	expected := b.readObjects()
	forward.requireRefusal("has been promoted")

	backward.requireRefusal("which has not been promoted", "--overwrite")
	b.promotePrefix("14/")
	backward.catchUp("--overwrite")
	require.Equal(t, expected, a.readObjects())

	// The bucket of B stays promoted for its other prefixes, while this one returns to A, and then fails over again.
	a.promoteBucket()
	a.promotePrefix("14/")
	a.putObject("14/both", "written at A again")
	forward.catchUp()
	forward.requireEqualObjects()
	newReplication(a, b).selectPrefix("15/").requireRefusal("has been promoted")
	b.promoteBucket()
	forward.requireRefusal("has been promoted")
}

func (h *harness) putExpiryRule(id string, expiration types.LifecycleExpiration) {
	_, err := h.s3.PutBucketLifecycleConfiguration(h.t.Context(), &s3.PutBucketLifecycleConfigurationInput{Bucket: &h.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{
		Rules: []types.LifecycleRule{{ID: &id, Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("14/")}, Expiration: &expiration}}}})
	require.NoError(h.t, err)
}

// The relay lets the old primary delete an object directly after the rule has changed, as an expiry in progress does.
func testFailbackStopsExpiryFirst(forward *replication) {
	a, b, t := forward.source, forward.destination, forward.source.t
	a.putObject("14/tile", "first")
	forward.catchUp()
	a.putExpiryRule("mistake", types.LifecycleExpiration{Days: aws.Int32(1)})
	b.promoteBucket()
	backward := newReplication(b, a)
	backward.requireRefusal(`the lifecycle rule "mistake"`, "--overwrite", "--skip-settings")

	var expiry sync.Once
	backward.destinationLocation = a.startRelay(func(response *http.Response) {
		if request := response.Request; request.Method != http.MethodGet && request.URL.Query().Has("lifecycle") {
			expiry.Do(func() {
				_, err := a.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &a.bucket, Key: new("14/tile")})
				assert.NoError(t, err)
			})
		}
	})
	require.Contains(t, backward.requireRefusal("pass --overwrite to discard"), `"14/tile"`)
	backward.catchUp("--overwrite")
	require.Contains(t, a.readObjects(), "14/tile")
}

func testPromotionEnablesNoOutdatedRule(r *replication) {
	a, b, t := r.source, r.destination, r.source.t
	a.putExpiryRule("short", types.LifecycleExpiration{Days: aws.Int32(1)})
	r.catchUp()
	a.putExpiryRule(strings.Repeat("x", 255), types.LifecycleExpiration{Days: aws.Int32(365)})
	r.requireRefusal("write the lifecycle rules")
	b.promoteBucket()
	_, err := b.s3.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: &b.bucket})
	require.ErrorContains(t, err, "NoSuchLifecycleConfiguration")
}

// A former primary whose clocks are ahead has such tags.
func TestTagsReplaceLaterOnesOfAClientOfTheReplica(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8"}})
	plain, versioned := newHarness(t, cluster, "plain"), newHarness(t, cluster, "versioned")
	versioned.enableVersioning()
	source := newHarness(t, cluster, "source")
	source.putObject("tile", "first")
	for _, destination := range []*harness{plain, versioned} {
		newReplication(source, destination).catchUp()
	}
	source.setClockSkew(10 * time.Minute)
	plain.putTag("tile", "local")
	versioned.putTag("tile", "local")
	source.setClockSkew(0)
	source.putTag("tile", "infrared")
	for _, destination := range []*harness{plain, versioned} {
		r := newReplication(source, destination)
		r.catchUp()
		r.requireEqualObjects()
	}
}

func (h *harness) setClockSkew(skew time.Duration) {
	names := []string{"proxy-0", "proxy-1"}
	for _, process := range h.FilterByRole("storage") {
		names = append(names, process.ID)
	}
	h.SetFaults(fault.Settings{ClockSkewMilliseconds: skew.Milliseconds()}, names...)
}

func TestFailoverAndFailbackAfterACorrectedClockError(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8"}})
	a, b := newHarness(t, cluster, "first"), newHarness(t, cluster, "second")
	forward := newReplication(a, b)
	// storeFutureWatermark leaves the cursor of the replicator 10 minutes ahead of the corrected clocks.
	storeFutureWatermark := func() {
		a.setClockSkew(10 * time.Minute)
		forward.catchUp()
		a.setClockSkew(0)
		progress, err := forward.readProgress(t.Context())
		require.NoError(t, err)
		require.Greater(t, time.Until(progress.watermark), 5*time.Minute)
	}
	storeFutureWatermark()
	a.putObject("replicated", "first")
	// Each page takes longer than the first decision of the command.
	slow := *forward
	slow.sourceLocation = a.startRelay(func(response *http.Response) {
		if response.Request.URL.Query().Has(feedapi.ChangesSubresource) {
			time.Sleep(2 * time.Second)
		}
	})
	slow.catchUp()
	forward.requireEqualObjects()

	storeFutureWatermark()
	a.putObject("unreplicated", "first")
	b.promoteBucket()
	require.Contains(t, newReplication(b, a).requireRefusal("pass --overwrite to discard"), `"unreplicated"`)
}

func TestFailbackWithAClockThatIsBehindTheClusters(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8"}})
	a, b := newHarness(t, cluster, "first"), newHarness(t, cluster, "second")
	a.setClockSkew(10 * time.Minute)
	a.putObject("tile", "first")
	forward := newReplication(a, b)
	forward.catchUp()
	a.putObject("tile", "lost with A")
	b.promoteBucket()
	backward := newReplication(b, a)
	require.Contains(t, backward.requireRefusal("pass --overwrite to discard"), `"tile"`)
	backward.catchUp("--overwrite")
	require.Contains(t, a.readObjects()["tile"], `"first"`)
}
