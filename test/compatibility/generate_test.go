package compatibility

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/erasure"
	"ecstore/internal/tools/devcluster/devclustertest"
)

var archivePath = flag.String("generate", "", "path of the archive that TestGenerateArchive writes")

const minPartSize = 5 << 20

// generator sends requests and records in a manifest what they must leave behind.
type generator struct {
	manifest
	t      *testing.T
	client *s3.Client
}

func TestGenerateArchive(t *testing.T) {
	if *archivePath == "" {
		t.Skip("-generate is not set")
	}
	require.NoFileExists(t, *archivePath)
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{
		"--proxies", "1", "--partitions", "8", "--storage-flag=--commit-interval=30ms", "--flash-quota", fmt.Sprint(flashQuotaBytes), "--flash-from", "13",
	}})
	g := &generator{manifest: manifest{Objects: map[string]*expectedObject{}}, t: t, client: cluster.NewS3Client(0)}
	g.createBucket()
	g.putLifecycle()
	g.writeObjects("checkpointed/")
	g.putObject(publicPrefix+"tile", 100)
	g.putObject("two blocks", (erasure.MaxBlockStripes+1)*erasure.MaxStripeLength+1)
	g.putObject("one stripe", 300<<10)
	for _, key := range []string{"later/overwritten", "later/tagged", "later/deleted"} {
		g.putObject(key, 2000)
	}
	g.openUpload("open upload")
	g.CopyRunToken = sendCopyRunRequest(t, cluster, http.MethodPost)
	g.storeFeedCursor(cluster)
	g.withdrawAccess(cluster)
	g.createVersionedBucket(cluster)
	g.writeVersions("checkpointed/")
	g.deleteWithStamp(cluster, "checkpointed/stamped")
	g.createFullBucket(cluster)
	g.removePolicy()
	// The moves to a new server leave votes on the holders, and further epochs in the map.
	cluster.RunCommand("dev", "add-node")
	cluster.Reload()
	cluster.RunCommand("node", "wait")
	cluster.RunCommand("repair", "status", "--wait")
	g.settleFailedDelete(cluster, "checkpointed/settled")

	// A stop writes a checkpoint. The kill comes before the next one, and leaves a log tail.
	cluster.Stop()
	cluster.Launch()
	cluster.RunCommand("repair", "status", "--wait")
	g.client = cluster.NewS3Client(0)
	g.settleFailedDelete(cluster, "log/settled")
	g.putConcurrently("loaded/")
	g.writeObjects("log/")
	g.writeVersions("log/")
	g.deleteWithStamp(cluster, "log/stamped")
	g.setHistoryInterval()
	g.putObject("later/overwritten", 3000)
	g.putTag("later/tagged")
	g.deleteObject("later/deleted")
	cluster.KillAll()

	// Port 0 refuses every connection, so an extracted cluster contacts nobody before it is relocated.
	relocateNodes(t, cluster.Directory, func(index int) (string, string) {
		address := fmt.Sprintf("127.0.0.%d:0", index+1)
		return address, address
	})
	require.NoError(t, os.WriteFile(filepath.Join(cluster.Directory, manifestFileName), encodeJSON(t, g.manifest), 0o600))
	writeArchive(t, cluster.Directory, *archivePath)
}

func (g *generator) createBucket() {
	_, err := g.client.CreateBucket(g.t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)})
	require.NoError(g.t, err)
	g.Policy = fmt.Sprintf(`{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::%s/%s*"}}`, bucket, publicPrefix)
	_, err = g.client.PutBucketPolicy(g.t.Context(), &s3.PutBucketPolicyInput{Bucket: aws.String(bucket), Policy: &g.Policy})
	require.NoError(g.t, err)
}

// writeObjects writes one object of every stored form.
func (g *generator) writeObjects(prefix string) {
	for name, size := range map[string]int{
		"empty": 0, "inline": 16<<10 + 3, "ключ +%": 1, "streamed": erasure.MaxStripeLength + 1, "pieces": 4*erasure.MaxStripeLength + 1,
		"overwritten": 500, "tagged": 600, "headers": 700, "deleted": 800,
	} {
		g.putObject(prefix+name, size)
	}
	g.composeObject(prefix + "composed")
	g.putObject(prefix+"overwritten", 900)
	g.putTag(prefix + "tagged")
	g.replaceHeaders(prefix + "headers")
	g.deleteObject(prefix + "deleted")
	g.writeConditionally(prefix)
}

