package s3_test

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/testport"
)

type objectChange struct{ method, target, body string }

var changesWithBody = []objectChange{
	{"PUT", "/tiles/a", "new"},
	{"PUT", "/tiles/a?tagging", "<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"},
	{"POST", "/tiles?delete", "<Delete><Object><Key>a</Key></Object></Delete>"},
}

func (f *fixture) readStoredInfo(key string) object.Info {
	stored, err := f.store.Get(object.GetRequest{Key: "tiles/" + key, MetadataOnly: true})
	require.NoError(f, err)
	return stored.Info
}

// hookedReader calls hook before its first read.
type hookedReader struct {
	io.Reader
	hook func()
}

func (r *hookedReader) Read(buffer []byte) (int, error) {
	if r.hook != nil {
		r.hook()
		r.hook = nil
	}
	return r.Reader.Read(buffer)
}

func TestKeyThatExpiresBeforeTheBodyChangesNothing(t *testing.T) {
	for _, change := range changesWithBody {
		f := newFixture(t)
		f.putObject("a", []byte("old"))
		before := f.readStoredInfo("a")
		// The client reads the body only after the server has checked the head.
		request := f.newRequest(change.method, change.target, change.body, "Expect: 100-continue")
		request.Body = io.NopCloser(&hookedReader{strings.NewReader(change.body), func() {
			f.catalog.PutAccessKey(catalog.AccessKey{ID: adminKey.ID, Secret: adminKey.Secret, Expires: time.Now()})
		}})
		require.Contains(t, f.sendRequest(signRequest(t, request, time.Now())).body, "InvalidAccessKeyId", change.target)
		require.Equal(t, before, f.readStoredInfo("a"), change.target)
	}
}

// sendAfterKeyChange replaces the key of the request after the server has checked the head, and before the body.
func (f *fixture) sendAfterKeyChange(changed catalog.AccessKey, change objectChange, headers ...string) response {
	request := f.newRequest(change.method, change.target, change.body, append(headers, "Expect: 100-continue")...)
	request.Body = io.NopCloser(&hookedReader{strings.NewReader(change.body), func() { f.catalog.PutAccessKey(changed) }})
	defer f.catalog.PutAccessKey(adminKey)
	return f.sendRequest(signRequest(f, request, time.Now()))
}

func TestKeyThatIsRestrictedBeforeTheBodyChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("old"))
	before := f.readStoredInfo("a")
	for _, test := range []struct {
		key  catalog.AccessKey
		code string
	}{
		{catalog.AccessKey{Secret: "replaced"}, "AccessDenied"},
		{catalog.AccessKey{Secret: adminKey.Secret, ReadOnly: true}, "ServiceUnavailable"},
		{catalog.AccessKey{Secret: adminKey.Secret, NoDelete: true}, "ServiceUnavailable"},
		{catalog.AccessKey{Secret: adminKey.Secret, NoDeleteVersions: true}, "ServiceUnavailable"},
		{catalog.AccessKey{Secret: adminKey.Secret, Buckets: []string{"tiles/public/"}}, "ServiceUnavailable"},
	} {
		test.key.ID = adminKey.ID
		for _, change := range changesWithBody {
			require.Contains(t, f.sendAfterKeyChange(test.key, change).body, "<Code>"+test.code, "%+v %s", test.key, change.target)
			require.Equal(t, before, f.readStoredInfo("a"), "%+v %s", test.key, change.target)
		}
		creation := objectChange{"POST", "/tiles/a?uploads", "k=v"}
		require.Contains(t, f.sendAfterKeyChange(test.key, creation, "X-Ecstore-Tagging-Length: 3").body, "<Code>"+test.code, "%+v", test.key)
		require.NotContains(t, f.requireStatus(200, f.sendSigned("GET", "/tiles?uploads", "")).body, "<UploadId>")
	}
	extended := catalog.AccessKey{ID: adminKey.ID, Secret: adminKey.Secret, Description: "extended", Expires: time.Now().Add(24 * time.Hour)}
	f.requireStatus(200, f.sendAfterKeyChange(extended, changesWithBody[0]))
}

