package feed

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/feedclient"
)

// TestFeeds gives each scenario its own bucket, so they also start and end their feeds beside each other. With 8 partitions, half
// of the shards have none.
func TestFeeds(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8"}})
	for name, run := range map[string]func(*harness){
		"types": testEventTypes, "expiry": testExpiry, "lifetime": testLifetimeOfAFeed, "scopes": testScopes, "revocation": testRevocationEndsAStream,
		"refusals": testRefusals, "gaps": testNotifyAfterLostEvents, "watch": testWatchWithMC, "mirror": testMirrorWithMC, "purge": testPurgeOfVarnish,
		"purge-race": testPurgeDuringAFetch, "purge-busy": testPurgeOfABusyURL, "owners": testCursorOwners, "import": testImportEndsTheStreamsThatItForbids,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newHarness(t, cluster, name))
		})
	}
}

func (h *harness) requireCode(code s3err.Code, err error) {
	h.t.Helper()
	require.True(h.t, feedclient.HasCode(err, code), "expected %s, got %v", code.Name, err)
}

// requireLastEvent waits until c has all changes, and returns the last event of key, which must have eventType.
func (h *harness) requireLastEvent(c *consumer, key string, eventType feedapi.EventType) (last feedapi.Event) {
	h.t.Helper()
	h.waitForWatermark(c)
	for _, event := range c.getEvents() {
		if event.Key == key {
			last = event
		}
	}
	require.Equal(h.t, eventType, last.Type, "%+v", c.getEvents())
	return last
}

func testEventTypes(h *harness) {
	ctx, key := h.t.Context(), "zürich/a b+c%2F.png"
	require.NoError(h.t, h.feed.Enable(ctx, 0))
	c := h.startConsumer(h.feed)
	upload, err := h.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &h.bucket, Key: &key})
	require.NoError(h.t, err)
	part, err := h.s3.UploadPart(ctx, &s3.UploadPartInput{Bucket: &h.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("tile")})
	require.NoError(h.t, err)
	h.waitForWatermark(c)
	require.Empty(h.t, c.getEvents(), "the records of an upload are no objects")
	completion, err := h.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &h.bucket, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}})
	require.NoError(h.t, err)
	created := h.requireLastEvent(c, key, feedapi.TypeCreated)
	require.Equal(h.t, []any{*completion.ETag, int64(4)}, []any{`"` + created.ETag + `"`, *created.Size})

	_, err = h.s3.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &h.bucket, Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("a"), Value: new("b")}}}})
	require.NoError(h.t, err)
	tagged := h.requireLastEvent(c, key, feedapi.TypeTagged)
	_, err = h.s3.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: &h.bucket, Key: &key})
	require.NoError(h.t, err)
	untagged := h.requireLastEvent(c, key, feedapi.TypeUntagged)
	_, err = h.s3.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &h.bucket, Key: &key, CopySource: new(h.bucket + "/z%C3%BCrich/a%20b%2Bc%252F.png"),
		MetadataDirective: types.MetadataDirectiveReplace, ContentType: new("image/png")})
	require.NoError(h.t, err)
	copied := h.requireLastEvent(c, key, feedapi.TypeCreated)
	require.Equal(h.t, created.Sequencer[:feedapi.VersionDigits], copied.Sequencer[:feedapi.VersionDigits])
	h.deleteObject(key)
	deleted := h.requireLastEvent(c, key, feedapi.TypeDeleted)
	require.Nil(h.t, deleted.Size)
	require.IsIncreasing(h.t, []string{created.Sequencer, tagged.Sequencer, untagged.Sequencer, copied.Sequencer, deleted.Sequencer})
}

func testExpiry(h *harness) {
	h.putObject("old.png", "tile")
	require.NoError(h.t, h.feed.Enable(h.t.Context(), 0))
	c := h.startConsumer(h.feed)
	_, err := h.s3.PutBucketLifecycleConfiguration(h.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &h.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{
			{Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("old")}, Expiration: &types.LifecycleExpiration{Date: new(time.Unix(0, 0))}},
		}},
	})
	require.NoError(h.t, err)
	h.WaitUntil("the object has expired", func() bool { return len(h.listETags()) == 0 })
	h.requireLastEvent(c, "old.png", feedapi.TypeDeleted)
}

