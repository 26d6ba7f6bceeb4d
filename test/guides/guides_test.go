package guides

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testparallel"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/test/clients"
)

// concurrentTestCount exceeds the processors, because most tests here only wait for the start delay of `ecstore copy`.
const concurrentTestCount = 24

func TestMain(m *testing.M) {
	testparallel.SetLimit(concurrentTestCount)
	m.Run()
}

func TestGuides(t *testing.T) {
	cluster := devclustertest.Start(t, devclustertest.Options{})
	for name, run := range map[string]func(*testing.T, *devclustertest.Cluster){
		"cdn": testCDN, "cdn-silent": testCDNWithSilentProxy, "minio": testCopyWithMinIO, "swift": testMigrationFromSwift,
		"backup": testBackup, "parts": testCopyInParts, "refusals": testCopyRefusals, "faulty": testCopyFromFaultySource,
		"marker": testCopyOfDirectoryMarker, "overlap": testCopyBetweenEndpointsOfOneStore, "limits": testCopyOfObjectsAtTheLimits,
		"spaces": testCopyKeepsUnicodeSpaces, "other-keys": testRestoreBesideOtherKeys, "unlisted": testCopyOfAKeyThatTheListingMisses, "unreadable": testCopyReplacesAnUnreadableObject,
		"etags": testCopyBindsTheSourceETag, "races": testCopyBesideChanges, "full": testCopyToAFullDestination, "retry": testCopyRetriesAStalledUpload, "swift-replicas": testCopyFromDivergentSwiftReplicas,
		"damage": testRestoreOfDamagedObjects, "delayed-writes": testCopyWithSeveralDelayedWrites, "changing": testCopyOfAConstantlyChangingKey,
		"swift-no-segments": testCopyFromSwiftReplicaWithoutSegments, "swift-no-length": testCopyFromSwiftWithoutContentLength,
		"entries": testCopyOfManyMetadataEntries, "no-space": testCopyDoesNotRetryAFullDestination, "canceled": testCanceledCopyAbortsItsUpload,
		"swift-metadata": testCopyFromSwiftReplicaWithOldMetadata, "swift-segments": testCopyFromSwiftReplicaWithOldSegment,
		"swift-names": testCopyFromSwiftReplicaWithOldNames, "swift-headers": testCopyFromSwiftReplicaWithOldHeaders, "swift-type-conflict": testCopyFromSwiftWithContentTypeConflict,
		"swift-percent": testCopyFromSwiftManifestWithBarePercentSign, "long-tags": testCopyUploadsLongTagsWithTheBytes,
		"superseded": testDelayedWriteOfASupersededRun, "deleted": testCopyKeepsAKeyThatIsDeletedDuringTheRun,
		"dry-run": testDryRunAndDeletionLimit, "modified": testCopyRestoresMetadataThatWasChangedAtTheDestination,
		"framing": testCopyRemovesTheFramingFromTheContentEncoding, "no-xml": testCopyOfMultipartObjectsWithKeysThatXMLLacks,
		"uneven-parts": testCopyKeepsTheETagOfUnevenParts, "unreadable-stamps": testCopyReplacesAndDeletesKeysWithUnreadableStamps,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, cluster)
		})
	}
}

// startServer runs argv until the test ends, and waits until readyURL answers 200 or 403.
func startServer(t *testing.T, readyURL string, environment []string, argv ...string) {
	_, err := exec.LookPath(argv[0])
	clients.RequireInstalled(t, argv[0], err)
	command := exec.Command(argv[0], argv[1:]...)
	command.Env, command.Stderr = append(environment, "HOME="+t.TempDir(), "PATH="+os.Getenv("PATH")), t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		command.Process.Kill()
		command.Wait()
	})
	require.Eventually(t, func() bool {
		response, err := http.Get(readyURL)
		return err == nil && response.Body.Close() == nil && (response.StatusCode == http.StatusOK || response.StatusCode == http.StatusForbidden)
	}, 2*time.Minute, 50*time.Millisecond)
}

// bucket is a bucket of ecstore or MinIO.
type bucket struct {
	t      *testing.T
	client *s3.Client
	name   string
}

func createBucket(t *testing.T, client *s3.Client, name string) bucket {
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})
	require.NoError(t, err)
	return bucket{t, client, name}
}

func (b bucket) formatLocation() string { return *b.client.Options().BaseEndpoint + "/" + b.name }

func (b bucket) formatCredentials(prefix string) []string {
	credentials, err := b.client.Options().Credentials.Retrieve(b.t.Context())
	require.NoError(b.t, err)
	return []string{prefix + "AWS_ACCESS_KEY_ID=" + credentials.AccessKeyID, prefix + "AWS_SECRET_ACCESS_KEY=" + credentials.SecretAccessKey}
}

func (b bucket) putObject(key string, content []byte, input s3.PutObjectInput) {
	input.Bucket, input.Key, input.Body = &b.name, &key, bytes.NewReader(content)
	_, err := b.client.PutObject(b.t.Context(), &input)
	require.NoError(b.t, err)
}

// storedObject is what a copy must preserve.
type storedObject struct {
	content, headers string
	metadata, tags   map[string]string
}

func (b bucket) readObjects() map[string]storedObject {
	listing, err := b.client.ListObjectsV2(b.t.Context(), &s3.ListObjectsV2Input{Bucket: &b.name})
	require.NoError(b.t, err)
	objects := map[string]storedObject{}
	for _, entry := range listing.Contents {
		o, err := b.client.GetObject(b.t.Context(), &s3.GetObjectInput{Bucket: &b.name, Key: entry.Key})
		require.NoError(b.t, err)
		content, err := io.ReadAll(o.Body)
		require.NoError(b.t, err)
		tagging, err := b.client.GetObjectTagging(b.t.Context(), &s3.GetObjectTaggingInput{Bucket: &b.name, Key: entry.Key})
		require.NoError(b.t, err)
		headers := aws.ToStringSlice([]*string{o.ContentType, o.ContentEncoding, o.CacheControl, o.ContentDisposition, o.ContentLanguage, o.ExpiresString})
		object := storedObject{string(content), fmt.Sprintf("%q", headers), map[string]string{}, map[string]string{}}
		for name, value := range o.Metadata {
			if name != "ecstore-source-etag" && name != "ecstore-copy-etag" {
				object.metadata[name] = value
			}
		}
		for _, tag := range tagging.TagSet {
			object.tags[*tag.Key] = *tag.Value
		}
		objects[*entry.Key] = object
	}
	return objects
}
