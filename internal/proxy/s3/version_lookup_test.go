package s3_test

import (
	"fmt"
	"net/http"
	"strings"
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
	return object.Object{}, fmt.Errorf("%w: %w", object.ErrUnavailable, protocol.ErrNoQuorum)
}

func TestTagUpdateOfAnUnreadableDeleteMarkerDoesNotGet404(t *testing.T) {
	store := unreadableVersionStore{newProxy(storagetest.StartCluster(t, protocol.SlotCount, 2), time.Now)}
	f := newFixture(t, func(config *s3.Config) { config.Store, config.VersioningDelay = store, time.Nanosecond })
	f.requireStatus(200, f.sendVersioning("Enabled"))
	markerID := f.changeKey("DELETE", "a", "")
	require.Contains(t, f.requireStatus(503, f.sendSigned("DELETE", "/tiles/a?tagging&versionId="+markerID, "")).body, protocol.ErrNoQuorum.Error())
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

// A parser that honors namespaces skips an element whose name has none.
func TestElementsWithVariableNamesHaveTheNamespaceOfTheirDocument(t *testing.T) {
	f := newVersionedFixture(t)
	f.changeKey("PUT", "a", "1")
	copied := f.sendSigned("PUT", "/tiles/b", "", "x-amz-copy-source: /tiles/a", "x-amz-checksum-algorithm: CRC32").body
	f.changeKey("DELETE", "a", "")
	listed := f.sendSigned("GET", "/tiles?versions", "").body
	require.Regexp(t, "<ChecksumCRC32.*<DeleteMarker.*<Version", strings.ReplaceAll(copied+listed, "\n", ""))
	require.NotContains(t, copied+listed, `xmlns=""`)
}