func (h *harness) removeRules() {
	_, err := h.s3.PutBucketNotificationConfiguration(h.t.Context(), &s3.PutBucketNotificationConfigurationInput{Bucket: &h.bucket, NotificationConfiguration: &types.NotificationConfiguration{}})
	require.NoError(h.t, err)
}

func testLifetimeOfAFeed(h *harness) {
	ctx := h.t.Context()
	requireRetention := func(expected time.Duration) {
		status, err := h.feed.GetStatus(ctx)
		require.NoError(h.t, err)
		require.EqualValues(h.t, expected.Seconds(), status.RetentionSeconds)
	}
	h.putRule(".png")
	requireRetention(feedapi.DefaultRetention)
	configuration, err := h.s3.GetBucketNotificationConfiguration(ctx, &s3.GetBucketNotificationConfigurationInput{Bucket: &h.bucket})
	require.NoError(h.t, err)
	require.Equal(h.t, ".png", *configuration.QueueConfigurations[0].Filter.Key.FilterRules[0].Value)
	page, err := h.feed.ReadPage(ctx, feedapi.CursorNow, "", 0)
	require.NoError(h.t, err)
	require.NoError(h.t, h.feed.StoreCursor(ctx, "backup", page.Cursor))
	h.requireCode(s3err.InvalidRequest, h.feed.Disable(ctx))

	h.removeRules()
	_, err = h.feed.ReadPage(ctx, page.Cursor, "", 0)
	h.requireCode(s3err.NoSuchChangeFeed, err)

	require.NoError(h.t, h.feed.Enable(ctx, time.Hour))
	_, err = h.feed.ReadPage(ctx, page.Cursor, "", 0)
	h.requireCode(s3err.CursorExpired, err)
	h.requireCode(s3err.CursorExpired, h.feed.Follow(ctx, feedclient.Consumer{CursorName: "backup", Handle: func(context.Context, *feedapi.Page) error {
		return errors.New("the consumer has started as a new one")
	}}))
	require.NoError(h.t, h.feed.DeleteCursor(ctx, "backup"))
	_, err = h.feed.LoadCursor(ctx, "backup")
	h.requireCode(s3err.NoSuchCursor, err)
	h.putRule(".png")
	h.removeRules()
	require.NoError(h.t, h.feed.Enable(ctx, 0))
	requireRetention(time.Hour)
	require.NoError(h.t, h.feed.Disable(ctx))
	_, err = h.feed.GetStatus(ctx)
	h.requireCode(s3err.NoSuchChangeFeed, err)
}

func (h *harness) createKey(flags ...string) aws.Credentials {
	output, err := h.TryCommand(append([]string{"key", "create", "--json"}, flags...)...)
	require.NoError(h.t, err)
	var key struct{ ID, Secret string }
	require.NoError(h.t, json.Unmarshal([]byte(output), &key))
	return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
}

// sendRequest sends an anonymous request if credentials is empty.
func (h *harness) sendRequest(credentials aws.Credentials, method, query, body string) *http.Response {
	return h.sendToTarget(credentials, method, "?"+query, body)
}

