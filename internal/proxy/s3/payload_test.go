package s3_test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/proxy/s3"
	"ecstore/internal/s3api/checksum"
)

func TestCorruptUploadChangesNothing(t *testing.T) {
	f := newFixture(t)
	for _, size := range []int{5, 3<<20 + 1} {
		data := generateBytes(1, size)
		corrupt := slices.Concat(data[:size-1], []byte{^data[size-1]})
		codes := map[string]string{
			fmt.Sprintf("x-amz-content-sha256: %x", sha256.Sum256(data)):                         "XAmzContentSHA256Mismatch",
			"Content-MD5: " + base64.StdEncoding.EncodeToString(digestBytes(checksum.MD5, data)): "BadDigest",
		}
		for algorithm := checksum.CRC32; algorithm.IsValid(); algorithm++ {
			codes[algorithm.GetHeaderName()+": "+base64.StdEncoding.EncodeToString(digestBytes(algorithm, data))] = "BadDigest"
		}
		for header, code := range codes {
			f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", string(data), header))
			f.requireError(400, code, f.sendSigned("PUT", "/tiles/a", string(corrupt), header))
			f.requireError(400, code, f.sendSigned("PUT", "/tiles/a?tagging", "<Tagging><TagSet/></Tagging>", header))
			f.requireContent("a", data)
		}
	}
	f.requireError(400, "InvalidDigest", f.sendSigned("PUT", "/tiles/a", "", "Content-MD5: AAAA"))
	f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a", "", "x-amz-content-sha256: other"))
}

// sendPartialPut sends the head of a PUT that declares contentLength, followed by body.
func (f *fixture) sendPartialPut(target string, contentLength int64, body string) *net.TCPConn {
	request := f.newRequest("PUT", target, "")
	request.ContentLength = contentLength
	var head bytes.Buffer
	fmt.Fprintf(&head, "PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", target, f.address, contentLength)
	require.NoError(f, signRequest(f, request, time.Now()).Header.Write(&head))
	connection, err := net.Dial("tcp", f.address)
	require.NoError(f, err)
	f.Cleanup(func() { connection.Close() })
	_, err = connection.Write([]byte(head.String() + "\r\n" + body))
	require.NoError(f, err)
	return connection.(*net.TCPConn)
}

func (f *fixture) readResponse(connection net.Conn) response {
	result, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(f, err)
	body, err := io.ReadAll(result.Body)
	require.NoError(f, err)
	return response{result, string(body)}
}

func TestTruncatedUploadChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("old"))
	for _, size := range []int{0, 9, 2 << 20} {
		connection := f.sendPartialPut("/tiles/a", int64(size+1), strings.Repeat("x", size))
		require.NoError(t, connection.CloseWrite())
		f.requireError(400, "IncompleteBody", f.readResponse(connection))
	}
	f.requireContent("a", []byte("old"))
}

func TestStalledUploadTimesOut(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) { config.StallTimeout = time.Second })
	f.requireError(400, "RequestTimeout", f.readResponse(f.sendPartialPut("/tiles/a", 1<<20, "start")))
	require.Zero(t, f.store.CountKeys())
}

func TestOversizedInputIsRefusedBeforeTheBody(t *testing.T) {
	f := newFixture(t)
	f.requireError(400, "EntityTooLarge", f.readResponse(f.sendPartialPut("/tiles/a", 5<<30+1, "")))
	f.requireError(400, "MaxMessageLengthExceeded", f.readResponse(f.sendPartialPut("/tiles/a?tagging", 1<<30, "")))
	f.requireError(400, "InvalidURI", f.sendSigned("GET", "/tiles/a?"+strings.Repeat("a&", 257), ""))
	f.requireError(400, "MetadataTooLarge", f.sendSigned("PUT", "/tiles/a", "", "x-amz-meta-a: "+strings.Repeat("v", 2048)))
}

