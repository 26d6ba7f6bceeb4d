package s3_test

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
)

// probingPutStore sends probeCount probes before each Put.
type probingPutStore struct {
	object.Store
	probeCount int
}

func (s probingPutStore) Put(request object.PutRequest) (object.Info, error) {
	finish := request.Finish
	request.Finish = func(checksum uint64) (string, error) {
		awaitProbes(request.Client, s.probeCount)
		return finish(checksum)
	}
	return s.Store.Put(request)
}

// sendRcloneUpload returns all that the server sends for an upload of rclone, whose bytes an intermediary may rewrite.
func sendRcloneUpload(t *testing.T, probeCount int, rewrite func(request string) string) string {
	f := newFixture(t, func(config *s3.Config) { config.Store = probingPutStore{config.Store, probeCount} })
	request := signRequest(t, f.newRequest("PUT", "/tiles/a", "tile"), time.Now())
	request.Header.Set("User-Agent", "rclone/v1.73.3")
	request.Close = true
	var encoded bytes.Buffer
	require.NoError(t, request.Write(&encoded))
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, rewrite(encoded.String()))
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	return string(response)
}

// A crash of the proxy ends the stream after any segment of a probe. rclone repeats an upload only after io.ErrUnexpectedEOF.
func TestCrashAfterAProbeIsALostConnectionForRclone(t *testing.T) {
	const probeCount = 4
	response := sendRcloneUpload(t, probeCount, func(request string) string { return request })
	probes, _, hasSucceeded := strings.Cut(response, "HTTP/1.1 200 OK\r\n")
	require.True(t, hasSucceeded, response)
	require.Equal(t, strings.Repeat("HTTP/1.1 100 Continue\r\n\r\n", probeCount), probes)
	received := ""
	for segment := range strings.Lines(probes) {
		received += segment
		reader := bufio.NewReader(strings.NewReader(received))
		var err error
		for err == nil {
			_, err = http.ReadResponse(reader, nil)
		}
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestIntermediaryOfRcloneGetsNoInterimResponse(t *testing.T) {
	userAgent := regexp.MustCompile(`(?s)(User-Agent: [^\n]*\n)(.*Content-Length: [^\n]*\n)`)
	for name, rewrite := range map[string]func(string) string{
		"header order of nginx": func(request string) string { return userAgent.ReplaceAllString(request, "$2$1") },
		"forwarding header":     func(request string) string { return strings.Replace(request, "\r\n\r\n", "\r\nVia: 1.1 a\r\n\r\n", 1) },
		"HTTP/1.0":              func(request string) string { return strings.Replace(request, "HTTP/1.1", "HTTP/1.0", 1) },
	} {
		response := sendRcloneUpload(t, 1, rewrite)
		require.True(t, strings.HasPrefix(response, "HTTP/1.1 200 OK\r\n"), "%s: %q", name, response)
	}
}
