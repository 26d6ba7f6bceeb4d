package s3_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/testutil/testport"
)

// proofFixture has one TCP connection, on which the client has pipelined two requests. The second is a DELETE.
type proofFixture struct {
	*fixture
	socket net.Conn
	// stream is socket, or a TLS connection on it.
	stream net.Conn
	// proofs receives a time at or after which the second request knows its client to have been connected, or the zero time.
	proofs       chan time.Time
	requestsSent chan struct{}
}

// newProofFixture makes the DELETE of the key "first" call onFirstDelete, once both requests have been sent.
func newProofFixture(t *testing.T, usesTLS bool, onFirstDelete func(*proofFixture, object.Client)) *proofFixture {
	f := &proofFixture{proofs: make(chan time.Time, 1), requestsSent: make(chan struct{})}
	serverTLS, clientTLS := getTLSConfigs()
	// The embedded fixture has no TLS. It shares its objects with the server under test.
	f.fixture = newFixture(t)
	server := newFixture(t, func(config *s3.Config) {
		if usesTLS {
			config.TLS = serverTLS
		}
		config.Catalog = f.catalog
		config.Store = hookedDeleteStore{f.store, func(key string, client object.Client) error {
			<-f.requestsSent
			if strings.HasSuffix(key, "first") {
				onFirstDelete(f, client)
			} else {
				f.proofs <- getConnectedTime(client)
			}
			return nil
		}}
	})
	socket, err := net.Dial("tcp", server.address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	f.socket, f.stream = socket, socket
	if usesTLS {
		f.stream = tls.Client(socket, clientTLS)
	}
	return f
}

// getConnectedTime reads the clock before the age, as protocol.GetConnectedTime requires.
func getConnectedTime(client object.Client) time.Time {
	now := time.Now()
	if age, hasProof := client.GetProofAge(); hasProof {
		return now.Add(-age)
	}
	return time.Time{}
}

func (f *proofFixture) sendRequests(firstMethod string) {
	var requests bytes.Buffer
	require.NoError(f, signRequest(f.T, f.newRequest(firstMethod, "/tiles/first", ""), time.Now()).Write(&requests))
	require.NoError(f, signRequest(f.T, f.newRequest("DELETE", "/tiles/second", ""), time.Now()).Write(&requests))
	_, err := f.stream.Write(requests.Bytes())
	require.NoError(f, err)
	close(f.requestsSent)
}

// The client has acknowledged the first bytes of the status line. Those are older than the response.
func TestAcknowledgedProbeOfThePreviousRequestIsNoProof(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		f := newProofFixture(t, usesTLS, func(f *proofFixture, client object.Client) {
			awaitProbes(client, 1)
			testport.DropPackets(t, f.socket)
		})
		f.sendRequests("DELETE")
		require.Zero(t, <-f.proofs, "usesTLS=%v", usesTLS)
	}
}

// The client may have left after the first acknowledged byte, however long the proxy has taken to write the others.
func TestProofOfALongResponseIsDatedAtItsStart(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		f := newProofFixture(t, usesTLS, nil)
		body := make([]byte, 16<<20) // It exceeds the buffers of both sockets.
		f.putObject("first", body)
		f.sendRequests("GET")
		response, err := http.ReadResponse(bufio.NewReader(f.stream), nil)
		require.NoError(t, err)
		headTime := time.Now()
		_, err = io.ReadFull(response.Body, body)
		require.NoError(t, err)
		proof := <-f.proofs
		require.NotZero(t, proof, "usesTLS=%v", usesTLS)
		require.True(t, proof.Before(headTime), "usesTLS=%v: proof=%v follows the head at %v", usesTLS, proof, headTime)
	}
}
