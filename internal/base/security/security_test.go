package security

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const testSecret = "0123456789abcdefghijklmnopqrstuv"

func parseSecret(t *testing.T, content string) *Credentials {
	credentials, err := ParseCredentials([]byte(content))
	require.NoError(t, err)
	return credentials
}

func TestSecretFileIsPrivateAndNeverReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "nested", "secret")
	require.NoError(t, GenerateSecretFile(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
	first, err := LoadCredentials(path)
	require.NoError(t, err)
	require.ErrorIs(t, GenerateSecretFile(path), fs.ErrExist)
	second, err := LoadCredentials(path)
	require.NoError(t, err)
	require.True(t, second.VerifyMAC("test", nil, first.ComputeMAC("test", nil)))
	require.False(t, second.VerifyMAC("other", nil, first.ComputeMAC("test", nil)))
	require.False(t, GenerateCredentials().VerifyMAC("test", nil, first.ComputeMAC("test", nil)))
}

func TestSecretFormattingIsIgnored(t *testing.T) {
	formatted := "\ufeff  " + testSecret[:10] + "\r\n" + testSecret[10:] + "\r\n"
	require.Equal(t, parseSecret(t, testSecret).ComputeMAC("test", nil), parseSecret(t, formatted).ComputeMAC("test", nil))
}

func TestInvalidSecretIsRejected(t *testing.T) {
	for content, expected := range map[string]string{
		"":                              "has 0 bytes",
		testSecret[1:] + "\n":           "has 31 bytes",
		testSecret + "\naccept: short":  "line 2: secret has 5 bytes",
		"accept: " + testSecret:         "has 0 bytes",
		testSecret + "accept: other":    `line 1: "accept:" follows other text`,
		testSecret + "\raccept: other":  `line 1: "accept:" follows other text`,
		strings.Repeat("ab", 32):        "only 2 distinct",
		strings.Repeat(testSecret, 200): "exceeds the limit",
	} {
		_, err := ParseCredentials([]byte(content))
		require.ErrorContains(t, err, expected)
	}
}

// runTLSHandshake returns the server's handshake error.
func runTLSHandshake(serverConfig, clientConfig *tls.Config) error {
	serverSide, clientSide := net.Pipe()
	defer serverSide.Close()
	go func() {
		defer clientSide.Close()
		io.Copy(io.Discard, tls.Client(clientSide, clientConfig))
	}()
	return tls.Server(serverSide, serverConfig).Handshake()
}

func TestTLSServerAcceptsOnlyMembers(t *testing.T) {
	// Each side derives its own certificates, as separate processes do.
	serverConfig := parseSecret(t, testSecret).NewServerTLSConfig()
	clientConfig := parseSecret(t, testSecret).NewClientTLSConfig()
	require.NoError(t, runTLSHandshake(serverConfig, clientConfig))

	clientConfig.Certificates = nil
	require.ErrorContains(t, runTLSHandshake(serverConfig, clientConfig), "didn't provide a certificate")
	clientConfig.Certificates = GenerateCredentials().NewClientTLSConfig().Certificates
	require.ErrorContains(t, runTLSHandshake(serverConfig, clientConfig), "unknown authority")
}

func TestTLSFilesAuthenticateAMember(t *testing.T) {
	files, err := parseSecret(t, testSecret).WriteTLSFiles(t.TempDir())
	require.NoError(t, err)
	certificate, err := tls.LoadX509KeyPair(files.CertFile, files.KeyFile)
	require.NoError(t, err)
	authority, err := os.ReadFile(files.TrustedCAFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(authority))
	clientConfig := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: roots, ServerName: ServerName}
	require.NoError(t, runTLSHandshake(parseSecret(t, testSecret).NewServerTLSConfig(), clientConfig))
}

func TestSecretFileThatEveryUserCanAccessIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, GenerateSecretFile(path))
	for mode, isValid := range map[os.FileMode]bool{0o400: true, 0o600: true, 0o640: true, 0o644: false, 0o602: false} {
		require.NoError(t, os.Chmod(path, mode))
		if _, err := LoadCredentials(path); isValid {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "chmod o-rwx")
		}
	}
}

func TestOnlyAdjacentStepsOfARotationAcceptEachOther(t *testing.T) {
	newSecret := strings.ToUpper(testSecret)
	steps := []*Credentials{
		parseSecret(t, testSecret),
		parseSecret(t, testSecret[:10]+"\r\n"+testSecret[10:]+"\r\naccept: "+newSecret+"\r\n"),
		parseSecret(t, "\ufeffaccept:"+testSecret+"\n"+newSecret),
		parseSecret(t, newSecret),
	}
	for clientIndex, client := range steps {
		for serverIndex, server := range steps {
			isMACValid := server.VerifyMAC("test", nil, client.ComputeMAC("test", nil)) && client.VerifyMAC("test", nil, server.ComputeMAC("test", nil))
			handshakeError := runTLSHandshake(server.NewServerTLSConfig(), client.NewClientTLSConfig())
			isAdjacent := max(clientIndex-serverIndex, serverIndex-clientIndex) <= 1
			require.Equal(t, []bool{isAdjacent, isAdjacent}, []bool{isMACValid, handshakeError == nil}, "client=%d server=%d", clientIndex, serverIndex)
		}
	}
}
