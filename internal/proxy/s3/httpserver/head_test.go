package httpserver

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// parseHead also returns the input that follows the head.
func parseHead(stream io.Reader) (w *worker, rest []byte, err error) {
	w = &worker{connection: &connection{server: new(Server)}, input: input{stream: stream}}
	err = w.readHead()
	if err == nil {
		rest, err = io.ReadAll(w.input.getReader())
	}
	return w, rest, err
}

// FuzzReadHead requires that net/http reads every accepted head in the same way, and that segment boundaries do not matter.
func FuzzReadHead(f *testing.F) {
	for _, seed := range []string{
		"GET /a%20b?c=d HTTP/1.1\nHost: h\nX-Name: \t a: b \t\nx-name:\n\nrest",
		"\nPUT http://h/a HTTP/1.1\nHost: h\nContent-Length: 02\nExpect: 100-continue\nConnection: a, Close\n\nab",
		"PUT / HTTP/1.1\nHost: h\nTransfer-Encoding: Chunked\nContent-Length: 1\n\n0\n\n",
		"HEAD / HTTP/1.0\nConnection: keep-alive\nContent-Type: a\nContent-Type: a\n\n",
	} {
		seed = strings.ReplaceAll(seed, "\n", "\r\n")
		_, _, err := parseHead(strings.NewReader(seed))
		require.NoError(f, err, seed)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		w, rest, err := parseHead(strings.NewReader(text))
		segmented, segmentedRest, segmentedError := parseHead(iotest.OneByteReader(strings.NewReader(text)))
		require.Equal(t, err, segmentedError)
		if err != nil {
			return
		}
		require.Equal(t, []any{w.exchange.Headers, rest}, []any{segmented.exchange.Headers, segmentedRest})

		// net/http decodes the target, which this package leaves to the handler.
		fields := strings.SplitN(strings.TrimLeft(text, "\r\n"), " ", 3)
		reader := bufio.NewReader(strings.NewReader(fields[0] + " / " + fields[2]))
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err)
		expectedRest, _ := io.ReadAll(reader)
		e := &w.exchange
		require.Equal(t, []any{expected.Method, expected.Host, expected.ContentLength, expectedRest}, []any{e.Method, e.Headers.Get("host"), e.ContentLength, rest})
		require.False(t, expected.Close && w.keepAlive)
		actual := http.Header{}
		for _, header := range e.Headers {
			actual.Add(header.Name, header.Value)
		}
		for _, rewrittenName := range []string{"Host", "Transfer-Encoding", "Content-Length", "Trailer", "Cache-Control"} {
			actual.Del(rewrittenName)
			expected.Header.Del(rewrittenName)
		}
		require.Equal(t, expected.Header, actual)
	})
}

func TestMalformedHeadsAreRefused(t *testing.T) {
	const start = "PUT / HTTP/1.1\r\nHost: h\r\n"
	for _, lines := range []string{
		start + "Host: other",
		start + "Content-Length: 1\r\nContent-Length: 1",
		start + "Content-Length: +1",
		start + "Content-Length: 9223372036854775808",
		start + "Content-Type: a\r\nContent-Type: b",
		start + "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked",
		start + "Transfer-Encoding: chun\u212aed",
		start + "Name: a\rb",
		start + ": a",
		start + "Name",
		"PUT / HTTP/1.0\r\nTransfer-Encoding: chunked",
		"GET /a\tb HTTP/1.0",
		"GET /a b HTTP/1.0",
		"GET  HTTP/1.0",
		" / HTTP/1.0",
		"GET ftp://h/ HTTP/1.1\r\nHost: h",
		"PRI * HTTP/2.0",
	} {
		_, _, err := parseHead(strings.NewReader(lines + "\r\n\r\n"))
		require.Error(t, err, lines)
	}
}

func TestStringsOutliveTheirRequestUnlessReleased(t *testing.T) {
	w := &worker{connection: &connection{server: new(Server)}, input: input{stream: strings.NewReader("GET /a HTTP/1.0\r\n\r\n" + strings.Repeat("GET /b HTTP/1.0\r\n\r\n", 2))}}
	require.NoError(t, w.readHead())
	path := w.exchange.RawPath
	for range 2 {
		require.NoError(t, w.readHead())
		w.exchange.ReleaseStrings()
	}
	require.Equal(t, "/a", path)
}

func TestLargeHeadsInProgressAreBounded(t *testing.T) {
	for _, lines := range []string{"a: " + strings.Repeat("a", pooledReaderSize) + "\r\n", strings.Repeat("a:\r\n", usualHeaderCount)} {
		server := NewServer(Config{})
		newWorker := func(lines string) *worker {
			return &worker{connection: &connection{server: server}, input: input{stream: strings.NewReader("GET / HTTP/1.1\r\nHost: h\r\n" + lines + "\r\n")}}
		}
		var last *worker
		for range maxLargeHeadCount {
			last = newWorker(lines)
			require.NoError(t, last.readHead())
		}
		require.Equal(t, errTooManyLargeHeads, newWorker(lines).readHead())
		require.NoError(t, newWorker("").readHead())
		last.releaseHead()
		require.NoError(t, newWorker(lines).readHead())
	}
}
