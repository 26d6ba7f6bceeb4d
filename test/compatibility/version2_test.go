package compatibility

import (
	"bufio"
	"bytes"
	"context"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// putLifecycle sets a rule whose prefix has no object, so that the archive does not change with its age.
func (g *generator) putLifecycle() {
	g.LifecycleRules = []types.LifecycleRule{{
		ID: aws.String("previews"), Status: types.ExpirationStatusEnabled,
		Filter: &types.LifecycleRuleFilter{Prefix: aws.String("previews/")}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(7)},
	}}
	_, err := g.client.PutBucketLifecycleConfiguration(g.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: aws.String(bucket), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: g.LifecycleRules},
	})
	require.NoError(g.t, err)
}

// writeConditionally creates, replaces and deletes objects with preconditions.
func (g *generator) writeConditionally(prefix string) {
	created, replaced, deleted := prefix+"created if absent", prefix+"replaced if matching", prefix+"deleted if matching"
	g.putObject(created, 1000, func(input *s3.PutObjectInput) { input.IfNoneMatch = aws.String("*") })
	g.putObject(replaced, 1100)
	g.putObject(replaced, 1200, func(input *s3.PutObjectInput) { input.IfMatch = &g.Objects[replaced].ETag })
	g.replaceHeaders(replaced)
	g.putObject(deleted, 1300)
	g.deleteObject(deleted, func(input *s3.DeleteObjectInput) { input.IfMatch = &g.Objects[deleted].ETag })
	g.ConditionalKeys = append(g.ConditionalKeys, created, replaced)
}

// requireVersion2Features continues the history of each conditional key. It leaves the bytes of the objects unchanged.
func requireVersion2Features(t *testing.T, client *s3.Client, expected *manifest) {
	if expected.LifecycleRules != nil {
		output, err := client.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: aws.String(bucket)})
		require.NoError(t, err)
		require.Equal(t, expected.LifecycleRules, output.Rules)
	}
	for _, key := range expected.ConditionalKeys {
		object := expected.Objects[key]
		body := generateBody(object.Seed, object.Size)
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucket), Key: &key, Body: bytes.NewReader(nil), IfNoneMatch: aws.String("*")})
		require.ErrorContains(t, err, "PreconditionFailed", "key=%q", key)
		_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucket), Key: &key, Body: bytes.NewReader(body), IfMatch: &object.ETag})
		require.NoError(t, err, "key=%q", key)
		requireBody(t, client, key, body)
	}
}

func extractVersion2Archive(t *testing.T) (directory string) {
	t.Parallel()
	directory = t.TempDir()
	extractArchive(t, "testdata/format-2.tar.gz", directory)
	return directory
}

func TestVersion2ArchiveHasCopiesAndBallots(t *testing.T) {
	disk, err := engine.Open(engine.Options{Directory: filepath.Join(extractVersion2Archive(t), "storage-0", "store")})
	require.NoError(t, err)
	defer disk.Close()
	require.Positive(t, disk.GetStats().CopyBytes)
	iterator, err := disk.NewKeyIterator("")
	require.NoError(t, err)
	hasBallot := make(map[bool]bool)
	for item, isFound := iterator.Next(); isFound; item, isFound = iterator.Next() {
		if item.State.Consensus != nil {
			hasBallot[strings.Contains(item.Key, "checkpointed/")] = true
			// Catch-up finds the ballots by this filter, which the release lacked.
			page, err := disk.ScanPartition(item.Partition, engine.FilterConsensus, engine.Position{}, 1000)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(page.Records, func(record protocol.Record) bool { return record.Key == item.Key }), "key=%q", item.Key)
		}
	}
	require.NoError(t, iterator.Close())
	require.Len(t, hasBallot, 2, "behind a checkpoint and in the log tail")
}

// runReleasedServer runs storage-0 of an extracted archive until it logs expectedMessage, and requires that it changes no file under root.
func runReleasedServer(t *testing.T, version format.Version, directory, root, expectedMessage string) {
	release, before := devclustertest.BuildCommit(t, releases[version].commit), readDirectoryTree(t, root)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, release, "storage", "--name", "storage-0", "--dir", filepath.Join(directory, "storage-0"),
		"--secret-file", filepath.Join(directory, "secret"), "--control", formatLoopbackAddress(0),
		"--listen", formatLoopbackAddress(0), "--admin-address", formatLoopbackAddress(0))
	output, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var logged string
	for lines := bufio.NewScanner(output); !strings.Contains(logged, expectedMessage) && lines.Scan(); {
		logged += lines.Text() + "\n"
	}
	cancel()
	require.Error(t, command.Wait())
	require.Contains(t, logged, expectedMessage)
	require.True(t, maps.Equal(before, readDirectoryTree(t, root)), "the release changed a file under root=%q", root)
}

// moveStore replaces the store of storage-0 in the extracted archive at destination by that at source, and returns its path.
func moveStore(t *testing.T, source, destination string) string {
	store := filepath.Join(destination, "storage-0", "store")
	require.NoError(t, os.RemoveAll(store))
	require.NoError(t, os.Rename(filepath.Join(source, "storage-0", "store"), store))
	return store
}

func TestReleaseRefusesVersion2Directories(t *testing.T) {
	directory := extractVersion2Archive(t)
	runReleasedServer(t, format.Version1, directory, directory, "map format 2 is not supported")

	// With a map that it can read, the release gets as far as the store.
	older := t.TempDir()
	extractArchive(t, "testdata/format-1.tar.gz", older)
	store := moveStore(t, directory, older)
	runReleasedServer(t, format.Version1, older, store, "unknown store format")
}
