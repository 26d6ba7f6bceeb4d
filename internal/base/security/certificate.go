package security

import (
	"crypto/tls"
	"sync/atomic"
	"time"
)

// CertificateFiles is a certificate and its key, which can be read again while a server uses them.
type CertificateFiles struct {
	CertificatePath, KeyPath string
	current                  atomic.Pointer[tls.Certificate]
}

// Load reads both files. After an error, the previous certificate stays in use.
func (f *CertificateFiles) Load() error {
	certificate, err := tls.LoadX509KeyPair(f.CertificatePath, f.KeyPath)
	if err == nil {
		f.current.Store(&certificate)
	}
	return err
}

// NewServerConfig returns a configuration that presents the result of the latest successful Load.
func (f *CertificateFiles) NewServerConfig() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return f.current.Load(), nil }}
}

// GetExpiry requires a successful Load.
func (f *CertificateFiles) GetExpiry() time.Time { return f.current.Load().Leaf.NotAfter }
