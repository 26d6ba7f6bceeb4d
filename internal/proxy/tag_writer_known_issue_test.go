package proxy

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// A copy replaces tags that look local, even if its source has lost them.
func TestKnownIssueMergedTagsLookLocalAfterAChecksumCollision(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const copyKey = "backup/tile"
		p, _ := newSmallProxy(t, t.TempDir())
		_, err := putWithEnvelope(p, object.PutRequest{Key: copyKey}, "bytes", object.Envelope{})
		require.NoError(t, err)
		mergeTagsOf := func(sourceKey string, nanos uint64) (hasLocalTags bool) {
			timestamp := protocol.NewMetadataTimestamp(nanos, p.generateTagWriter(sourceKey))
			require.NoError(t, p.MergeTags(object.TagMergeRequest{Key: copyKey, Tags: sourceKey, Timestamp: timestamp, Check: func(object.Info) error { return nil }}))
			current, err := p.Get(object.GetRequest{Key: copyKey, MetadataOnly: true, NeedsStateID: true})
			require.NoError(t, err)
			require.Equal(t, sourceKey, current.Tags)
			return current.HasLocalTags
		}
		require.False(t, mergeTagsOf("source/tile", 5))
		collidingKey := "source/tile"
		for index := 0; index < 1<<24 && p.computeTagWriterChecksum(collidingKey) != p.computeTagWriterChecksum(copyKey); index++ {
			collidingKey = "source/" + strconv.Itoa(index)
		}
		hasLocalTags := mergeTagsOf(collidingKey, 6)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, hasLocalTags) })
	})
}
