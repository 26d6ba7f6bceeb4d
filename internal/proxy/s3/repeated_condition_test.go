package s3_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
)

// The condition of each retry holds again, but the upload has already been published.
func TestRepeatedConditionalCompletionUndoesNoChange(t *testing.T) {
	t.Parallel()
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	f := newClusterFixture(t, cluster, time.Now)
	crashing := newFixture(t, func(config *s3.Config) {
		config.Store, config.Catalog = crashingStore{newProxy(cluster, time.Now)}, f.catalog
	})
	f.putObject("put", []byte("base"))
	for key, condition := range map[string][2]*string{"put": {anyETag, nil}, "delete": {nil, anyETag}} {
		u, change := crashing.createUpload(key, "", ""), acknowledgedChanges[key]
		part := u.putPart(1, []byte("old"))
		requireCode(t, "ServiceUnavailable", u.completeIf(part, condition[0], condition[1]))
		f.requireContent(key, []byte("old"))
		require.Less(t, change.send(f, key).StatusCode, 300)

		u.fixture = f
		requireCode(t, "NoSuchUpload", u.completeIf(part, condition[0], condition[1]))
		assert.Error(t, u.completeIf(part, nil, nil), key)
		assert.True(t, change.isVisible(f.sendSigned("GET", "/tiles/"+key, "")), key)
	}
}
