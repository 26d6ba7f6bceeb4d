package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeadIsParsedOnlyOnceItIsComplete(t *testing.T) {
	text := "HTTP/1.1 206 Partial Content\r\netag:  \"a\" \r\nCONTENT-LENGTH: 2\r\nX-Tag: b\r\nContent-Range: c\r\nContent-Type: d\r\nDate: e\r\nConnection: close\r\n\r\n"
	var head responseHead
	for prefixLength := range len(text) {
		length, err := head.parseHead([]byte(text[:prefixLength]), "x-tag")
		require.NoError(t, err)
		require.Zero(t, length)
	}
	length, err := head.parseHead([]byte(text+"body\r\n\r\n"), "x-tag")
	require.NoError(t, err)
	require.Equal(t, len(text), length)
	require.Equal(t, responseHead{206, 2, true, false, []byte("d"), []byte("c"), []byte(`"a"`), []byte("b"), nil}, head)
}

func TestHeadDecidesTheFramingOfTheBody(t *testing.T) {
	for lines, expected := range map[string]responseHead{
		"HTTP/1.1 200 OK": {statusCode: 200, contentLength: lengthUntilClose, closesConnection: true},
		"HTTP/1.1 204":    {statusCode: 204, contentLength: lengthUntilClose},
		"HTTP/1.1 200 OK\nTransfer-Encoding: chunked\nContent-Length: 1": {statusCode: 200, contentLength: lengthChunked},
		"HTTP/1.0 200 OK\nContent-Length: 1":                             {statusCode: 200, contentLength: 1, closesConnection: true},
		"HTTP/1.0 200 OK\nContent-Length: 1\nConnection: Keep-Alive":     {statusCode: 200, contentLength: 1},
	} {
		var head responseHead
		_, err := head.parseHead([]byte(strings.ReplaceAll(lines+"\n\n", "\n", "\r\n")), "x-tag")
		require.NoError(t, err, lines)
		require.Equal(t, expected, head, lines)
	}
}

func TestMalformedHeadIsAnError(t *testing.T) {
	const start = "HTTP/1.1 200 OK\r\n"
	for _, lines := range []string{
		"HTHTTP/1.1 200 OK", "HTTP/1.1 20 OK", "HTTP/1.1  200", "", start + "Name", start + "Content-Length: -1", start + "Content-Length: 99999999999999999999",
		start + "Content-Length: 1\r\nContent-Length: 2", start + "Transfer-Encoding: gzip",
	} {
		_, err := new(responseHead).parseHead([]byte(lines+"\r\n\r\n"), "x-tag")
		require.ErrorIs(t, err, errMalformedHead, lines)
	}
}