// sendToTarget is sendRequest for a target that follows the name of the bucket.
func (h *harness) sendToTarget(credentials aws.Credentials, method, target, body string) *http.Response {
	request, err := http.NewRequestWithContext(h.t.Context(), method, h.Endpoints[0]+"/"+h.bucket+target, strings.NewReader(body))
	require.NoError(h.t, err)
	if credentials.HasKeys() {
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		require.NoError(h.t, v4.NewSigner().SignHTTP(h.t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", h.Region, time.Now()))
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { response.Body.Close() })
	return response
}

const watchQuery = "events=s3:ObjectCreated:*&ping=1"

// readWatchedKey returns the key of the next event in a stream, or "" at its end.
func readWatchedKey(t *testing.T, lines *bufio.Scanner) string {
	for lines.Scan() {
		var message struct {
			Records []struct {
				S3 struct{ Object struct{ Key string } }
			}
		}
		require.NoError(t, json.Unmarshal(lines.Bytes(), &message))
		if len(message.Records) > 0 {
			return message.Records[0].S3.Object.Key
		}
	}
	require.NoError(t, lines.Err())
	return ""
}

func testScopes(h *harness) {
	ctx, scoped, readOnly := h.t.Context(), h.createKey("--bucket", h.bucket+"/public/"), h.createKey("--read-only")
	h.putRule("")
	_, err := h.s3.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: &h.bucket, Policy: new(fmt.Sprintf(
		`{"Statement": {"Effect": "Allow", "Principal": "*", "Action": ["s3:ListBucket", "s3:GetObject"], "Resource": ["arn:aws:s3:::%[1]s", "arn:aws:s3:::%[1]s/*"]}}`, h.bucket))})
	require.NoError(h.t, err)
	for _, query := range []string{"x-ecstore-changes&cursor=now", watchQuery, "x-ecstore-cursor=hook", "x-ecstore-feed", "notification"} {
		require.Equal(h.t, http.StatusForbidden, h.sendRequest(aws.Credentials{}, http.MethodGet, query, "").StatusCode, query)
		for _, prefix := range []string{"", "public", "private/"} {
			require.Equal(h.t, http.StatusForbidden, h.sendRequest(scoped, http.MethodGet, query+"&prefix="+prefix, "").StatusCode, query)
		}
	}
	h.requireCode(s3err.AccessDenied, h.openFeed("public/", scoped).Disable(ctx))
	h.requireCode(s3err.AccessDenied, h.openFeed("", scoped).StoreCursor(ctx, "hook", feedapi.CursorNow))
	h.requireCode(s3err.AccessDenied, h.openFeed("", readOnly).StoreCursor(ctx, "hook", feedapi.CursorNow))
	require.NoError(h.t, h.openFeed("public/", scoped).StoreCursor(ctx, "hook", feedapi.CursorNow))
	_, err = h.feed.LoadCursor(ctx, "hook")
	h.requireCode(s3err.NoSuchCursor, err)

	scopedConsumer, wholeConsumer := h.startConsumer(h.openFeed("public/", scoped)), h.startConsumer(h.openFeed("", readOnly))
	stream := bufio.NewScanner(h.sendRequest(scoped, http.MethodGet, watchQuery+"&prefix=public/", "").Body)
	h.putObject("private/a", "tile")
	h.requireLastEvent(wholeConsumer, "private/a", feedapi.TypeCreated)
	h.putObject("public/a", "tile")
	h.requireLastEvent(scopedConsumer, "public/a", feedapi.TypeCreated)
	for _, event := range scopedConsumer.getEvents() {
		require.Equal(h.t, "public/a", event.Key)
	}
	require.Equal(h.t, "public/a", readWatchedKey(h.t, stream))
}

func testRevocationEndsAStream(h *harness) {
	credentials := h.createKey()
	require.NoError(h.t, h.feed.Enable(h.t.Context(), 0))
	stream := bufio.NewScanner(h.sendRequest(credentials, http.MethodGet, watchQuery, "").Body)
	h.putObject("before", "tile")
	require.Equal(h.t, "before", readWatchedKey(h.t, stream))
	_, err := h.TryCommand("key", "revoke", credentials.AccessKeyID)
	require.NoError(h.t, err)
	h.putObject("after", "tile")
	for key := readWatchedKey(h.t, stream); key != ""; key = readWatchedKey(h.t, stream) {
		require.Equal(h.t, "before", key)
	}
}

func testCursorOwners(h *harness) {
	ctx, first := h.t.Context(), h.createKey("--bucket", h.bucket)
	require.NoError(h.t, h.feed.Enable(ctx, 0))
	require.NoError(h.t, h.feed.StoreCursor(ctx, "replica", feedapi.CursorOldest))
	for range 2 {
		require.NoError(h.t, h.openFeed("", first).StoreCursor(ctx, "hook", feedapi.CursorOldest))
	}
	var other *feedclient.Client
	for _, flag := range []string{"--bucket=" + h.bucket, "--no-delete", "--no-delete-versions"} {
		other = h.openFeed("", h.createKey(flag))
		for _, name := range []string{"replica", "hook"} {
			h.requireCode(s3err.AccessDenied, other.StoreCursor(ctx, name, feedapi.CursorNow))
			h.requireCode(s3err.AccessDenied, other.DeleteCursor(ctx, name))
		}
	}
	_, err := h.TryCommand("key", "revoke", first.AccessKeyID)
	require.NoError(h.t, err)
	require.NoError(h.t, other.StoreCursor(ctx, "hook", feedapi.CursorNow))
	require.NoError(h.t, h.feed.DeleteCursor(ctx, "hook"))
}

