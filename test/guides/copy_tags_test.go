package guides

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/tools/bucketcopy"
	"ecstore/internal/tools/devcluster/devclustertest"
)

type cancelingFilter func(w http.ResponseWriter, r *http.Request, cancelRun func()) (hasAnswered bool)

// copyLongTags copies an object with 10 tags of characterCount characters, each of which is encoded in 9 bytes.
func copyLongTags(t *testing.T, cluster *devclustertest.Cluster, name string, characterCount int, filter cancelingFilter) (expected, actual map[string]storedObject) {
	source, destination := createBucket(t, cluster.NewS3Client(0), name), createBucket(t, cluster.NewS3Client(0), name+"-copy")
	source.putObject("tile", []byte("tile"), s3.PutObjectInput{})
	tagging := new(types.Tagging)
	for index := range 10 {
		tagging.TagSet = append(tagging.TagSet, types.Tag{Key: new(fmt.Sprint(index)), Value: new(strings.Repeat("東", characterCount))})
	}
	_, err := source.client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{Bucket: &name, Key: new("tile"), Tagging: tagging})
	require.NoError(t, err)
	openLocation := func(location string) *bucketcopy.Bucket {
		credentials, err := source.client.Options().Credentials.Retrieve(t.Context())
		require.NoError(t, err)
		opened, err := bucketcopy.OpenBucket(location, source.client.Options().Region, credentials)
		require.NoError(t, err)
		return opened
	}
	ctx, cancelRun := context.WithCancel(t.Context())
	defer cancelRun()
	location := startFilter(t, destination, func(w http.ResponseWriter, r *http.Request) bool { return filter(w, r, cancelRun) })
	job := bucketcopy.Job{Source: openLocation(source.formatLocation()), Destination: openLocation(location), Concurrency: 1, ReportFailure: func(string, error) {}}
	t.Log("result of the run:", job.Run(ctx))
	return source.readObjects(), destination.readObjects()
}

func refuseTagUpdates(w http.ResponseWriter, r *http.Request, _ func()) bool {
	return r.Method == http.MethodPut && r.URL.Query().Has("tagging") && answerStatus(http.StatusForbidden)(w)
}

func testCopyUploadsLongTagsWithTheBytes(t *testing.T, cluster *devclustertest.Cluster) {
	expected, actual := copyLongTags(t, cluster, "long-tags", 100, refuseTagUpdates)
	require.Equal(t, expected, actual)
}

func testCanceledCopyFinishesItsTags(t *testing.T, cluster *devclustertest.Cluster) {
	var isCanceled atomic.Bool
	expected, actual := copyLongTags(t, cluster, "canceled-tags", 100, func(w http.ResponseWriter, r *http.Request, cancelRun func()) bool {
		if r.URL.Query().Has("tagging") && !isCanceled.Swap(true) {
			cancelRun()
			return answerStatus(http.StatusServiceUnavailable)(w)
		}
		return len(r.Header.Get("X-Amz-Tagging")) > 8<<10 && answerStatus(http.StatusBadRequest)(w)
	})
	require.Equal(t, expected, actual)
}

func TestKnownIssueFailedCopyLeavesAnObjectWithoutItsTags(t *testing.T) {
	expected, actual := copyLongTags(t, devclustertest.Start(t, devclustertest.Options{}), "longest-tags", 256, refuseTagUpdates)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, len(actual) == 0 || assert.ObjectsAreEqual(expected, actual)) })
}
