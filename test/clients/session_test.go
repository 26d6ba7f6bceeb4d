package clients

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

const (
	commandTimeout = 5 * time.Minute
	// multipartSize gives three parts at the aws CLI's part size of 8 MiB.
	multipartSize = 17<<20 + 123
)

// unusualNames need escaping in a URL, a signature or a listing, and are valid file names.
var unusualNames = []string{"a b.png", "a+b.png", "100%25.png", "q?x=1&y#z", "<tag>'\".xml", "~!$(*),;=@[]", "zürich/地図 🗺.png"}

// session runs clients with an empty home directory and an environment that inherits only PATH.
type session struct {
	transport
	t           *testing.T
	cluster     *testCluster
	bucket      string
	directory   string
	environment []string
	// sdk prepares and verifies objects independently of the client under test.
	sdk *s3.Client
}

func newSession(t *testing.T, cluster *testCluster, transport transport) *session {
	bucket := strings.ToLower(strings.ReplaceAll(t.Name(), "/", "-"))
	s := &session{transport: transport, t: t, cluster: cluster, bucket: bucket, directory: t.TempDir(), sdk: cluster.NewS3Client(0)}
	addressingStyle := "path"
	if s.isVirtualHosted {
		addressingStyle = "virtual"
		t.Cleanup(func() {
			_, found := cluster.tunneledHosts.Load(bucket + "." + domain + ":443")
			require.True(t, found || t.Failed(), "the client sent no virtual-hosted request")
		})
	}
	s.writeFile(".aws/config", []byte("[default]\ns3 =\n  addressing_style = "+addressingStyle+"\n"))
	scheme, host, _ := strings.Cut(s.endpoint, "://")
	s.environment = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + s.directory, "TMPDIR=" + s.directory, "LC_ALL=C.UTF-8",
		"http_proxy=" + cluster.tunnelURL, "https_proxy=" + cluster.tunnelURL, "no_proxy=127.0.0.1",
		"AWS_EC2_METADATA_DISABLED=true", "CPL_AWS_AUTODETECT_EC2=NO",
		"AWS_ACCESS_KEY_ID=" + cluster.AccessKey, "AWS_SECRET_ACCESS_KEY=" + cluster.SecretKey, "AWS_DEFAULT_REGION=" + cluster.Region,
		// The aws CLI and boto3. With one attempt, no retry hides a server error.
		"AWS_ENDPOINT_URL=" + s.endpoint, "AWS_CA_BUNDLE=" + cluster.certificateFile, "AWS_MAX_ATTEMPTS=1", "AWS_PAGER=",
		// rclone.
		"RCLONE_CONFIG_STORE_TYPE=s3", "RCLONE_CONFIG_STORE_PROVIDER=Other", "RCLONE_CONFIG_STORE_ENV_AUTH=true",
		"RCLONE_CONFIG_STORE_ENDPOINT=" + s.endpoint, "RCLONE_CONFIG_STORE_FORCE_PATH_STYLE=" + strconv.FormatBool(!s.isVirtualHosted),
		"RCLONE_CA_CERT=" + cluster.certificateFile, "RCLONE_RETRIES=1", "RCLONE_LOW_LEVEL_RETRIES=1",
		// GDAL.
		"AWS_S3_ENDPOINT=" + host, "AWS_HTTPS=" + strconv.FormatBool(scheme == "https"),
		"AWS_VIRTUAL_HOSTING=" + strconv.FormatBool(s.isVirtualHosted), "CURL_CA_BUNDLE=" + cluster.certificateFile,
	}
	return s
}

// withEnvironment returns a copy of s in which the NAME=VALUE variables take precedence.
func (s *session) withEnvironment(variables ...string) *session {
	changed := *s
	changed.environment = slices.Concat(s.environment, variables)
	return &changed
}

// withNewKey returns a copy of s that signs with a key from `ecstore key create` with flags.
func (s *session) withNewKey(flags ...string) *session {
	key := s.cluster.createKey(s.t, flags...)
	return s.withEnvironment("AWS_ACCESS_KEY_ID="+key.ID, "AWS_SECRET_ACCESS_KEY="+key.Secret)
}

func (s *session) execute(argv []string) (output, errorOutput string, err error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), commandTimeout)
	defer cancel()
	var errorBuffer bytes.Buffer
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Dir, command.Env, command.Stderr = s.directory, s.environment, &errorBuffer
	outputBytes, err := command.Output()
	return string(outputBytes), errorBuffer.String(), err
}

