package httpserver

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeOnlyConnection makes a TLS client stop after its first message.
type writeOnlyConnection struct{ net.Conn }

func (writeOnlyConnection) Read([]byte) (int, error) { return 0, net.ErrClosed }

func createCertificate(t *testing.T) tls.Certificate {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	require.NoError(t, err)
	return tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: private}
}

func TestAbandonedHandshakesCostNoSignatureAndStalledOnesNoTurn(t *testing.T) {
	const clientCount = 50
	certificate := createCertificate(t)
	var signatureCount atomic.Int64
	server := NewServer(Config{
		Handler: handleTestRequest, Logger: slog.New(slog.DiscardHandler), IdleTimeout: time.Hour, StallTimeout: time.Hour,
		TLS: &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			signatureCount.Add(1)
			return &certificate, nil
		}},
	})
	server.handshakes.SetCapacity(1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	clientConfig := &tls.Config{InsecureSkipVerify: true}
	for index := range 2 * clientCount {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		require.ErrorIs(t, tls.Client(writeOnlyConnection{connection}, clientConfig).Handshake(), net.ErrClosed)
		if index < clientCount {
			connection.Close()
		}
	}
	go server.Serve(listener)
	require.Eventually(t, func() bool { return signatureCount.Load() >= clientCount }, time.Minute, time.Millisecond)

	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: clientConfig}}).Get("https://" + listener.Addr().String())
	require.NoError(t, err)
	response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.NoError(t, server.Shutdown(context.Background()))
	require.EqualValues(t, clientCount+1, signatureCount.Load())
}
