package compatibility

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control/client"
	"ecstore/internal/object"
	"ecstore/internal/storage/engine"
)

// removePolicy leaves an entry of the catalog's log that only removes access. requireMirror reads the whole log.
func (g *generator) removePolicy() {
	const name = "private"
	_, err := g.client.CreateBucket(g.t.Context(), &s3.CreateBucketInput{Bucket: aws.String(name)})
	require.NoError(g.t, err)
	policy := strings.ReplaceAll(g.Policy, ":"+bucket+"/", ":"+name+"/")
	_, err = g.client.PutBucketPolicy(g.t.Context(), &s3.PutBucketPolicyInput{Bucket: aws.String(name), Policy: &policy})
	require.NoError(g.t, err)
	_, err = g.client.DeleteBucketPolicy(g.t.Context(), &s3.DeleteBucketPolicyInput{Bucket: aws.String(name)})
	require.NoError(g.t, err)
}

func extractVersion5Archive(t *testing.T) (directory string) {
	t.Parallel()
	directory = t.TempDir()
	extractArchive(t, "testdata/format-5.tar.gz", directory)
	return directory
}

// Each partition lacks one of the 15 servers, so two of them have every key.
func TestVersion5ArchiveHasItsElements(t *testing.T) {
	directory, found := extractVersion5Archive(t), map[string]bool{}
	for _, name := range []string{"storage-0", "storage-1"} {
		visitStoredKeys(t, filepath.Join(directory, name, "store"), format.Version5, func(item *engine.Item) {
			state := &item.State.State
			recordElements(found, item.Key, map[string]bool{
				"promoted version": state.GetEnvelope().IsPromoted,
				"stamped marker":   state.IsHidden() && state.GetEnvelope().Stamp != "",
			})
			if strings.HasPrefix(item.Key, "\xfag") && strings.Contains(item.Key, object.SuffixSeparator) {
				found["group of feed segments"] = true
			}
			if object.IsCatalogKey(item.Key) && state.IsLive() && strings.Contains(state.Marker.Attributes, "access_removal") {
				found["removal of access"] = true
			}
		})
	}
	require.Len(t, found, 6, "%v", found)
}

// A reader refuses a member that it does not know, so TestClusterServesEveryObject fails if one of these is renamed.
func TestVersion5ArchiveHasItsCatalogMembers(t *testing.T) {
	content, err := os.ReadFile(filepath.Join(extractVersion5Archive(t), "proxy-0", client.CacheFileName))
	require.NoError(t, err)
	for _, member := range []string{
		"feed", "retention_seconds", "notifications", "is_implicit", "cursors", "stamped_markers_until", "versioning", "interval_seconds",
		"quota", "max_bytes", "max_objects", "reached", "no_delete", "no_delete_versions",
	} {
		require.Contains(t, string(content), `"`+member+`":`)
	}
}

func TestReleaseRefusesVersion5Directories(t *testing.T) {
	requireReleaseRefusesDirectories(t, format.Version4, extractVersion5Archive(t))
}