// recordObject takes the values that the store chooses from HeadObject.
func (g *generator) recordObject(key string, expected *expectedObject) {
	output, err := g.client.HeadObject(g.t.Context(), &s3.HeadObjectInput{Bucket: aws.String(bucket), Key: &key})
	require.NoError(g.t, err)
	expected.ETag, expected.LastModifiedUnixSeconds = *output.ETag, output.LastModified.Unix()
	expected.IsDateAmbiguous = isDateAmbiguous(g.t, g.client, key, output.LastModified)
	g.Objects[key] = expected
}

func (g *generator) putObject(key string, size int, conditions ...func(*s3.PutObjectInput)) {
	expected := &expectedObject{Seed: fmt.Sprint(key, size), Size: size, ContentType: "image/png", Tags: "render=1"}
	require.NoError(g.t, g.sendObject(key, expected, conditions...))
	g.recordObject(key, expected)
}

func (g *generator) sendObject(key string, expected *expectedObject, conditions ...func(*s3.PutObjectInput)) error {
	input := &s3.PutObjectInput{
		Bucket: aws.String(bucket), Key: &key, Body: bytes.NewReader(generateBody(expected.Seed, expected.Size)),
		ContentType: &expected.ContentType, Tagging: &expected.Tags, ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
	}
	for _, setCondition := range conditions {
		setCondition(input)
	}
	_, err := g.client.PutObject(g.t.Context(), input)
	return err
}

// putConcurrently puts so many new keys in one group commit that their fragments go to the fragment log.
func (g *generator) putConcurrently(prefix string) {
	var group errgroup.Group
	objects := map[string]*expectedObject{}
	for index := range 64 {
		key := fmt.Sprint(prefix, index)
		expected := &expectedObject{Seed: key, Size: 10, ContentType: "image/png", Tags: "render=1"}
		objects[key] = expected
		group.Go(func() error { return g.sendObject(key, expected) })
	}
	require.NoError(g.t, group.Wait())
	for key, expected := range objects {
		g.recordObject(key, expected)
	}
}

func (g *generator) putTag(key string) {
	_, err := g.client.PutObjectTagging(g.t.Context(), &s3.PutObjectTaggingInput{
		Bucket: aws.String(bucket), Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: aws.String("style"), Value: aws.String("true color")}}},
	})
	require.NoError(g.t, err)
	g.Objects[key].Tags = "style=true%20color"
}

func (g *generator) replaceHeaders(key string) {
	expected := g.Objects[key]
	expected.ContentType = "image/webp"
	_, err := g.client.CopyObject(g.t.Context(), &s3.CopyObjectInput{
		Bucket: aws.String(bucket), Key: &key, CopySource: aws.String(bucket + "/" + key),
		MetadataDirective: types.MetadataDirectiveReplace, ContentType: &expected.ContentType,
	})
	require.NoError(g.t, err)
	g.recordObject(key, expected)
}

func (g *generator) deleteObject(key string, conditions ...func(*s3.DeleteObjectInput)) {
	input := &s3.DeleteObjectInput{Bucket: aws.String(bucket), Key: &key}
	for _, setCondition := range conditions {
		setCondition(input)
	}
	_, err := g.client.DeleteObject(g.t.Context(), input)
	require.NoError(g.t, err)
	delete(g.Objects, key)
	g.DeletedKeys = append(g.DeletedKeys, key)
}

// uploadParts starts an upload whose parts have the odd numbers from 1.
func (g *generator) uploadParts(key string, bodies ...[]byte) (uploadID string, parts []types.CompletedPart) {
	upload, err := g.client.CreateMultipartUpload(g.t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: aws.String(bucket), Key: &key, ContentType: aws.String("image/tiff"),
	})
	require.NoError(g.t, err)
	for index, body := range bodies {
		number := aws.Int32(int32(2*index + 1))
		part, err := g.client.UploadPart(g.t.Context(), &s3.UploadPartInput{
			Bucket: aws.String(bucket), Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(body),
		})
		require.NoError(g.t, err)
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	return *upload.UploadId, parts
}

func (g *generator) composeObject(key string) {
	expected := &expectedObject{Seed: key, Size: minPartSize + 1000, ContentType: "image/tiff"}
	body := generateBody(expected.Seed, expected.Size)
	uploadID, parts := g.uploadParts(key, body[:minPartSize], body[minPartSize:])
	completeUpload(g.t, g.client, key, uploadID, parts)
	g.recordObject(key, expected)
}

func (g *generator) openUpload(key string) {
	upload := &g.OpenUpload
	upload.Key, upload.Size = key, 4000
	uploadID, parts := g.uploadParts(key, generateBody(key, upload.Size))
	upload.ID, upload.PartETag = uploadID, *parts[0].ETag
}

func completeUpload(t *testing.T, client *s3.Client, key, uploadID string, parts []types.CompletedPart) {
	_, err := client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: aws.String(bucket), Key: &key, UploadId: &uploadID, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
}
