package security

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"
	"time"
)

// CertificateFiles is a certificate and its key, which can be read again while a server uses them.
type CertificateFiles struct {
	CertificatePath, KeyPath string
	current                  atomic.Pointer[loadedCertificate]
}

type loadedCertificate struct {
	tls.Certificate
	// tickets holds a session ticket key that is derived from the private key.
	tickets tls.Config
}

// Load reads both files. After an error, the previous certificate stays in use.
func (f *CertificateFiles) Load() error {
	certificate, err := tls.LoadX509KeyPair(f.CertificatePath, f.KeyPath)
	if err != nil {
		return err
	}
	privateKey, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return err
	}
	loaded := &loadedCertificate{Certificate: certificate}
	loaded.tickets.SetSessionTicketKeys([][32]byte{[32]byte(deriveKey(privateKey, "session tickets"))})
	f.current.Store(loaded)
	return nil
}

// NewServerConfig returns a configuration that presents the result of the latest successful Load. A TLS 1.3
// session can be resumed, without a signature, at every server with the same private key and after a restart.
func (f *CertificateFiles) NewServerConfig() *tls.Config {
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &f.current.Load().Certificate, nil }}
	chooseKeys := func(state *tls.ConnectionState) *tls.Config {
		// A ticket of TLS 1.2 holds the secret of the traffic, so a lasting key would end forward secrecy.
		if state.Version < tls.VersionTLS13 {
			return config
		}
		return &f.current.Load().tickets
	}
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return chooseKeys(&state).EncryptTicket(state, session)
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		return chooseKeys(&state).DecryptTicket(ticket, state)
	}
	return config
}

// GetExpiry requires a successful Load.
func (f *CertificateFiles) GetExpiry() time.Time { return f.current.Load().Leaf.NotAfter }
