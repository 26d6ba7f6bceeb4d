package s3_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3/multipart"
	"ecstore/internal/storage/storagetest"
)

func (f *fixture) putLifecycle(client *awss3.Client, rules ...types.LifecycleRule) error {
	_, err := client.PutBucketLifecycleConfiguration(f.Context(), &awss3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	})
	return err
}

func newAbortRule(prefix string, dayCount int32) types.LifecycleRule {
	return types.LifecycleRule{
		ID: &prefix, Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: &prefix},
		AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: &dayCount},
	}
}

func TestLifecycleConfiguration(t *testing.T) {
	f, date := newFixture(t), time.Date(2100, 1, 2, 0, 0, 0, 0, time.UTC)
	rules := []types.LifecycleRule{
		{ID: aws.String("\"stale\"\r\n<é>"), Status: types.ExpirationStatusEnabled, Expiration: &types.LifecycleExpiration{Date: &date},
			Filter: &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{
				Prefix: aws.String("a&"), ObjectSizeLessThan: aws.Int64(5), Tags: []types.Tag{{Key: aws.String("state"), Value: aws.String("stale")}},
			}}},
		{ID: aws.String("all"), Status: types.ExpirationStatusDisabled, Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(1)}},
		newAbortRule("uploads/", 2),
	}
	requireNoRules := func() {
		f.requireError(404, "NoSuchLifecycleConfiguration", f.sendSigned("GET", "/tiles?lifecycle", ""))
	}
	scopedKey := catalog.AccessKey{ID: "scoped", Secret: "secret", Buckets: []string{*bucket}}
	f.catalog.PutAccessKey(scopedKey)
	requireCode(t, "AccessDenied", f.putLifecycle(f.newClient(scopedKey), rules...))
	requireCode(t, "InvalidArgument", f.putLifecycle(f.client, newAbortRule("a", 0)))
	requireNoRules()

	require.NoError(t, f.putLifecycle(f.client, rules...))
	output, err := f.client.GetBucketLifecycleConfiguration(t.Context(), &awss3.GetBucketLifecycleConfigurationInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, rules, output.Rules)

	const expiration = `expiry-date="Sat, 02 Jan 2100 00:00:00 GMT", rule-id="%22stale%22%0D%0A%3C%C3%A9%3E"`
	requireExpiration := func(expected string, actual response) {
		t.Helper()
		require.Equal(t, expected, f.requireStatus(http.StatusOK, actual).Header.Get("X-Amz-Expiration"))
	}
	requireExpiration("", f.sendSigned("PUT", "/tiles/a%26", "tile"))
	requireExpiration(expiration, f.sendSigned("PUT", "/tiles/a%26", "tile", "X-Amz-Tagging: state=stale"))
	requireExpiration(expiration, f.sendSigned("GET", "/tiles/a%26", ""))
	requireExpiration(expiration, f.sendSigned("HEAD", "/tiles/a%26", ""))
	f.requireStatus(204, f.sendSigned("PUT", "/tiles?policy", strings.ReplaceAll(
		`{'Version':'2012-10-17','Statement':[{'Effect':'Allow','Principal':'*','Action':'s3:GetObject','Resource':'arn:aws:s3:::tiles/*'}]}`, "'", `"`)))
	requireExpiration("", f.sendRequest(f.newRequest("GET", "/tiles/a%26", "")))

	f.requireStatus(204, f.sendSigned("DELETE", "/tiles?lifecycle", ""))
	requireNoRules()
	requireExpiration("", f.sendSigned("GET", "/tiles/a%26", ""))
}

func TestLifecycleRulesReplaceTheDefaultUploadExpiry(t *testing.T) {
	t.Parallel()
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	f, store := newClusterFixture(t, cluster, time.Now), newProxy(cluster, getTimeNextYear)
	for _, key := range []string{"default", "long", "short"} {
		f.createUpload(key, "", "").putPart(1, []byte("data"))
	}
	require.NoError(t, f.putLifecycle(f.client, newAbortRule("long", 30), newAbortRule("short", 2)))
	for _, step := range []struct {
		dayCount     int
		isCanceled   bool
		expectedKeys string
	}{{1, false, "default long short"}, {4, true, "default long short"}, {4, false, "default long"}, {29, false, "long"}, {32, false, ""}} {
		cluster.WallClock.Store(new(func() time.Time { return time.Now().UTC().AddDate(0, 0, step.dayCount) }))
		f.catalog.IsDisconnected.Store(step.isCanceled)
		_, err := multipart.CollectUploads(t.Context(), store, &multipart.Expiry{Catalog: f.catalog, Default: multipart.DefaultExpiry})
		require.Equal(t, step.isCanceled, err != nil, "error=%v", err)
		output, err := f.client.ListMultipartUploads(t.Context(), &awss3.ListMultipartUploadsInput{Bucket: bucket})
		require.NoError(t, err)
		var keys []string
		for _, upload := range output.Uploads {
			keys = append(keys, *upload.Key)
		}
		require.Equal(t, step.expectedKeys, strings.Join(keys, " "), "%+v", step)
	}
}
