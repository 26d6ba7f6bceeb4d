package feed

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestReplication(t *testing.T) {
	t.Parallel()
	options := devclustertest.Options{Arguments: []string{"--partitions", "16"}}
	first, second := devclustertest.Start(t, options), devclustertest.Start(t, options)
	for name, run := range map[string]func(*replication){
		"failover": testFailoverAndFailback, "expiry": testComparisonAfterAnExpiredCursor, "refusals": testReplicationRefusals, "prefixes": testReplicationOfPrefixes,
		"versions": testReplicationOfVersionedBuckets, "older-source": testKeyThatIsOlderInTheSourceKeepsFailing,
		"delayed": testDelayedWritesOfKeysThatHaveChangedBack, "promotion": testPromotionOfABucketWithAReplicatedPrefix,
		"lost-events":          testDelayedWritesAfterLostEventsAreRefused,
		"empty-destination":    func(r *replication) { r.checkDelayedWriteAfterFirstCopy(false) },
		"nonempty-destination": func(r *replication) { r.checkDelayedWriteAfterFirstCopy(true) },
		"restore-replica":      testRestoreFromTheReplica, "restore-backup": testRestoreFromABackup, "no-record": testOnlyARemovalEventDeletesAKeyWithoutARecord,
		"later-comparison": testDeletionFlagEndsWithLostEvents, "lost-tags": testCopyKeepsTagsThatTheSourceHasLost, "failback-expiry": testFailbackStopsExpiryFirst,
		"outdated-rules": testPromotionEnablesNoOutdatedRule, "earlier-release": testCheckpointThatAwaitsARepetitionComparesAllKeys,
		"restore-without-ages": testRestoreWithoutAgesKeepsAStateWithALowerStamp,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newReplication(newHarness(t, first, name), newHarness(t, second, name+"-replica")))
		})
	}
}

func (h *harness) promoteBucket() { h.promotePrefix("") }

func (h *harness) promotePrefix(prefix string) {
	output, err := h.runProcess(h.formatEnvironment(), devclustertest.BuildBinary(h.t), "promote", h.formatLocation()+"/"+prefix)
	require.NoError(h.t, err, output)
}

func (h *harness) putSettings() {
	policy := `{"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::` + h.bucket + `/*"}]}`
	_, err := h.s3.PutBucketPolicy(h.t.Context(), &s3.PutBucketPolicyInput{Bucket: &h.bucket, Policy: &policy})
	require.NoError(h.t, err)
	_, err = h.s3.PutBucketCors(h.t.Context(), &s3.PutBucketCorsInput{Bucket: &h.bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedMethods: []string{"GET"}, AllowedOrigins: []string{"https://maps.example.com"}}}}})
	require.NoError(h.t, err)
	_, err = h.s3.PutBucketLifecycleConfiguration(h.t.Context(), &s3.PutBucketLifecycleConfigurationInput{Bucket: &h.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{
		Rules: []types.LifecycleRule{{
			ID: new("drafts"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("drafts/")},
			Expiration: &types.LifecycleExpiration{Days: aws.Int32(7)}, AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: aws.Int32(2)},
		}}}})
	require.NoError(h.t, err)
}

func (h *harness) listLifecycleRules() (rules []string) {
	output, err := h.s3.GetBucketLifecycleConfiguration(h.t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: &h.bucket})
	require.NoError(h.t, err)
	for _, rule := range output.Rules {
		rules = append(rules, fmt.Sprintf("%s %s expires=%t", *rule.ID, rule.Status, rule.Expiration != nil))
	}
	return rules
}