// runCommand returns the trimmed standard output of a command that must succeed.
func (s *session) runCommand(argv ...string) string {
	s.t.Helper()
	output, errorOutput, err := s.execute(argv)
	require.NoError(s.t, err, "%q:\n%s%s", argv, output, errorOutput)
	return strings.TrimSpace(output)
}

// requireFailure runs a command that must fail and print expectedMessage.
func (s *session) requireFailure(expectedMessage string, argv ...string) {
	s.t.Helper()
	output, errorOutput, err := s.execute(argv)
	require.Error(s.t, err, "%q:\n%s%s", argv, output, errorOutput)
	require.Contains(s.t, errorOutput, expectedMessage, "%q", argv)
}

func (s *session) createBucket() {
	_, err := s.sdk.CreateBucket(s.t.Context(), &s3.CreateBucketInput{Bucket: &s.bucket})
	require.NoError(s.t, err)
}

// formatPublicPolicy returns a bucket policy that opens the keys under public/ to anonymous reads.
func (s *session) formatPublicPolicy() string {
	return `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::` + s.bucket + `/public/*"}]}`
}

func (s *session) formatObjectURL(key string) string {
	if s.isVirtualHosted {
		return "https://" + s.bucket + "." + domain + "/" + key
	}
	return s.endpoint + "/" + s.bucket + "/" + key
}

// sendRequest sends an unsigned request, as a browser does.
func (s *session) sendRequest(method, rawURL string, header http.Header) (*http.Response, string) {
	request, err := http.NewRequestWithContext(s.t.Context(), method, rawURL, nil)
	require.NoError(s.t, err)
	request.Header = header
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: s.cluster.roots}}
	if request.URL.Hostname() != "127.0.0.1" {
		transport.Proxy = func(*http.Request) (*url.URL, error) { return url.Parse(s.cluster.tunnelURL) }
	}
	response, err := (&http.Client{Transport: transport}).Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response, string(body)
}

func (s *session) requireGet(rawURL string, expectedStatus int, expectedText string) {
	s.t.Helper()
	response, body := s.sendRequest(http.MethodGet, rawURL, http.Header{})
	require.Equal(s.t, expectedStatus, response.StatusCode, body)
	require.Contains(s.t, body, expectedText)
}

func (s *session) writeFile(name string, content []byte) {
	path := filepath.Join(s.directory, name)
	require.NoError(s.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(s.t, os.WriteFile(path, content, 0o600))
}

// writeRandomFile writes size bytes that depend only on name.
func (s *session) writeRandomFile(name string, size int) []byte {
	content := make([]byte, size)
	rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(content)
	s.writeFile(name, content)
	return content
}

// writeTree fills directory with tiles, an empty file and unusualNames.
func (s *session) writeTree(directory string) {
	for index := range 24 {
		s.writeRandomFile(fmt.Sprintf("%s/3/%d/%d.png", directory, index/8, index%8), index*index*300)
	}
	for _, name := range unusualNames {
		s.writeRandomFile(directory+"/"+name, 1000)
	}
}

func formatDigest(content []byte) string {
	return fmt.Sprintf("%d bytes, SHA-256 %x", len(content), sha256.Sum256(content))
}

// hashFiles returns the digest of each file below directory, by relative path.
func (s *session) hashFiles(directory string) map[string]string {
	digests, root := map[string]string{}, os.DirFS(filepath.Join(s.directory, directory))
	require.NoError(s.t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(root, path)
		digests[path] = formatDigest(content)
		return err
	}))
	return digests
}

// hashObjects returns the digest of each object under prefix, by the rest of its key.
func (s *session) hashObjects(prefix string) map[string]string {
	listing, err := s.sdk.ListObjectsV2(s.t.Context(), &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &prefix})
	require.NoError(s.t, err)
	digests := map[string]string{}
	for _, entry := range listing.Contents {
		object, err := s.sdk.GetObject(s.t.Context(), &s3.GetObjectInput{Bucket: &s.bucket, Key: entry.Key})
		require.NoError(s.t, err)
		content, err := io.ReadAll(object.Body)
		require.NoError(s.t, err)
		require.NoError(s.t, object.Body.Close())
		digests[strings.TrimPrefix(*entry.Key, prefix)] = formatDigest(content)
	}
	return digests
}

func (s *session) headObject(key string) *s3.HeadObjectOutput {
	output, err := s.sdk.HeadObject(s.t.Context(), &s3.HeadObjectInput{Bucket: &s.bucket, Key: &key})
	require.NoError(s.t, err)
	return output
}

func (s *session) requireNoBucket() {
	_, err := s.sdk.HeadBucket(s.t.Context(), &s3.HeadBucketInput{Bucket: &s.bucket})
	require.ErrorContains(s.t, err, "StatusCode: 404")
}
