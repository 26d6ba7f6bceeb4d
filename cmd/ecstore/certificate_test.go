package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
)

func TestHangupReloadsTheCertificate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair := func(expiry int64) {
		public, private, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{NotAfter: time.Unix(expiry, 0)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		require.NoError(t, err)
		key, err := x509.MarshalPKCS8PrivateKey(private)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
			pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	}
	writePair(2e9)
	files, registry := &security.CertificateFiles{CertificatePath: path, KeyPath: path}, prometheus.NewRegistry()
	config, err := watchCertificate(files, registry)
	require.NoError(t, err)
	isServed := func(expiry int64) bool {
		served, _ := config.GetCertificate(nil)
		families, _ := registry.Gather()
		return served.Leaf.NotAfter.Unix() == expiry && families[0].Metric[0].Gauge.GetValue() == float64(expiry)
	}
	require.NoError(t, os.WriteFile(path, []byte("truncated"), 0o600))
	require.Error(t, files.Load())
	require.True(t, isServed(2e9))

	writePair(3e9)
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	require.Eventually(t, func() bool { return isServed(3e9) }, time.Minute, 10*time.Millisecond)
}
