package httpserver

import (
	"bytes"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// limitedConnection returns syscall.EAGAIN once availableCount bytes have been read.
type limitedConnection struct {
	net.Conn
	availableCount int
}

func (c *limitedConnection) Read(destination []byte) (int, error) {
	if c.availableCount == 0 {
		return 0, syscall.EAGAIN
	}
	count, err := c.Conn.Read(destination[:min(len(destination), c.availableCount)])
	c.availableCount -= count
	return count, err
}

func TestWaitingTLSConnectionHoldsOnlyItsPartialRecord(t *testing.T) {
	expected, source := make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	source.Read(expected)
	random := rand.New(source)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		clientSocket, serverSocket := net.Pipe()
		defer clientSocket.Close()
		go tls.Client(clientSocket, &tls.Config{InsecureSkipVerify: true, MaxVersion: version}).Write(expected)
		socket := &limitedConnection{serverSocket, len(expected)}
		stream := tls.Server(socket, &tls.Config{Certificates: []tls.Certificate{createCertificate(t)}, SessionTicketsDisabled: true})
		require.NoError(t, stream.Handshake())
		in := newTLSInput(stream)
		var actual []byte
		for socket.availableCount = 0; len(actual) < len(expected); {
			data := make([]byte, 1+random.IntN(20_000))
			count, err := in.readAvailable(data)
			actual = append(actual, data[:count]...)
			if err != nil {
				require.Equal(t, syscall.EAGAIN, err)
				require.LessOrEqual(t, in.records.Cap(), in.records.Len()*5/4+64)
				socket.availableCount = random.IntN(30_000)
			}
		}
		require.True(t, bytes.Equal(expected, actual))
		require.Zero(t, in.records.Cap())
	}
}