type lineChannel chan string

func (c lineChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

// The server cannot tell such a request from one that the kernel of a departed client has retransmitted.
func TestChangeOfAClientThatAcknowledgesNothingIsNotMade(t *testing.T) {
	t.Parallel()
	lines := make(lineChannel, 100)
	store := newProxy(storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now)
	f := newFixture(t, func(config *s3.Config) {
		config.Store, config.AccessLog, config.Logger = store, true, slog.New(slog.NewTextHandler(lines, nil))
	})
	waitForResponses := func(responseCount int) {
		for responseCount > 0 {
			if strings.Contains(<-lines, `msg="s3 request" `) {
				responseCount--
			}
		}
	}
	readStoredInfo := func(key string) object.Info {
		stored, err := store.Get(object.GetRequest{Key: "tiles/" + key, MetadataOnly: true})
		require.NoError(t, err)
		return stored.Info
	}
	// Each change has a key of its own, so that none waits for another.
	upload := f.createUpload("upload", "", "")
	requests := map[string]*http.Request{
		"put":         f.newRequest("PUT", "/tiles/put", "new"),
		"conditional": f.newRequest("PUT", "/tiles/conditional", "new", "If-Match: *"),
		"delete":      f.newRequest("DELETE", "/tiles/delete", ""),
		"self-copy":   f.newRequest("PUT", "/tiles/self-copy", "ignored", "x-amz-copy-source: tiles/self-copy", "x-amz-metadata-directive: REPLACE"),
		"tags":        f.newRequest("PUT", "/tiles/tags?tagging", changesWithBody[1].body),
		"a":           f.newRequest("POST", "/tiles?delete", deleteOneObject.body),
		"upload":      f.newRequest("DELETE", "/tiles/upload?uploadId="+*upload.id, ""),
	}
	expected := map[string]object.Info{}
	for key := range requests {
		f.putObject(key, []byte("old"))
		expected[key] = readStoredInfo(key)
	}
	waitForResponses(1 + len(requests))
	for _, request := range requests {
		connection, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		defer connection.Close()
		testport.DropPackets(t, connection)
		require.NoError(t, signRequest(t, request, time.Now()).Write(connection))
	}
	waitForResponses(len(requests))
	for key := range requests {
		require.Equal(t, expected[key], readStoredInfo(key), key)
	}
	upload.putPart(1, []byte("the upload is still open"))
}

func TestChangeOfAnUnconfirmedClientWaitsForItsFIN(t *testing.T) {
	f := newFixture(t)
	for _, change := range append(changesWithBody, objectChange{"DELETE", "/tiles/a", ""}) {
		for _, header := range []string{"X-Ecstore-Unconfirmed-Client: 1", "X-Ecstore-Unconfirmed-Body: 1"} {
			start := time.Now()
			require.Less(t, f.sendSigned(change.method, change.target, change.body, header).StatusCode, 300)
			require.GreaterOrEqual(t, time.Since(start), 100*time.Millisecond, "%s %s", change.target, header)
		}
	}
}

func TestChangeWithALateBodyWaitsForTheFIN(t *testing.T) {
	f := newFixture(t)
	for _, change := range changesWithBody {
		var bodyTime atomic.Pointer[time.Time]
		request := f.newRequest(change.method, change.target, change.body, "Expect: 100-continue", "X-Ecstore-Unconfirmed-Body: 1")
		request.Body = io.NopCloser(&hookedReader{strings.NewReader(change.body), func() {
			time.Sleep(300 * time.Millisecond)
			bodyTime.Store(new(time.Now()))
		}})
		require.Less(t, f.sendRequest(signRequest(t, request, time.Now())).StatusCode, 300)
		require.GreaterOrEqual(t, time.Since(*bodyTime.Load()), 100*time.Millisecond, change.target)
	}
}
