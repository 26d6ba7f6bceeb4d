package s3_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
)

func TestListingContinuesAfterADeletedNullVersion(t *testing.T) {
	f := newVersionedFixture(t)
	f.changeKey("PUT", "a", "1")
	f.changeKey("PUT", "b", "1")
	f.changeKey("PUT", "b", "22")
	f.requireStatus(200, f.sendVersioning("Suspended"))
	f.changeKey("PUT", "a", "22")
	f.requireStatus(200, f.sendVersioning("Enabled"))
	f.changeKey("PUT", "a", "333")
	f.changeKey("DELETE", "a?versionId=null", "")
	require.Equal(t, "a:1 b:2* b:1", f.listVersions("&key-marker=a&version-id-marker=null", 10))

	// Without a deletion record, the position is unknown. It matters only if the key has a noncurrent version.
	f.requireError(400, "InvalidArgument", f.sendSigned("GET", "/tiles?versions&key-marker=b&version-id-marker=null", ""))
	require.Equal(t, "b:2* b:1", f.listVersions("&key-marker=aa&version-id-marker=null", 10))
}

// unreadableVersionStore refuses every read by ID.
type unreadableVersionStore struct{ object.VersionStore }

func (unreadableVersionStore) GetVersion(object.GetRequest, object.HistoryID) (object.Object, error) {
	return object.Object{}, object.ErrUnavailable
}

func TestTagUpdateOfAnUnreadableDeleteMarkerDoesNotGet404(t *testing.T) {
	store := unreadableVersionStore{newProxy(storagetest.StartCluster(t, protocol.SlotCount, 2), time.Now)}
	f := newFixture(t, func(config *s3.Config) { config.Store, config.VersioningDelay = store, time.Nanosecond })
	f.requireStatus(200, f.sendVersioning("Enabled"))
	markerID := f.changeKey("DELETE", "a", "")
	f.requireError(503, "ServiceUnavailable", f.sendSigned("DELETE", "/tiles/a?tagging&versionId="+markerID, ""))
}

func TestNoncurrentVersionIsValidatedByItsDate(t *testing.T) {
	f := newVersionedFixture(t)
	target := "/tiles/a?versionId=" + f.changeKey("PUT", "a", "1")
	date := f.sendSigned("HEAD", target, "").Header.Get("Last-Modified")
	written, err := http.ParseTime(date)
	require.NoError(t, err)
	time.Sleep(time.Until(written.Add(2 * time.Second)))
	f.changeKey("PUT", "a", "22")
	f.requireStatus(304, f.sendSigned("GET", target, "", "If-Modified-Since: "+date))
}
