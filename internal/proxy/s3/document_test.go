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
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/proxy/transfer"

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

func TestDeletionWhoseResultHasNoMemoryIsNotSlowDown(t *testing.T) {
	f := newFixture(t)
	for {
		document := f.server.GetDocumentBudget().GetAccount("tiles", admission.PriorityBulk).NewDocument()
		defer document.Close()
		if _, err := document.Write(make([]byte, 2*transfer.MaxUnbudgetedDocument)); err != nil {
			require.ErrorIs(t, err, object.ErrOverloaded)
			break
		}
	}
	f.putObject("a", nil)
	// The request is below MaxUnbudgetedDocument, and the response above it.
	f.requireError(503, "ServiceUnavailable", f.sendSigned("POST", "/tiles?delete", "<Delete>"+strings.Repeat("<Object><Key>a</Key></Object>", 550)+"</Delete>"))
	f.requireStatus(404, f.sendSigned("GET", "/tiles/a", ""))
}
