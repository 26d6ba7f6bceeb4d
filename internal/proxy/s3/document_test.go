package s3_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/proxy/changefeed"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/proxy/transfer"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

// maxStalledMemory is the budget for pinned documents, with room for the connections.
const maxStalledMemory = 48 << 20

func measureLiveHeap() int64 {
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func (f *fixture) encodeSigned(method, target, body string) []byte {
	var encoded bytes.Buffer
	require.NoError(f, signRequest(f, f.newRequest(method, target, body), time.Now()).Write(&encoded))
	return encoded.Bytes()
}

func (f *fixture) dialAndSend(data []byte) net.Conn {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(f, err)
	f.Cleanup(func() { connection.Close() })
	_, err = connection.Write(data)
	require.NoError(f, err)
	return connection
}

func TestStalledRequestDocumentsStayInTheBudget(t *testing.T) {
	// The first request stays incomplete while the others are sent, which can outlast the default stall timeout.
	f := newFixture(t, func(config *s3.Config) { config.StallTimeout = time.Hour })
	element := "<Object><Key>a</Key></Object>" + strings.Repeat(" ", 4100)
	request := f.encodeSigned("POST", "/tiles?delete", "<Delete><Quiet>true</Quiet>"+strings.Repeat(element, 1000)+"</Delete>")
	before := measureLiveHeap()
	connections := make([]net.Conn, 40)
	for index := range connections {
		connections[index] = f.dialAndSend(request[:len(request)-1])
	}
	// Buffers that the server releases while it drains the sockets are live until a later collection.
	require.Eventually(t, func() bool { return measureLiveHeap()-before < maxStalledMemory }, 20*time.Second, 100*time.Millisecond)

	// The first body is in memory and the last in a spool.
	for _, connection := range []net.Conn{connections[len(connections)-1], connections[0]} {
		f.putObject("a", nil)
		_, err := connection.Write(request[len(request)-1:])
		require.NoError(t, err)
		result, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.Equal(t, 200, result.StatusCode)
		f.requireStatus(404, f.sendSigned("GET", "/tiles/a", ""))
	}
}

func TestUnreadListingPagesStayInTheBudget(t *testing.T) {
	// The first page stays unread while the others are built, which can outlast the default stall timeout.
	f := newFixture(t, func(config *s3.Config) { config.StallTimeout = time.Hour })
	for index := range 1000 {
		f.putObject(fmt.Sprint(index, strings.Repeat("&", 1000)), nil)
	}
	expected := f.sendSigned("GET", "/tiles", "").body
	before := measureLiveHeap()
	results := make([]*http.Response, 10)
	for index := range results {
		var err error
		results[index], err = http.ReadResponse(bufio.NewReader(f.dialAndSend(f.encodeSigned("GET", "/tiles", ""))), nil)
		require.NoError(t, err)
	}
	require.Less(t, measureLiveHeap()-before, int64(maxStalledMemory))
	for _, result := range results {
		actual, err := io.ReadAll(result.Body)
		require.NoError(t, err)
		require.True(t, expected == string(actual))
	}
}

func TestErrorDocumentNeedsNoBudget(t *testing.T) {
	f := newFixture(t)
	result := f.sendRequest(f.newRequest("GET", "/missing/"+strings.Repeat("&", 16000), ""))
	f.requireError(400, "KeyTooLongError", result)
	require.LessOrEqual(t, len(result.body), transfer.MaxUnbudgetedDocument)
	path := "/tiles/" + strings.Repeat("a", 1024)
	require.Contains(t, f.sendSigned("GET", path, "").body, "<Resource>"+path+"</Resource>")
}

func (f *fixture) exhaustDocumentBudget() {
	for {
		document := f.server.GetDocumentBudget().GetAccount("tiles", admission.PriorityBulk).NewDocument()
		f.Cleanup(document.Close)
		if _, err := document.Write(make([]byte, 2*transfer.MaxUnbudgetedDocument)); err != nil {
			require.ErrorIs(f, err, object.ErrOverloaded)
			return
		}
	}
}

func TestDeletionWhoseResultHasNoMemoryIsNotSlowDown(t *testing.T) {
	f := newFixture(t)
	f.exhaustDocumentBudget()
	f.putObject("a", nil)
	// The request is below MaxUnbudgetedDocument, and the response above it.
	f.requireError(503, "ServiceUnavailable", f.sendSigned("POST", "/tiles?delete", "<Delete>"+strings.Repeat("<Object><Key>a</Key></Object>", 550)+"</Delete>"))
	f.requireStatus(404, f.sendSigned("GET", "/tiles/a", ""))
}

// requireUnreadResponsesInBudget sends request on count connections, and returns the body of the last response.
func (f *fixture) requireUnreadResponsesInBudget(request []byte, count int) string {
	before := measureLiveHeap()
	var result *http.Response
	for range count {
		var err error
		result, err = http.ReadResponse(bufio.NewReader(f.dialAndSend(request)), nil)
		require.NoError(f, err)
		// A heartbeat can precede the document.
		_, err = io.CopyN(io.Discard, result.Body, 64<<10)
		require.NoError(f, err)
	}
	require.Less(f, measureLiveHeap()-before, int64(maxStalledMemory))
	body, err := io.ReadAll(result.Body)
	require.NoError(f, err)
	return string(body)
}

func TestUnreadResultsAfterAnEarlyStatusStayInTheBudget(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) { config.StallTimeout, config.HeartbeatInterval = time.Hour, time.Nanosecond })
	element := "<Object><Key>" + strings.Repeat("&amp;", 790) + "</Key></Object>"
	request := f.encodeSigned("POST", "/tiles?delete", "<Delete>"+strings.Repeat(element, 1000)+"</Delete>")
	require.True(t, strings.HasSuffix(f.requireUnreadResponsesInBudget(request, 14), "</Deleted></DeleteResult>"))
}

