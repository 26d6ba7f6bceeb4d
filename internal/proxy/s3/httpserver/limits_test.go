package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/descriptor"
)

// prepareServer returns a server without timeouts, whose listen queue takes the connections of connect until start.
func prepareServer(t *testing.T, config Config) (server *Server, connect func() net.Conn, start func()) {
	config.Logger, config.StallTimeout, config.IdleTimeout = slog.New(slog.DiscardHandler), time.Hour, time.Hour
	server = NewServer(config)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Shutdown(context.Background())) })
	return server, func() net.Conn {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		socket.SetDeadline(time.Now().Add(time.Minute))
		return socket
	}, func() { go server.Serve(listener) }
}

func createTLSConfig(t *testing.T) Config {
	return Config{Handler: handleTestRequest, TLS: &tls.Config{Certificates: []tls.Certificate{createCertificate(t)}}}
}

func requireClosedByServer(t *testing.T, socket net.Conn) {
	t.Helper()
	_, err := io.Copy(io.Discard, socket)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestPipeliningConnectionsTakeTurns(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const requestCount = 400
	var started, finished sync.WaitGroup
	var switchCount, lastLength atomic.Int64
	started.Add(2)
	finished.Add(2 * requestCount)
	_, connect, start := prepareServer(t, Config{Handler: func(e *Exchange) {
		defer finished.Done()
		if e.RawQuery == "first" {
			started.Done()
			started.Wait()
		}
		if length := int64(len(e.RawPath)); lastLength.Swap(length) != length {
			switchCount.Add(1)
		}
		e.Send(http.StatusForbidden, nil)
	}})
	for _, path := range []string{"/a", "/bb"} {
		const suffix = " HTTP/1.1\r\nHost: h\r\n\r\n"
		_, err := io.WriteString(connect(), "GET "+path+"?first"+suffix+strings.Repeat("GET "+path+suffix, requestCount-1))
		require.NoError(t, err)
	}
	start()
	finished.Wait()
	require.Greater(t, switchCount.Load(), int64(requestCount))
}

// emptyLineTransport supplies empty lines without a pause, and then ends.
type emptyLineTransport struct {
	transport
	remainingCount int
}

func (e *emptyLineTransport) ReadAvailable(destination []byte) (int, error) {
	e.remainingCount--
	if e.remainingCount < 0 {
		return 0, io.EOF
	}
	return copy(destination, "\r\n"), nil
}

func TestEndlessHeadYieldsItsProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const readCount = 1000
	c := &connection{socket: socket{transport: &emptyLineTransport{remainingCount: readCount}}}
	c.socket.limitTotalRead(time.Hour)
	var isDone atomic.Bool
	go func() {
		_, err := peekHead(bufio.NewReader(c))
		assert.ErrorIs(t, err, io.EOF)
		isDone.Store(true)
	}()
	turnCount := 0
	for ; !isDone.Load(); turnCount++ {
		runtime.Gosched()
	}
	require.Greater(t, turnCount, readCount/2)
}

func TestLongHandshakeMessageClosesTheConnection(t *testing.T) {
	_, connect, start := prepareServer(t, createTLSConfig(t))
	start()
	socket := connect()
	// Two records with the first half of a ClientHello of 60 KiB.
	record := append([]byte{22, 3, 1, 0x3c, 0, 1, 0, 0xf0, 0}, make([]byte, 0x3c00-4)...)
	_, _ = socket.Write(bytes.Repeat(record, 2)) // The server may already have closed the connection.
	requireClosedByServer(t, socket)
	require.NoError(t, exchangeBodies(tls.Client(connect(), &tls.Config{InsecureSkipVerify: true}), strings.Repeat("x", 4*maxHandshakeInput)))
}

// sealFirstRecord encrypts content as the client's first record after a TLS 1.3 handshake (RFC 8446, sections 5.2 and 7).
func sealFirstRecord(t *testing.T, keyLog string, content []byte) []byte {
	secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog)[1])
	require.NoError(t, err)
	deriveKey := func(label string, length byte) []byte {
		key, err := hkdf.Expand(sha256.New, secret, string([]byte{0, length, byte(len(label))})+label+"\x00", int(length))
		require.NoError(t, err)
		return key
	}
	block, err := aes.NewCipher(deriveKey("tls13 key", 16))
	require.NoError(t, err)
	aead, err := cipher.NewGCM(block)
	require.NoError(t, err)
	length := len(content) + aead.Overhead()
	header := []byte{23, 3, 3, byte(length >> 8), byte(length)}
	return aead.Seal(bytes.Clone(header), deriveKey("tls13 iv", 12), content, header)
}

func TestLongMessageAfterTheHandshakeIsRefused(t *testing.T) {
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	var keyLog strings.Builder
	client := tls.Client(clientSocket, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &keyLog})
	socket, handshakeError := &limitedConnection{serverSocket, 1 << 20}, make(chan error)
	stream := tls.Server(socket, &tls.Config{Certificates: []tls.Certificate{createCertificate(t)}, SessionTicketsDisabled: true})
	go func() { handshakeError <- client.Handshake() }()
	require.NoError(t, stream.Handshake())
	require.NoError(t, <-handshakeError)
	if stream.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("the processor has no AES instructions")
	}
	// The start of a Certificate message of 256 KiB, and the content type of handshake messages.
	record := sealFirstRecord(t, keyLog.String(), append(append([]byte{11, 4, 0, 0}, make([]byte, 1000)...), 22))
	go clientSocket.Write(record)
	socket.availableCount = len(record)
	_, err := newTLSInput(stream).readAvailable(make([]byte, 1))
	require.ErrorIs(t, err, errLongHandshake)
}

func TestOldestWaitingHandshakeMakesRoom(t *testing.T) {
	server, connect, start := prepareServer(t, createTLSConfig(t))
	waiting := &server.waitingHandshakes
	waiting.limit = 1
	start()
	stalled := connect()
	require.ErrorIs(t, tls.Client(writeOnlyConnection{stalled}, &tls.Config{InsecureSkipVerify: true}).Handshake(), net.ErrClosed)
	_, err := stalled.Read(make([]byte, 1))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		waiting.mutex.Lock()
		defer waiting.mutex.Unlock()
		return waiting.transports.Len() == 1
	}, time.Minute, time.Millisecond)
	require.NoError(t, exchangeBodies(tls.Client(connect(), &tls.Config{InsecureSkipVerify: true}), "body"))
	requireClosedByServer(t, stalled)
}

func TestTimeInTheListenQueueCountsTowardTheRefusal(t *testing.T) {
	server, connect, start := prepareServer(t, Config{Handler: handleTestRequest})
	server.table = newConnectionTable(&descriptor.Quota{Limit: 1})
	busy, late := connect(), connect()
	io.WriteString(busy, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\n")
	io.WriteString(late, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	time.Sleep(maxAcceptDelay + 50*time.Millisecond)
	start()
	response, err := http.ReadResponse(bufio.NewReader(late), nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	server.table.mutex.Lock()
	defer server.table.mutex.Unlock()
	require.Equal(t, server.table.fullSince, server.table.lastFailure, "the connection waited again after it was accepted")
	require.NotZero(t, server.table.lastOverdue)
}

func TestWriteAfterAStallFailsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientSocket, serverSocket := net.Pipe()
		defer clientSocket.Close()
		s, start := &socket{transport: &pipeTransport{Conn: serverSocket}, stallTimeout: stallTimeout}, time.Now()
		for range 2 {
			_, err := s.Write([]byte("data"))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Equal(t, stallTimeout, time.Since(start))
		}
	})
}
