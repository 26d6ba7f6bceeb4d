package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"path/filepath"
	"time"

	"ecstore/internal/base/fsutil"
)

// ServerName is the only name in the member certificate. Clients verify it
// instead of the host that they dial, so addresses can change freely.
const ServerName = "member.ecstore.internal"

// identity is the certificate authority and the member certificate. Both are
// pure functions of the secret, so members never exchange certificates.
type identity struct {
	authority *x509.Certificate
	roots     *x509.CertPool
	member    tls.Certificate
}

func deriveIdentity(secret []byte) *identity {
	authorityKey := ed25519.NewKeyFromSeed(deriveKey(secret, "authority key"))
	template := newCertificateTemplate(1, "ecstore cluster authority")
	template.IsCA = true
	template.KeyUsage = x509.KeyUsageCertSign
	authority := signCertificate(template, template, authorityKey, authorityKey)

	memberKey := ed25519.NewKeyFromSeed(deriveKey(secret, "member key"))
	template = newCertificateTemplate(2, ServerName)
	template.DNSNames = []string{ServerName}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	member := signCertificate(template, authority, memberKey, authorityKey)

	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return &identity{
		authority: authority,
		roots:     roots,
		member:    tls.Certificate{Certificate: [][]byte{member.Raw}, PrivateKey: memberKey, Leaf: member},
	}
}

// newCertificateTemplate has no effective expiry: a holder of the secret could
// issue a new certificate anyway, and clock skew must not break authentication.
func newCertificateTemplate(serialNumber int64, commonName string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber:          big.NewInt(serialNumber),
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		BasicConstraintsValid: true,
	}
}

func signCertificate(template, issuer *x509.Certificate, subjectKey, issuerKey ed25519.PrivateKey) *x509.Certificate {
	encoded := requireValue(x509.CreateCertificate(rand.Reader, template, issuer, subjectKey.Public(), issuerKey))
	return requireValue(x509.ParseCertificate(encoded))
}

// NewServerTLSConfig returns a TLS 1.3 configuration that accepts only cluster members.
func (c *Credentials) NewServerTLSConfig() *tls.Config {
	identity := c.getIdentity()
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{identity.member},
		ClientCAs:              identity.roots,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true,
	}
}

// NewClientTLSConfig returns a TLS 1.3 configuration for connecting to a
// cluster member, either its RPC server or its etcd.
func (c *Credentials) NewClientTLSConfig() *tls.Config {
	identity := c.getIdentity()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{identity.member},
		RootCAs:      identity.roots,
		ServerName:   ServerName,
	}
}

// TLSFiles holds the paths of PEM files, named as in etcd's transport.TLSInfo.
// The certificate names no host, so that TLSInfo also needs ServerName set to
// this package's ServerName, SkipClientSANVerify and ClientCertAuth.
type TLSFiles struct {
	TrustedCAFile string
	CertFile      string
	KeyFile       string
}

// WriteTLSFiles writes the authority certificate and the member's certificate
// and key into directory with mode 0600, replacing earlier files.
func (c *Credentials) WriteTLSFiles(directory string) (TLSFiles, error) {
	if err := fsutil.CreateDirectory(directory); err != nil {
		return TLSFiles{}, err
	}
	identity := c.getIdentity()
	files := TLSFiles{
		TrustedCAFile: filepath.Join(directory, "ca.pem"),
		CertFile:      filepath.Join(directory, "member.pem"),
		KeyFile:       filepath.Join(directory, "member-key.pem"),
	}
	for path, block := range map[string]*pem.Block{
		files.TrustedCAFile: {Type: "CERTIFICATE", Bytes: identity.authority.Raw},
		files.CertFile:      {Type: "CERTIFICATE", Bytes: identity.member.Leaf.Raw},
		files.KeyFile:       {Type: "PRIVATE KEY", Bytes: requireValue(x509.MarshalPKCS8PrivateKey(identity.member.PrivateKey))},
	} {
		if err := fsutil.WriteFile(path, pem.EncodeToMemory(block), 0o600); err != nil {
			return TLSFiles{}, fmt.Errorf("write TLS file %s: %w", path, err)
		}
	}
	return files, nil
}
