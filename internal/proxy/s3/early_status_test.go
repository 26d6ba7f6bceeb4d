package s3_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/knownissue"
)

// contendedComposeStore probes the client probeCount times before it completes an upload, as overwrites of the key would require.
type contendedComposeStore struct {
	*proxy.Proxy
	probeCount *atomic.Int32
}

func (s contendedComposeStore) Compose(request object.ComposeRequest) error {
	awaitProbes(request.Client, int(s.probeCount.Load()))
	return s.Proxy.Compose(request)
}

// The fifth probe needs an early status, and the headers that follow it precede the choice of the version's ID.
func TestKnownIssueCompletionWithFiveProbesHasNoVersionID(t *testing.T) {
	var probeCount atomic.Int32
	store := contendedComposeStore{newProxy(storagetest.StartCluster(t, protocol.SlotCount, 2), time.Now), &probeCount}
	f := newFixture(t, func(config *s3.Config) { config.Store, config.VersioningDelay = store, time.Nanosecond })
	f.requireStatus(200, f.sendVersioning("Enabled"))
	completeUpload := func() (versionID *string) {
		upload := f.createUpload("a", "", "")
		output, err := upload.completeParts(upload.putPart(1, []byte("data")))
		require.NoError(t, err)
		return output.VersionId
	}
	require.NotNil(t, completeUpload())

	probeCount.Store(5)
	versionID := completeUpload()
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotNil(t, versionID) })
}
