package s3_test

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/s3api/versionapi"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/tools/restore"
)

// datesFixture has a versioned bucket, and servers whose clocks lead that of the test by serverOffset.
type datesFixture struct {
	*stsFixture
	serverOffset atomic.Int64
}

func newDatesFixture(t *testing.T) *datesFixture {
	t.Parallel()
	f, cluster := new(datesFixture), storagetest.StartCluster(t, protocol.SlotCount, 2)
	cluster.WallClock.Store(new(f.getServerTime))
	f.stsFixture = newSTSFixture(t, func(config *s3.Config) {
		config.Store, config.VersioningDelay = newProxy(cluster, f.getServerTime), time.Nanosecond
	})
	f.requireStatus(200, f.sendVersioning("Enabled"))
	return f
}

func (f *datesFixture) getServerTime() time.Time {
	return time.Now().Add(time.Duration(f.serverOffset.Load()))
}

// passMinute returns a time of the servers between the earlier and the later writes.
func (f *datesFixture) passMinute() time.Time {
	f.serverOffset.Add(int64(time.Minute))
	return f.getServerTime().Add(-time.Minute / 2)
}

// requireFallingDates returns the versions of a bucket with one key and no delete marker.
func (f *datesFixture) requireFallingDates(pageSize int32) (versions []types.ObjectVersion) {
	for pages := awss3.NewListObjectVersionsPaginator(f.client, &awss3.ListObjectVersionsInput{Bucket: bucket, MaxKeys: &pageSize}); pages.HasMorePages(); {
		page, err := pages.NextPage(f.Context())
		require.NoError(f, err)
		versions = append(versions, page.Versions...)
	}
	for index := 1; index < len(versions); index++ {
		require.Less(f, *versions[index].LastModified, *versions[index-1].LastModified, "index=%d page_size=%d", index, pageSize)
	}
	return versions
}

// prepareRestore returns a job that is ready for Run.
func (f *datesFixture) prepareRestore(client *awss3.Client, target time.Time) *restore.Job {
	job := &restore.Job{Client: client, Bucket: *bucket, Time: target, Concurrency: 1, Report: func(restore.Action, string, string, error) {}}
	_, err := job.Prepare(f.Context())
	require.NoError(f, err)
	return job
}

func TestConcurrentVersionsHaveRisingDates(t *testing.T) {
	f := newDatesFixture(t)
	f.changeKey("PUT", "a", "good")
	var writers sync.WaitGroup
	for range 3 {
		writers.Go(func() {
			for range 5 {
				result := f.sendSigned("PUT", "/tiles/a", "render")
				assert.Contains(t, []int{200, 503}, result.StatusCode)
			}
		})
	}
	writers.Wait()
	for _, version := range f.requireFallingDates(2) {
		head, err := f.client.HeadObject(t.Context(), &awss3.HeadObjectInput{Bucket: bucket, Key: version.Key, VersionId: version.VersionId})
		require.NoError(t, err)
		require.WithinDuration(t, *version.LastModified, *head.LastModified, protocol.DefaultTiming.GetDeadlineWait())
	}
}

func TestVersionsAfterACorrectedClockJumpHaveTheirOwnDates(t *testing.T) {
	const jump = 24 * time.Hour
	f := newDatesFixture(t)
	f.changeKey("PUT", "a", "obsolete")
	f.serverOffset.Add(int64(jump))
	f.changeKey("PUT", "a", "first in the jump")
	f.changeKey("PUT", "a", "second in the jump")
	f.serverOffset.Add(-int64(jump))
	f.passMinute()
	f.changeKey("PUT", "a", "good")
	goodTime := f.passMinute()
	f.changeKey("PUT", "a", "bad")
	require.Less(t, *f.requireFallingDates(1)[1].LastModified, goodTime)
	require.NoError(t, f.prepareRestore(f.client, goodTime).Run(t.Context()))
	f.requireContent("a", []byte("good"))

	// The time has now passed the postdated IDs.
	f.serverOffset.Add(int64(2 * jump))
	for index := range 3 {
		f.changeKey("PUT", "a", strconv.Itoa(index))
	}
	require.NoError(t, f.prepareRestore(f.client, goodTime).Run(t.Context()))
	f.requireContent("a", []byte("good"))
}

