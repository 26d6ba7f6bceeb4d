package security

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func writeKeyPair(t testing.TB) (path string) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "pair.pem")
	require.NoError(t, os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})...), 0o600))
	return path
}

func loadServerConfig(t testing.TB, path string) *tls.Config {
	files := &CertificateFiles{CertificatePath: path, KeyPath: path}
	require.NoError(t, files.Load())
	return files.NewServerConfig()
}

func connectClient(t testing.TB, serverConfig *tls.Config, version uint16, sessions tls.ClientSessionCache) (didResume bool) {
	clientSocket, serverSocket := net.Pipe()
	go func() {
		defer serverSocket.Close()
		_ = tls.Server(serverSocket, serverConfig).Handshake()
	}()
	client := tls.Client(clientSocket, &tls.Config{InsecureSkipVerify: true, MaxVersion: version, ClientSessionCache: sessions})
	require.NoError(t, client.Handshake())
	_, err := io.ReadAll(client)
	require.NoError(t, err)
	return client.ConnectionState().DidResume
}

func TestOnlyTLS13SessionsResumeAtAnotherServerWithTheKey(t *testing.T) {
	path, otherPath := writeKeyPair(t), writeKeyPair(t)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		first, sessions := loadServerConfig(t, path), tls.NewLRUClientSessionCache(1)
		require.False(t, connectClient(t, first, version, sessions))
		require.True(t, connectClient(t, first, version, sessions))
		require.Equal(t, version == tls.VersionTLS13, connectClient(t, loadServerConfig(t, path), version, sessions))
		require.False(t, connectClient(t, loadServerConfig(t, otherPath), version, sessions))
	}
}

func BenchmarkHandshake(b *testing.B) {
	config := loadServerConfig(b, writeKeyPair(b))
	for name, sessions := range map[string]tls.ClientSessionCache{"full": nil, "resumed": tls.NewLRUClientSessionCache(1)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				connectClient(b, config, tls.VersionTLS13, sessions)
			}
		})
	}
}