func TestStoredCursorIsSentFromTheBudget(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) {
		config.Feeds = changefeed.NewService(changefeed.Config{Store: config.Store, Registerer: prometheus.NewRegistry()})
	})
	require.NoError(t, f.catalog.UpdateBucket(t.Context(), &catalog.Bucket{Name: *bucket}, func(b *catalog.Bucket) { b.Feed.ID = "feed" }))
	state := `"` + strings.Repeat("<", 1<<20) + `"`
	_, err := f.store.Put(object.PutRequest{
		Key: object.FormatFeedCursorKey("feed", "consumer/"), Body: strings.NewReader(state), Size: int64(len(state)),
		Finish: func(uint64) (string, error) { return "", nil },
	})
	require.NoError(t, err)
	const target = "/tiles?x-ecstore-cursor=consumer"
	require.True(t, strings.Contains(f.requireStatus(200, f.sendSigned("GET", target, "")).body, state))
	f.exhaustDocumentBudget()
	f.requireError(503, "SlowDown", f.sendSigned("GET", target, ""))
}

func TestBodiesBeforeAuthenticationAndTagsAreCharged(t *testing.T) {
	const length, maxCount = 32 << 10, (32 << 20) / (32 << 10)
	f := newFixture(t, func(config *s3.Config) { config.StallTimeout = time.Hour })
	var upload bytes.Buffer
	request := f.newRequest("PUT", "/tiles/a", strings.Repeat("a", length), fmt.Sprint("X-Ecstore-Tagging-Length: ", length), "Expect: 100-continue")
	require.NoError(t, signRequest(t, request, time.Now()).Write(&upload))
	uploadHead := upload.Bytes()[:upload.Len()-length]
	formHead := fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", length)
	readStatus := func(connection net.Conn) int {
		result, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		return result.StatusCode
	}
	form := f.dialAndSend(formHead)
	require.Equal(t, 100, readStatus(form))
	// The last upload takes the memory of the anonymous form, and no authenticated request loses its own.
	for range maxCount {
		require.Equal(t, 100, readStatus(f.dialAndSend(uploadHead)))
	}
	_, err := form.Read(make([]byte, 1))
	require.Equal(t, io.EOF, err)
	require.Equal(t, 503, readStatus(f.dialAndSend(uploadHead)))
	require.Equal(t, 503, readStatus(f.dialAndSend(formHead)))
}
