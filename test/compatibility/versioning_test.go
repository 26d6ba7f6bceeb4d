package compatibility

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/s3api/versionapi"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/restore"
)

const (
	versionedBucket = "imagery"
	stampedKey      = "replicated"
	// linkedSize is the least size whose noncurrent version links the fragments of the head.
	linkedSize = 4*erasure.MaxStripeLength + 1
)

// versionedManifest is what versionedBucket must serve. It is a stored format too: only add fields.
type versionedManifest struct {
	// Versions has those of each key, oldest first.
	Versions       map[string][]expectedVersion
	Configuration  restore.Configuration
	LifecycleRules []types.LifecycleRule
	Quota          catalog.Quota
	// Notifications have enabled the feed of the bucket.
	Notifications []types.QueueConfiguration
	// RestrictedKeys has one key with NoDelete, and one with NoDeleteVersions.
	RestrictedKeys []catalog.AccessKey
	// Stamp is the stored one of stampedKey.
	Stamp string
}

// expectedVersion is a delete marker if Seed is empty. Otherwise it has the body of generateBody(Seed, Size).
type expectedVersion struct {
	ID, Seed, Tags string
	Size           int
}

func (g *generator) recordVersion(key string, id *string, version expectedVersion) {
	version.ID = versionapi.NullID
	if id != nil {
		version.ID = *id
	}
	g.Versioned.Versions[key] = append(g.Versioned.Versions[key], version)
}

func (g *generator) putVersion(key string, size int) {
	version := expectedVersion{Seed: fmt.Sprint(key, size), Size: size, Tags: fmt.Sprint("size=", size)}
	id, err := sendVersion(g.t.Context(), g.client, key, version)
	require.NoError(g.t, err)
	g.recordVersion(key, id, version)
}

func sendVersion(ctx context.Context, client *s3.Client, key string, version expectedVersion) (id *string, _ error) {
	output, err := client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: aws.String(versionedBucket), Key: &key, Body: bytes.NewReader(generateBody(version.Seed, version.Size)), Tagging: &version.Tags,
	})
	if err != nil {
		return nil, err
	}
	return output.VersionId, nil
}

func (g *generator) configureVersioning(configuration restore.Configuration) {
	require.NoError(g.t, restore.PutConfiguration(g.t.Context(), g.client, versionedBucket, configuration))
	g.Versioned.Configuration = configuration
}