func TestRestoreIsUndoneByItsStartTimeWithAWrongLocalClock(t *testing.T) {
	for _, offset := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			f := newDatesFixture(t)
			f.serverOffset.Store(int64(offset))
			f.changeKey("PUT", "a", "first")
			firstTime := f.passMinute()
			f.changeKey("PUT", "a", "second")
			job := f.prepareRestore(f.client, firstTime)
			require.NoError(t, job.Run(t.Context()))
			f.requireContent("a", []byte("first"))
			require.NoError(t, f.prepareRestore(f.client, job.StartTime).Run(t.Context()))
			f.requireContent("a", []byte("second"))
		})
	}
}

func TestIntervalKeepsAPostdatedVersion(t *testing.T) {
	const jump, interval = 48 * time.Hour, 24 * time.Hour
	f := newDatesFixture(t)
	require.NoError(t, restore.PutConfiguration(t.Context(), f.client, *bucket, restore.Configuration{Status: types.BucketVersioningStatusEnabled, Interval: interval}))
	// The writes are in the middle of their intervals.
	f.serverOffset.Store(int64(time.Until(time.Now().Truncate(interval).Add(interval + interval/2))))
	f.serverOffset.Add(int64(jump))
	f.changeKey("PUT", "a", "in the jump")
	f.serverOffset.Add(-int64(jump))
	postdatedID := f.changeKey("PUT", "a", "postdated")
	f.serverOffset.Add(int64(jump + time.Minute))
	droppedID := f.changeKey("PUT", "a", "in the interval of the postdated ID")
	f.changeKey("PUT", "a", "current")
	f.requireStatus(200, f.sendSigned("GET", "/tiles/a?versionId="+postdatedID, ""))
	f.requireStatus(404, f.sendSigned("GET", "/tiles/a?versionId="+droppedID, ""))
}

func TestDiscardingDeleteMarkerHasTheDateOfTheServers(t *testing.T) {
	f := newDatesFixture(t)
	f.serverOffset.Store(int64(10 * time.Minute))
	f.changeKey("PUT", "a", "good")
	goodTime := f.passMinute()
	f.changeKey("DELETE", "a", "", versionapi.DiscardHeader+": true")
	require.NoError(t, f.prepareRestore(f.client, goodTime).Run(t.Context()))
	f.requireContent("a", []byte("good"))
}

func TestRestoreFailsAKeyThatIsWrittenBeforeItsListing(t *testing.T) {
	f := newDatesFixture(t)
	f.changeKey("PUT", "a", "good")
	job := f.prepareRestore(f.client, f.passMinute())
	f.changeKey("PUT", "a", "concurrent")
	require.ErrorContains(t, job.Run(t.Context()), "1 keys were not restored")
	f.requireContent("a", []byte("concurrent"))
}

func TestRestoreFailsAKeyWhoseTagsItMayNotCopy(t *testing.T) {
	for _, deniedAction := range []string{"s3:PutObjectTagging", "s3:Get*Tagging"} {
		t.Run(strings.TrimPrefix(deniedAction, "s3:"), func(t *testing.T) {
			f := newDatesFixture(t)
			f.changeKey("PUT", "plain", "good")
			f.changeKey("PUT", "tagged", "good", "x-amz-tagging: license=restricted")
			f.changeKey("PUT", "retagged", "good", "x-amz-tagging: license=restricted")
			goodTime := f.passMinute()
			f.changeKey("PUT", "plain", "bad")
			f.changeKey("PUT", "tagged", "bad")
			f.changeKey("PUT", "retagged", "good")
			session := f.assumeRole(adminKey, formatStatement("Allow", "s3:*", "*"), formatStatement("Deny", deniedAction, "*"))
			client := awss3.New(f.client.Options(), func(options *awss3.Options) {
				options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return session, nil })
			})
			job := f.prepareRestore(client, goodTime)
			require.Error(t, job.Run(t.Context()))
			require.Equal(t, map[restore.Action]int64{restore.ActionRestored: 1, restore.ActionFailed: 2}, job.GetCounts())
			f.requireContent("plain", []byte("good"))
			f.requireContent("tagged", []byte("bad"))
		})
	}
}
