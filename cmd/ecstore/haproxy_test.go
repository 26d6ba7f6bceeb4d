package main

import (
	"bufio"
	"errors"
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

func TestHAProxyForwardsNoChange(t *testing.T) {
	endpoint := startHAProxy(t, routingTable{}, 1, func(int, http.ResponseWriter, *http.Request) {})
	for requestLine, isForwarded := range map[string]bool{
		"GET /tiles/a": true, "HEAD /tiles/a": true, "OPTIONS /tiles/a": true, "POST /": true,
		"PUT /tiles/a": false, "PUT /": false, "DELETE /tiles/a": false, "POST /tiles/a?uploads": false, "POST /?delete": false,
	} {
		method, target, _ := strings.Cut(requestLine, " ")
		request, err := http.NewRequest(method, endpoint+target, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		if isForwarded {
			require.Equal(t, http.StatusOK, response.StatusCode, requestLine)
		} else {
			require.Equal(t, http.StatusMethodNotAllowed, response.StatusCode, requestLine)
			require.Contains(t, string(body), "<Code>MethodNotAllowed</Code>")
		}
	}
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

func TestHAProxyClosesAfterARefusalBeforeTheBody(t *testing.T) {
	connection := connectThroughHAProxy(t, func(http.ResponseWriter, *http.Request) { t.Error("HAProxy has forwarded a PUT") })
	response := exchangeHead(t, connection, http.MethodPut, "Expect: 100-continue\r\nContent-Length: 100\r\n")
	require.Equal(t, http.StatusMethodNotAllowed, response.StatusCode)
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
