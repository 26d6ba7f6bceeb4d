package rawsocket

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// socketReader is a Socket that reads as an io.Reader.
type socketReader struct {
	Socket
	destination []byte
	count       int
}

func (s *socketReader) Read(destination []byte) (int, error) {
	s.destination, s.count = destination, 0
	err := s.WaitAndRead()
	return s.count, err
}

func connectPair(t *testing.T) (stream *socketReader, local, remote net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	local, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	remote, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { local.Close(); remote.Close() })
	stream = new(socketReader)
	require.NoError(t, stream.Init(local, func() (err error) {
		stream.count, err = stream.ReadAvailable(stream.destination)
		return err
	}))
	return stream, local, remote
}

func TestReadObeysDeadlineAndReportsEnd(t *testing.T) {
	stream, local, remote := connectPair(t)
	local.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	_, err := stream.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	local.SetReadDeadline(time.Time{})
	remote.Write([]byte("abc"))
	remote.Close()
	received, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.Equal(t, "abc", string(received))
}

func TestWriteTimeoutAppliesToOneCall(t *testing.T) {
	stream, local, remote := connectPair(t)
	chunks, total := [][]byte{nil, make([]byte, 1<<20)}, 0
	for {
		count, err := stream.WriteChunks(chunks, 0, 10*time.Millisecond)
		total += count
		if err != nil {
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			break
		}
	}
	_, err := io.CopyN(io.Discard, remote, int64(total))
	require.NoError(t, err)

	count, err := stream.WriteChunks([][]byte{[]byte("skip head "), []byte("body")}, len("skip "), time.Minute)
	require.NoError(t, err)
	require.Equal(t, len("head body"), count)
	local.Close()
	received, err := io.ReadAll(remote)
	require.NoError(t, err)
	require.Equal(t, "head body", string(received))
}
