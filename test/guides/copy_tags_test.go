package guides

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bucketcopy"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// putLongTags gives key 10 tags whose values repeat character 256 times.
func (b bucket) putLongTags(key, character string) {
	tagging := new(types.Tagging)
	for index := range 10 {
		tagging.TagSet = append(tagging.TagSet, types.Tag{Key: new(fmt.Sprint(index)), Value: new(strings.Repeat(character, 256))})
	}
	_, err := b.client.PutObjectTagging(b.t.Context(), &s3.PutObjectTaggingInput{Bucket: &b.name, Key: &key, Tagging: tagging})
	require.NoError(b.t, err)
}

func refuseTagUpdates(w http.ResponseWriter, r *http.Request) bool {
	return r.Method == http.MethodPut && r.URL.Query().Has("tagging") && answerStatus(http.StatusForbidden)(w)
}

// The 23 KB of tags exceed every request head, and the destination accepts no tag update.
func testCopyUploadsLongTagsWithTheBytes(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "long-tags"), createBucket(t, cluster.NewS3Client(0), "long-tags-copy")
	for key, size := range map[string]int{"empty": 0, "tile": 4, "in-parts": 6 << 20} {
		source.putObject(key, make([]byte, size), s3.PutObjectInput{ContentType: new("image/png")})
		if key == "in-parts" {
			source.putMultipartObject(key, make([]byte, size))
		}
		source.putLongTags(key, "東")
	}
	job := bucketcopy.Job{
		Source: openWithSmallParts(t, cluster, source.formatLocation()), Destination: openWithSmallParts(t, cluster, startFilter(t, destination, refuseTagUpdates)),
		Concurrency: 3, ReportFailure: func(key string, err error) { t.Errorf("key=%q: %v", key, err) },
	}
	require.NoError(t, job.Run(t.Context()))
	require.Equal(t, source.readObjects(), destination.readObjects())
}

// checkLongTagsInAnotherStore requires that destination never has the bytes of an object without its tags.
func checkLongTagsInAnotherStore(t *testing.T, source, destination bucket) {
	source.putObject("tile", []byte("tile"), s3.PutObjectInput{ContentType: new("image/png"), Metadata: map[string]string{"renderer": "v7"}})
	source.putLongTags("tile", "/")
	output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), startFilter(t, destination, refuseTagUpdates))
	require.Error(t, err, output)
	require.Empty(t, destination.readObjects())

	formatTemporaryKey := func(age time.Duration) string {
		return fmt.Sprintf("ecstore-copy-temporary-%d-%s", time.Now().Add(-age).Unix(), strings.Repeat("A", 26))
	}
	keyInUse, abandonedKey, keyInSource := formatTemporaryKey(time.Hour), formatTemporaryKey(25*time.Hour), formatTemporaryKey(0)
	expected := source.readObjects()
	destination.putObject(keyInUse, nil, s3.PutObjectInput{})
	destination.putObject(abandonedKey, nil, s3.PutObjectInput{})
	source.putObject(keyInSource, nil, s3.PutObjectInput{})
	requireCopy(t, source, destination, `^1 copied .* 0 failed`, "--delete")
	actual := destination.readObjects()
	require.Contains(t, actual, keyInUse)
	delete(actual, keyInUse)
	require.Equal(t, expected, actual)
}
