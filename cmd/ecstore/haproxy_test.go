package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connectThroughHAProxy returns a connection whose requests reach handle, except those for "/".
func connectThroughHAProxy(t *testing.T, handle http.HandlerFunc) net.Conn {
	endpoint := startHAProxy(t, routingTable{}, 1, func(_ int, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" {
			handle(w, r)
		}
	})
	connection, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func sendHead(t *testing.T, connection net.Conn, method, headerLines string) {
	_, err := fmt.Fprintf(connection, "%s /tiles/a HTTP/1.1\r\nHost: s3\r\n%s\r\n", method, headerLines)
	require.NoError(t, err)
}

func exchangeHead(t *testing.T, connection net.Conn, method, headerLines string) *http.Response {
	sendHead(t, connection, method, headerLines)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	return response
}

func TestHAProxyPassesOnTheCloseOfAClient(t *testing.T) {
	arrived, wasClosed := make(chan struct{}), make(chan bool, 1)
	connection := connectThroughHAProxy(t, func(_ http.ResponseWriter, r *http.Request) {
		close(arrived)
		select {
		case <-r.Context().Done():
		case <-time.After(30 * time.Second):
		}
		wasClosed <- r.Context().Err() != nil
	})
	sendHead(t, connection, http.MethodDelete, "")
	<-arrived
	require.NoError(t, connection.Close())
	require.True(t, <-wasClosed)
}

func TestHAProxyAnswersAReadAfterAHalfClose(t *testing.T) {
	connection := connectThroughHAProxy(t, func(w http.ResponseWriter, _ *http.Request) {
		// The handler takes long enough for the FIN to arrive first.
		time.Sleep(100 * time.Millisecond)
		w.WriteHeader(http.StatusNoContent)
	})
	sendHead(t, connection, http.MethodGet, "")
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusNoContent, response.StatusCode)
}

func TestHAProxyMarksChangesOnIdleConnections(t *testing.T) {
	const name = "X-Ecstore-Unconfirmed-Client"
	connection := connectThroughHAProxy(t, func(w http.ResponseWriter, r *http.Request) { w.Header()[name] = r.Header[name] })
	isMarked := func(method string) bool { return exchangeHead(t, connection, method, "").Header.Get(name) != "" }
	require.True(t, isMarked(http.MethodDelete), "on a new connection")
	require.Eventually(t, func() bool { return !isMarked(http.MethodDelete) }, time.Minute, time.Millisecond)
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		time.Sleep(400 * time.Millisecond)
		require.Equal(t, method == http.MethodDelete, isMarked(method), method)
	}
}

func TestHAProxyMarksTheBodyOfEveryChange(t *testing.T) {
	const name = "X-Ecstore-Unconfirmed-Body"
	connection := connectThroughHAProxy(t, func(w http.ResponseWriter, r *http.Request) { w.Header()[name] = r.Header[name] })
	for range 3 {
		require.NotEmpty(t, exchangeHead(t, connection, http.MethodPut, "Content-Length: 0\r\n").Header.Get(name))
	}
}

func TestHAProxyClosesAfterARefusalBeforeTheBody(t *testing.T) {
	connection := connectThroughHAProxy(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNotFound) })
	response := exchangeHead(t, connection, http.MethodPut, "Expect: 100-continue\r\nContent-Length: 100\r\n")
	require.Equal(t, http.StatusNotFound, response.StatusCode)
	require.True(t, response.Close)
}

func TestHAProxyPassesManyHeaders(t *testing.T) {
	const headerCount = 512
	connection := connectThroughHAProxy(t, func(w http.ResponseWriter, _ *http.Request) {
		for index := range headerCount {
			w.Header().Set(fmt.Sprint("x-amz-meta-", index), "0123456789")
		}
	})
	require.Greater(t, len(exchangeHead(t, connection, http.MethodGet, "").Header), headerCount)
}