// createVersionedBucket leaves both kinds of null version as noncurrent ones, a stamped object, a quota, a notification rule and two restricted keys.
func (g *generator) createVersionedBucket(cluster *devclustertest.Cluster) {
	expected := &versionedManifest{Versions: map[string][]expectedVersion{}, Quota: catalog.Quota{MaxBytes: 1 << 30, MaxObjects: 1000}}
	g.Versioned = expected
	_, err := g.client.CreateBucket(g.t.Context(), &s3.CreateBucketInput{Bucket: aws.String(versionedBucket)})
	require.NoError(g.t, err)
	g.putVersion("unversioned first", 100)
	g.configureVersioning(restore.Configuration{Status: types.BucketVersioningStatusSuspended})
	g.putVersion("suspended first", 200)
	g.configureVersioning(restore.Configuration{Status: types.BucketVersioningStatusEnabled})
	g.putVersion("unversioned first", 300)
	g.putVersion("suspended first", 400)

	// No key has that many versions, or only a delete marker, so the archive does not change with its age.
	expected.LifecycleRules = []types.LifecycleRule{{
		ID: aws.String("history"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: aws.String("log/")},
		NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: aws.Int32(30), NewerNoncurrentVersions: aws.Int32(10)},
		Expiration:                  &types.LifecycleExpiration{ExpiredObjectDeleteMarker: aws.Bool(true)},
	}}
	_, err = g.client.PutBucketLifecycleConfiguration(g.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: aws.String(versionedBucket), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: expected.LifecycleRules},
	})
	require.NoError(g.t, err)

	expected.Notifications = []types.QueueConfiguration{{Id: aws.String("index"), QueueArn: aws.String("arn:ecstore:sqs:::indexer"), Events: []types.Event{"s3:ObjectCreated:*"}}}
	_, err = g.client.PutBucketNotificationConfiguration(g.t.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket: aws.String(versionedBucket), NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: expected.Notifications},
	})
	require.NoError(g.t, err)

	cluster.RunCommand("bucket", "quota", versionedBucket, "--bytes", fmt.Sprint(expected.Quota.MaxBytes), "--objects", fmt.Sprint(expected.Quota.MaxObjects))
	for _, flag := range []string{"--no-delete", "--no-delete-versions"} {
		var key catalog.AccessKey
		require.NoError(g.t, json.Unmarshal([]byte(cluster.RunCommand("key", "create", flag, "--json")), &key))
		expected.RestrictedKeys = append(expected.RestrictedKeys, key)
	}

	expected.Stamp = sendSigned(g.t, cluster, http.MethodHead, bucket+"/"+publicPrefix+"tile?"+stamp.ReadSubresource, nil).Get(stamp.Header)
	version := expectedVersion{Seed: stampedKey, Size: 100}
	target := versionedBucket + "/" + stampedKey + "?" + url.Values{stamp.WriteParameter: {expected.Stamp}}.Encode()
	header := sendSigned(g.t, cluster, http.MethodPut, target, generateBody(version.Seed, version.Size))
	g.recordVersion(stampedKey, aws.String(header.Get("X-Amz-Version-Id")), version)
}

// writeVersions writes small and linked noncurrent versions, a delete marker, and a deletion record with a promoted version.
func (g *generator) writeVersions(prefix string) {
	marked, promoted := prefix+"marked", prefix+"promoted"
	for _, size := range []int{0, 5000, linkedSize} {
		g.putVersion(marked, size)
	}
	marker, err := g.client.DeleteObject(g.t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(versionedBucket), Key: &marked})
	require.NoError(g.t, err)
	g.recordVersion(marked, marker.VersionId, expectedVersion{})

	g.putVersion(promoted, linkedSize)
	g.putVersion(promoted, 600)
	versions := g.Versioned.Versions[promoted]
	_, err = g.client.DeleteObject(g.t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(versionedBucket), Key: &promoted, VersionId: &versions[1].ID})
	require.NoError(g.t, err)
	g.Versioned.Versions[promoted] = versions[:1]
}

// setHistoryInterval follows the last overwrite of a version.
func (g *generator) setHistoryInterval() {
	g.configureVersioning(restore.Configuration{Status: types.BucketVersioningStatusEnabled, Interval: time.Hour})
}

// requireVersioningRefused takes a cluster below version 4, whose first proxy runs this build.
func requireVersioningRefused(t *testing.T, cluster *devclustertest.Cluster) {
	client := cluster.NewS3Client(0)
	for _, status := range types.BucketVersioningStatus("").Values() {
		require.ErrorContains(t, restore.PutConfiguration(t.Context(), client, bucket, restore.Configuration{Status: status}), "requires cluster_version=4")
	}
	_, err := client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: aws.String(bucket), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{}, NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: aws.Int32(1)},
		}}},
	})
	require.ErrorContains(t, err, "requires cluster_version=4")
	for _, arguments := range [][]string{{"key", "create", "--no-delete"}, {"key", "create", "--no-delete-versions"}, {"bucket", "quota", bucket, "--objects", "1"}} {
		output, err := cluster.TryCommand(arguments...)
		require.Error(t, err)
		require.Contains(t, output+err.Error(), "requires cluster_version=4")
	}
}