// readAsViewer sends the anonymous request of a browser, and returns the status, the permitted origin and the body.
func (h *harness) readAsViewer(key string) string {
	request, err := http.NewRequestWithContext(h.t.Context(), http.MethodGet, h.Endpoints[1]+"/"+h.bucket+"/"+key, nil)
	require.NoError(h.t, err)
	request.Header.Set("Origin", "https://maps.example.com")
	response, err := http.DefaultClient.Do(request)
	require.NoError(h.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(h.t, err)
	return fmt.Sprintf("%d %s %s", response.StatusCode, response.Header.Get("Access-Control-Allow-Origin"), body)
}

// testFailoverAndFailback follows docs/operator/replication.md.
func testFailoverAndFailback(forward *replication) {
	a, b, t := forward.source, forward.destination, forward.source.t
	a.putSettings()
	for _, key := range []string{"both", "deleted-at-a", "deleted-at-b", "tagged-at-b", "unchanged", "unreplicated"} {
		a.putObject(key, "first")
	}
	rendererKey, keysPath := a.createKey("--bucket", b.bucket), filepath.Join(t.TempDir(), "keys.json")
	require.NoError(t, os.WriteFile(keysPath, []byte(a.RunCommand("key", "export", rendererKey.AccessKeyID)), 0o600))
	require.Contains(t, b.RunCommand("key", "import", keysPath), "Imported 1 keys")
	require.Contains(t, b.RunCommand("key", "import", keysPath), "Imported 0 keys")
	forward.destinationKey = b.createKey()
	forward.catchUp()
	forward.requireEqualObjects()
	suspendedRules := []string{"replica-suspended:drafts Disabled expires=true", "replica-partial:drafts Enabled expires=false"}
	require.Equal(t, suspendedRules, b.listLifecycleRules())

	a.putObject("both", "lost with A")
	a.putObject("unreplicated", "lost with A")
	a.putObject("created-at-a", "lost with A")
	a.deleteObject("deleted-at-a")
	b.RunCommand("key", "revoke", forward.destinationKey.AccessKeyID)
	forward.destinationKey = b.getCredentials()
	backward := newReplication(b, a)
	backward.requireRefusal("which has not been promoted", "--overwrite")
	b.promoteBucket()
	forward.requireRefusal("has been promoted", "--overwrite")
	forward.requireCopyFailure("has been promoted")
	require.Equal(t, []string{"drafts Enabled expires=true"}, b.listLifecycleRules())
	_, err := b.NewS3ClientWithKey(1, rendererKey.AccessKeyID, rendererKey.SecretAccessKey).PutObject(t.Context(),
		&s3.PutObjectInput{Bucket: &b.bucket, Key: new("both"), Body: strings.NewReader("written at B")})
	require.NoError(t, err)
	b.WaitUntil("a viewer can read from B", func() bool { return b.readAsViewer("both") == "200 https://maps.example.com written at B" })
	b.deleteObject("deleted-at-b")
	b.putTag("tagged-at-b", "infrared")
	b.promoteBucket()

	objectsOfA, objectsOfB := a.readObjects(), b.readObjects()
	output := backward.requireRefusal("pass --overwrite to discard")
	for _, key := range []string{"both", "unreplicated", "created-at-a", "deleted-at-a"} {
		require.Contains(t, output, `"`+key+"\"\n")
	}
	require.NotContains(t, output, `"unchanged"`)
	require.Equal(t, objectsOfA, a.readObjects())
	require.Equal(t, []string{"drafts Enabled expires=true"}, a.listLifecycleRules())
	require.NotContains(t, backward.catchUp("--overwrite"), "compared", "a failback needs no listing")
	require.Equal(t, objectsOfB, a.readObjects())
	require.Equal(t, suspendedRules, a.listLifecycleRules())
	forward.requireRefusal("which has not been promoted", "--overwrite")

	a.promoteBucket()
	a.putObject("both", "written at A again")
	_, err = a.s3.DeleteBucketPolicy(t.Context(), &s3.DeleteBucketPolicyInput{Bucket: &a.bucket})
	require.NoError(t, err)
	backward.requireRefusal("has been promoted")
	forward.catchUp()
	forward.requireEqualObjects()
	require.Contains(t, b.readObjects()["both"], "written at A again")
	require.Contains(t, b.readAsViewer("both"), "403 ")
	require.Equal(t, []string{"drafts Enabled expires=true"}, a.listLifecycleRules())
}

func testComparisonAfterAnExpiredCursor(r *replication) {
	source, t := r.source, r.source.t
	for index := range 250 {
		source.putObject(fmt.Sprint("tile ", index), "first")
	}
	r.catchUp()
	progress, err := r.readProgress(t.Context())
	require.NoError(t, err)
	source.putObject("tile 0", "second")
	source.putTag("tile 1", "infrared")
	source.deleteObject("tile 2")
	source.putObject("new", "first")
	// To a comparison, this key looks like one that the source has lost.
	r.destination.putObject("without a record", "last copy")
	source.expireCursor(progress.cursorName)

	output := r.requireRefusal("has kept 1 keys")
	require.Contains(t, output, "the change feed has lost events")
	require.Contains(t, output, "copied=2 ")
	require.Contains(t, output, "remove them with --compare --delete\" count=1")
	expected := source.readObjects()
	expected["without a record"] = r.destination.readObjects()["without a record"]
	require.Equal(t, expected, r.destination.readObjects())
	r.catchUp("--compare", "--delete")
	r.requireEqualObjects()
}

// expireCursor replaces a stored cursor by one that precedes every segment of the feed.
func (h *harness) expireCursor(name string) {
	page, err := h.feed.ReadPage(h.t.Context(), feedapi.CursorNow, "", 0)
	require.NoError(h.t, err)
	data, err := base64.RawURLEncoding.DecodeString(page.Cursor)
	require.NoError(h.t, err)
	// The format and the feed's ID are followed by zeros for two minimums and two numbers of each shard, and by a checksum.
	expired := append(data[:2+data[1]], make([]byte, 2+2*object.FeedShardCount)...)
	expired = binary.BigEndian.AppendUint32(expired, crc32.ChecksumIEEE(expired))
	require.NoError(h.t, h.feed.StoreCursor(h.t.Context(), name, base64.RawURLEncoding.EncodeToString(expired)))
}

func testReplicationRefusals(r *replication) {
	r.source.putObject("tile", "source")
	r.destination.putObject("tile", "destination")
	r.requireRefusal("has objects, which the first copy would replace")
	newReplication(r.source, r.source).requireRefusal("overlap", "--overwrite")
	wrongKey, missingBucket := *r, *r
	wrongKey.destinationKey.SecretAccessKey, missingBucket.destinationLocation = "wrong", r.destinationLocation+"-missing"
	wrongKey.requireRefusal("its secret is wrong")
	missingBucket.requireRefusal("does not exist")
	require.Contains(r.source.t, r.destination.readObjects()["tile"], "destination")
	r.catchUp("--overwrite")
	r.requireEqualObjects()

	// The stored cursor belongs to the deleted bucket.
	r.destination.deleteObject("tile")
	_, err := r.destination.s3.DeleteBucket(r.source.t.Context(), &s3.DeleteBucketInput{Bucket: &r.destination.bucket})
	require.NoError(r.source.t, err)
	newHarness(r.source.t, r.destination.Cluster, r.destination.bucket)
	r.catchUp()
	r.requireEqualObjects()
}

func testReplicationOfPrefixes(r *replication) {
	source, t := r.source, r.source.t
	require.NoError(t, source.feed.Enable(t.Context(), 0))
	sourceKey, destinationKey := source.createKey("--bucket", source.bucket+"/14/"), r.destination.createKey("--bucket", r.destination.bucket+"/zoom 14/")
	catchUp := func() {
		output, err := source.runProcess([]string{
			"SOURCE_AWS_ACCESS_KEY_ID=" + sourceKey.AccessKeyID, "SOURCE_AWS_SECRET_ACCESS_KEY=" + sourceKey.SecretAccessKey,
			"AWS_ACCESS_KEY_ID=" + destinationKey.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + destinationKey.SecretAccessKey,
		}, devclustertest.BuildBinary(t), "replicate", "--until-current", source.formatLocation()+"/14/", r.destinationLocation+"/zoom 14/")
		require.NoError(t, err, output)
	}
	for _, key := range []string{"13/a", "14/a", "14/b"} {
		source.putObject(key, "first")
	}
	catchUp()
	source.putObject("14//c+%2F ü", "first")
	source.putObject("15/a", "first")
	source.deleteObject("14/b")
	catchUp()
	objects := source.readObjects()
	require.Equal(t, map[string]string{"zoom 14/a": objects["14/a"], "zoom 14//c+%2F ü": objects["14//c+%2F ü"]}, r.destination.readObjects())
}

// listVersions returns the IDs of the objects and of the delete markers, each with the newest first.
func (h *harness) listVersions() (objectIDs, markerIDs []string) {
	output, err := h.s3.ListObjectVersions(h.t.Context(), &s3.ListObjectVersionsInput{Bucket: &h.bucket})
	require.NoError(h.t, err)
	for _, version := range output.Versions {
		objectIDs = append(objectIDs, *version.VersionId)
	}
	for _, marker := range output.DeleteMarkers {
		markerIDs = append(markerIDs, *marker.VersionId)
	}
	return objectIDs, markerIDs
}

func testReplicationOfVersionedBuckets(r *replication) {
	source, t := r.source, r.source.t
	source.enableVersioning()
	r.destination.enableVersioning()
	deleteVersion := func(id string) {
		_, err := source.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &source.bucket, Key: new("tile"), VersionId: &id})
		require.NoError(t, err)
	}
	source.putObject("tile", "first")
	r.startReplicator()
	for _, change := range []func(){
		func() {},
		func() { source.putTag("tile", "infrared") },
		func() { source.putObject("tile", "second") },
		func() { source.deleteObject("tile") },
		func() { _, markerIDs := source.listVersions(); deleteVersion(markerIDs[0]) },
		func() { objectIDs, _ := source.listVersions(); deleteVersion(objectIDs[0]) },
		func() { objectIDs, _ := source.listVersions(); deleteVersion(objectIDs[0]) },
	} {
		change()
		r.waitUntilCurrent()
		r.requireEqualObjects()
	}
	objectIDs, markerIDs := r.destination.listVersions()
	require.Len(t, objectIDs, 4, "each object that became current is a version of the replica")
	require.Len(t, markerIDs, 2)
}

func testKeyThatIsOlderInTheSourceKeepsFailing(r *replication) {
	source, t := r.source, r.source.t
	source.putObject("tile", "first")
	r.catchUp()
	r.replicateLostWrite("tile", "lost by the source")

	source.putTag("tile", "infrared")
	source.putObject("other", "first")
	require.Contains(t, r.requireRefusal(`except for 1 keys that keep failing, such as "tile"`), "the destination has a newer state than the source")
	objects := r.destination.readObjects()
	require.Contains(t, objects["tile"], "lost by the source")
	require.Contains(t, objects, "other")

	// The cursor has passed the event, so only the stored key leads to this copy.
	r.destination.deleteObject("tile")
	r.startReplicator()
	r.waitUntilCurrent()
	r.requireEqualObjects()
}
