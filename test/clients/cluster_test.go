package clients

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3/sts/oidctest"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// domain has no DNS record. Clients reach it and its subdomains through the tunnel.
const domain = "s3.ecstore.test"

// transport is a way to reach the cluster.
type transport struct {
	name, endpoint  string
	isVirtualHosted bool
}

// testCluster serves HTTP on its first proxy and HTTPS on its second.
type testCluster struct {
	*devclustertest.Cluster
	transports      []transport
	certificateFile string
	roots           *x509.CertPool
	tunnelURL       string
	issuer          *oidctest.Issuer
	// tunneledHosts holds the HOST:PORT of each accepted CONNECT request.
	tunneledHosts sync.Map
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{Cluster: devclustertest.Start(t, devclustertest.Options{}), roots: x509.NewCertPool()}
	keyFile := c.writeCertificate(t)
	c.Kill("proxy-0", "proxy-1")
	c.configureRole(t)
	proxy := c.GetProcess("proxy-1")
	proxy.Argv = append(proxy.Argv, "--domain", domain, "--tls-certificate", c.certificateFile, "--tls-key", keyFile)
	c.Restart("proxy-0", "proxy-1")
	c.startTunnel(t, proxy.Address)
	c.transports = []transport{
		{name: "http-path-style", endpoint: c.Endpoints[0]},
		{name: "tls-virtual-hosted", endpoint: "https://" + domain, isVirtualHosted: true},
	}
	return c
}

// writeCertificate writes a self-signed certificate for domain and its subdomains.
func (c *testCluster) writeCertificate(t *testing.T) (keyFile string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: domain}, DNSNames: []string{domain, "*." + domain},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	require.True(t, c.roots.AppendCertsFromPEM(certificatePEM))
	c.certificateFile, keyFile = filepath.Join(c.Directory, "certificate.pem"), filepath.Join(c.Directory, "key.pem")
	require.NoError(t, os.WriteFile(c.certificateFile, certificatePEM, 0o600))
	require.NoError(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	return keyFile
}

// startTunnel starts the forward proxy of all clients. It connects only to tlsAddress, so a client's
// request for any other host fails the test and never leaves the machine.
func (c *testCluster) startTunnel(t *testing.T, tlsAddress string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || !strings.HasSuffix("."+r.Host, "."+domain+":443") {
			t.Errorf("a client sent %s for the host %q, which is outside the cluster", r.Method, r.Host)
			w.WriteHeader(http.StatusForbidden)
			return
		}
		c.tunneledHosts.Store(r.Host, true)
		upstream, err := net.Dial("tcp", tlsAddress)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer upstream.Close()
		connection, reader, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer connection.Close()
		io.WriteString(connection, "HTTP/1.1 200 OK\r\n\r\n")
		// Each direction ends separately: the server half-closes after it has refused an upload, and
		// still accepts the rest of the body.
		var directions sync.WaitGroup
		directions.Go(func() { relayStream(upstream, reader) })
		relayStream(connection, upstream)
		directions.Wait()
	}))
	t.Cleanup(server.Close)
	c.tunnelURL = server.URL
}

// relayStream copies source to the TCP connection destination, and then half-closes that.
func relayStream(destination net.Conn, source io.Reader) {
	io.Copy(destination, source)
	destination.(*net.TCPConn).CloseWrite()
}

// createKey runs `ecstore key create` with flags.
func (c *testCluster) createKey(t *testing.T, flags ...string) (key catalog.AccessKey) {
	require.NoError(t, json.Unmarshal([]byte(c.RunCommand(append([]string{"key", "create", "--json"}, flags...)...)), &key))
	return key
}