func TestHeadersAreStoredAsText(t *testing.T) {
	f := newFixture(t)
	headers := []string{"Content-Type: image/png", "Content-Encoding: gzip", "Content-Disposition: inline", "Content-Language: de",
		"Cache-Control: max-age=1", "Expires: Fri, 01 Jan 2100 00:00:00 GMT", "x-amz-meta-mixed-case: Välue"}
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "not gzip", headers...))
	stored := f.sendSigned("GET", "/tiles/a", "")
	require.Equal(t, "not gzip", stored.body)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		require.Equal(t, []string{value}, stored.Header.Values(name))
	}
	f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a?x-amz-meta-a=1%0D%0AExtra:%201", ""))
	f.requireError(400, "InvalidArgument", f.sendSigned("GET", "/tiles/a?response-expires=1%0D%0AExtra:%201", ""))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", ""))
	replaced := f.sendSigned("GET", "/tiles/a", "").Header
	require.Equal(t, []string{"binary/octet-stream", ""}, []string{replaced.Get("Content-Type"), replaced.Get("x-amz-meta-mixed-case")})
}

// Over TLS, the SDK sends STREAMING-UNSIGNED-PAYLOAD-TRAILER.
func TestTrailingChecksumsOverTLS(t *testing.T) {
	serverConfig, clientConfig := getTLSConfigs()
	f := newFixture(t, func(config *s3.Config) { config.TLS = serverConfig })
	f.httpClient.Transport.(*http.Transport).TLSClientConfig = clientConfig
	f.endpoint = "https://" + f.address
	f.client = f.newClient(adminKey)
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		for _, size := range []int{0, 100, 20 << 10, 3 << 20} {
			data := generateBytes(4, size)
			_, err := f.client.PutObject(t.Context(), &awss3.PutObjectInput{
				Bucket: bucket, Key: aws.String("a"), Body: bytes.NewReader(data), ChecksumAlgorithm: algorithm, ContentEncoding: aws.String("gzip"),
			})
			require.NoError(t, err)
			require.Equal(t, "gzip", *f.requireContent("a", data).ContentEncoding)
		}
	}
}

// The SDK's event stream signer produces chunk signatures when it is given no headers.
func TestSignedChunks(t *testing.T) {
	f := newFixture(t)
	sendChunks := func(declaredSize int, modify func(string) string) response {
		now := time.Now()
		request := f.newRequest("PUT", "/tiles/a", "", "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD", fmt.Sprint("x-amz-decoded-content-length: ", declaredSize))
		_, seedText, _ := strings.Cut(signRequest(t, request, now).Header.Get("Authorization"), "Signature=")
		seed, err := hex.DecodeString(seedText)
		require.NoError(t, err)
		signer, body := v4.NewStreamSigner(getCredentials(adminKey), "s3", s3.DefaultRegion, seed), ""
		for _, chunk := range []string{"first ", "second", ""} {
			signature, err := signer.GetSignature(t.Context(), nil, []byte(chunk), now)
			require.NoError(t, err)
			body += fmt.Sprintf("%x;chunk-signature=%x\r\n%s\r\n", len(chunk), signature, chunk)
		}
		// The unknown length nests the body in Transfer-Encoding: chunked.
		request.Body, request.GetBody, request.ContentLength = io.NopCloser(strings.NewReader(modify(body))), nil, -1
		return f.sendRequest(request)
	}
	f.requireError(403, "SignatureDoesNotMatch", sendChunks(12, strings.NewReplacer("second", "sekond").Replace))
	f.requireError(400, "IncompleteBody", sendChunks(12, func(body string) string { return body[:strings.Index(body, "0;chunk")] }))
	f.requireError(400, "IncompleteBody", sendChunks(11, strings.Clone))
	f.requireError(400, "IncompleteBody", sendChunks(13, strings.Clone))
	require.Zero(t, f.store.CountKeys())
	f.requireStatus(200, sendChunks(12, strings.Clone))
	f.requireContent("a", []byte("first second"))
}

func TestTrailerIsVerified(t *testing.T) {
	f := newFixture(t)
	sendTrailer := func(trailer string) response {
		return f.sendSigned("PUT", "/tiles/a", "9\r\n123456789\r\n0\r\n"+trailer+"\r\n", "x-amz-decoded-content-length: 9",
			"x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "x-amz-trailer: x-amz-checksum-crc32")
	}
	f.requireError(400, "BadDigest", sendTrailer("x-amz-checksum-crc32:AAAAAA==\r\n"))
	f.requireError(400, "MalformedTrailerError", sendTrailer(""))
	require.Zero(t, f.store.CountKeys())
	f.requireStatus(200, sendTrailer("x-amz-checksum-crc32:y/Q5Jg==\r\n"))
}