func requireVersionedBucket(t *testing.T, cluster *devclustertest.Cluster, expected *versionedManifest) {
	client := cluster.NewS3Client(0)
	requireVersions(t, client, "", expected.Versions)
	configuration, err := restore.GetConfiguration(t.Context(), client, versionedBucket)
	require.NoError(t, err)
	require.Equal(t, expected.Configuration, configuration)
	lifecycle, err := client.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: aws.String(versionedBucket)})
	require.NoError(t, err)
	require.Equal(t, expected.LifecycleRules, lifecycle.Rules)
	notifications, err := client.GetBucketNotificationConfiguration(t.Context(), &s3.GetBucketNotificationConfigurationInput{Bucket: aws.String(versionedBucket)})
	require.NoError(t, err)
	require.Equal(t, expected.Notifications, notifications.QueueConfigurations)
	require.NotEmpty(t, expected.Stamp)
	require.Equal(t, expected.Stamp, sendSigned(t, cluster, http.MethodHead, versionedBucket+"/"+stampedKey+"?"+stamp.ReadSubresource, nil).Get(stamp.StoredHeader))

	control := connectControl(t, cluster)
	defer control.Close()
	current, err := control.GetBucket(t.Context(), versionedBucket)
	require.NoError(t, err)
	require.Equal(t, expected.Quota, current.Quota)

	require.Len(t, expected.RestrictedKeys, 2)
	for _, key := range expected.RestrictedKeys {
		restricted := cluster.NewS3ClientWithKey(0, key.ID, key.Secret)
		_, err := restricted.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String(versionedBucket), Key: aws.String(stampedKey)})
		require.NoError(t, err)
		deletion := &s3.DeleteObjectInput{Bucket: aws.String(versionedBucket), Key: aws.String(stampedKey)}
		if !key.NoDelete {
			deletion.VersionId = &expected.Versions[stampedKey][0].ID
		}
		_, err = restricted.DeleteObject(t.Context(), deletion)
		require.ErrorContains(t, err, "AccessDenied")
	}
}

// requireVersions reads each version whole and from its middle, and compares the listing of prefix.
func requireVersions(t *testing.T, client *s3.Client, prefix string, expected map[string][]expectedVersion) {
	var expectedListing, listing []string
	formatLine := func(key, id string, isLatest, isMarker bool) string { return fmt.Sprintln(key, id, isLatest, isMarker) }
	for key, versions := range expected {
		for index, version := range versions {
			expectedListing = append(expectedListing, formatLine(key, version.ID, index == len(versions)-1, version.Seed == ""))
			input := &s3.GetObjectInput{Bucket: aws.String(versionedBucket), Key: &key, VersionId: &version.ID}
			if version.Seed == "" {
				_, err := client.GetObject(t.Context(), input)
				require.ErrorContains(t, err, "MethodNotAllowed", "key=%q", key)
				continue
			}
			for _, offset := range slices.Compact([]int{0, version.Size / 2}) {
				if offset > 0 {
					input.Range = aws.String(fmt.Sprintf("bytes=%d-", offset))
				}
				output, err := client.GetObject(t.Context(), input)
				require.NoError(t, err, "key=%q version_id=%s", key, version.ID)
				actual, err := io.ReadAll(output.Body)
				require.NoError(t, err)
				require.NoError(t, output.Body.Close())
				require.True(t, bytes.Equal(generateBody(version.Seed, version.Size)[offset:], actual), "key=%q version_id=%s offset=%d has other bytes", key, version.ID, offset)
				require.Equal(t, version.Tags, getTagging(output), "key=%q version_id=%s", key, version.ID)
			}
		}
	}
	page, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: aws.String(versionedBucket), Prefix: &prefix})
	require.NoError(t, err)
	for _, version := range page.Versions {
		listing = append(listing, formatLine(*version.Key, *version.VersionId, *version.IsLatest, false))
	}
	for _, marker := range page.DeleteMarkers {
		listing = append(listing, formatLine(*marker.Key, *marker.VersionId, *marker.IsLatest, true))
	}
	require.ElementsMatch(t, expectedListing, listing)
}