// importKey gives the key of credentials a secret and a scope.
func (h *harness) importKey(credentials aws.Credentials, secret, scope string) {
	path := filepath.Join(h.t.TempDir(), "keys.json")
	require.NoError(h.t, os.WriteFile(path, fmt.Appendf(nil, `[{"id": %q, "secret": %q, "buckets": [%q]}]`, credentials.AccessKeyID, secret, scope), 0o600))
	_, err := h.TryCommand("key", "import", path)
	require.NoError(h.t, err)
}

func testImportEndsTheStreamsThatItForbids(h *harness) {
	credentials := h.createKey()
	require.NoError(h.t, h.feed.Enable(h.t.Context(), 0))
	whole := bufio.NewScanner(h.sendRequest(credentials, http.MethodGet, watchQuery, "").Body)
	public := bufio.NewScanner(h.sendRequest(credentials, http.MethodGet, watchQuery+"&prefix=public/", "").Body)
	h.importKey(credentials, credentials.SecretAccessKey, h.bucket+"/public/")
	h.putObject("public/a", "tile")
	require.Empty(h.t, readWatchedKey(h.t, whole))
	require.Equal(h.t, "public/a", readWatchedKey(h.t, public))
	h.importKey(credentials, "another-secret", h.bucket+"/public/")
	h.putObject("public/b", "tile")
	for key := readWatchedKey(h.t, public); key != ""; key = readWatchedKey(h.t, public) {
		require.Equal(h.t, "public/a", key)
	}
}

func testRefusals(h *harness) {
	require.Equal(h.t, http.StatusNotFound, h.sendRequest(h.getCredentials(), http.MethodGet, watchQuery, "").StatusCode)
	require.NoError(h.t, h.feed.Enable(h.t.Context(), 0))
	page, err := h.feed.ReadPage(h.t.Context(), feedapi.CursorNow, "", 0)
	require.NoError(h.t, err)
	for _, request := range [][3]string{
		{"GET", "x-ecstore-changes"}, {"GET", "x-ecstore-changes&cursor=" + page.Cursor[:len(page.Cursor)-1]}, {"GET", "x-ecstore-changes&cursor=now&wait=21"},
		{"GET", "x-ecstore-changes&cursor=now&wait=-1"}, {"GET", "x-ecstore-changes&cursor=now&target=none"}, {"GET", "events=s3:ObjectAccessed:*"},
		{"GET", watchQuery + "&notification"}, {"GET", "x-ecstore-cursor=a/b"}, {"PUT", "x-ecstore-cursor=a"}, {"PUT", "x-ecstore-cursor=a", `{"cursor": "x"}`},
		{"PUT", "x-ecstore-feed", `{"retention_seconds": 59}`}, {"PUT", "x-ecstore-feed", `{"retention": 3600}`}, {"PUT", "x-ecstore-feed", `{} {}`}, {"PUT", "notification"},
	} {
		require.Equal(h.t, http.StatusBadRequest, h.sendRequest(h.getCredentials(), request[0], request[1], request[2]).StatusCode, request)
	}
	command := exec.Command(devclustertest.BuildBinary(h.t), "notify", h.formatLocation(), "--target", "hook="+startWebhook(h.t).URL)
	command.Env = h.formatEnvironment()
	output, err := command.CombinedOutput()
	require.Error(h.t, err)
	require.Contains(h.t, string(output), `has the target "hook"`)
	status, err := h.feed.GetStatus(h.t.Context())
	require.NoError(h.t, err)
	require.Empty(h.t, status.Cursors)
}

// A feed that has ended and begun again has lost events, of which a running `ecstore notify` must not keep silent.
func testNotifyAfterLostEvents(h *harness) {
	h.putRule("")
	w, ended := startWebhook(h.t), make(chan string, 1)
	command := exec.CommandContext(h.t.Context(), devclustertest.BuildBinary(h.t), "notify", h.formatLocation(), "--target", "hook="+w.URL)
	command.Env = h.formatEnvironment()
	go func() {
		output, err := command.CombinedOutput()
		ended <- fmt.Sprint(string(output), err)
	}()
	w.isFailing.Store(true)
	h.putObject("first", "tile")
	h.WaitUntil("the webhook has failed", func() bool { return w.failureCount.Load() > 0 })
	h.removeRules()
	h.putRule("")
	w.isFailing.Store(false)
	require.Regexp(h.t, `(?s)410: CursorExpired.*--skip-gaps.*exit status 1`, <-ended)
}
