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

// identity is the certificate authorities and the member certificate. They are
// pure functions of the secrets, so members never exchange certificates.
type identity struct {
	// authorities has the PEM form of roots.
	authorities []byte
	roots       *x509.CertPool
	member      tls.Certificate
}

func deriveAuthority(secret []byte) (*x509.Certificate, ed25519.PrivateKey) {
	authorityKey := ed25519.NewKeyFromSeed(deriveKey(secret, "authority key"))
	template := newCertificateTemplate(1, "ecstore cluster authority")
	template.IsCA = true
	template.KeyUsage = x509.KeyUsageCertSign
	return signCertificate(template, template, authorityKey, authorityKey), authorityKey
}

// deriveIdentity trusts the authority of each secret, and takes the member certificate from the first.
func deriveIdentity(secrets [][]byte) *identity {
	authority, authorityKey := deriveAuthority(secrets[0])
	memberKey := ed25519.NewKeyFromSeed(deriveKey(secrets[0], "member key"))
	template := newCertificateTemplate(2, ServerName)
	template.DNSNames = []string{ServerName}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	member := signCertificate(template, authority, memberKey, authorityKey)

	result := &identity{roots: x509.NewCertPool(), member: tls.Certificate{Certificate: [][]byte{member.Raw}, PrivateKey: memberKey, Leaf: member}}
	for _, secret := range secrets {
		root, _ := deriveAuthority(secret)
		result.roots.AddCert(root)
		result.authorities = append(result.authorities, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw})...)
	}
	return result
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

// WriteTLSFiles writes the authority certificates and the member's certificate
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
	for path, content := range map[string][]byte{
		files.TrustedCAFile: identity.authorities,
		files.CertFile:      pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: identity.member.Leaf.Raw}),
		files.KeyFile:       pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: requireValue(x509.MarshalPKCS8PrivateKey(identity.member.PrivateKey))}),
	} {
		if err := fsutil.WriteFile(path, content, 0o600); err != nil {
			return TLSFiles{}, fmt.Errorf("write TLS file %s: %w", path, err)
		}
	}
	return files, nil
}
