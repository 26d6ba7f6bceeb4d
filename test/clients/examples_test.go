package clients

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readRendererExample returns the block in language from the section "Two renderers", for the session's bucket.
func (s *session) readRendererExample(language string) string {
	page, err := os.ReadFile("../../docs/user/clients.md")
	require.NoError(s.t, err)
	match := regexp.MustCompile("(?s)## Two renderers\n.*?```" + language + "\n(.*?)```").FindSubmatch(page)
	require.NotNil(s.t, match, "no %s example", language)
	return strings.NewReplacer(`"tiles"`, `"`+s.bucket+`"`, "--bucket tiles", "--bucket "+s.bucket).Replace(string(match[1]))
}

func testAWSRendererExample(t *testing.T, s *session) {
	s.createBucket()
	for _, name := range []string{"first.png", "new.png", "late.png"} {
		s.writeFile(name, []byte(name))
	}
	s.requireFailure("PreconditionFailed", "sh", "-ec", s.readRendererExample("sh"))
	require.Equal(t, map[string]string{"3/1/2.png": formatDigest([]byte("new.png"))}, s.hashObjects(""))
}

func testBoto3RendererExample(t *testing.T, s *session) {
	s.createBucket()
	output := s.runCommand("python3", "-c", "import boto3\ns3 = boto3.client('s3')\n"+s.readRendererExample("python")+`
from concurrent.futures import ThreadPoolExecutor
with ThreadPoolExecutor(8) as renderers:
    list(renderers.map(lambda revision: publish_tile("raced", b"%d" % revision, revision), [3, 9, 1, 8, 2, 7, 4, 6]))
`)
	require.Equal(t, "True\nFalse", output)
	require.Equal(t, map[string]string{"3/1/2.txt": formatDigest([]byte("revision 8")), "raced": formatDigest([]byte("9"))}, s.hashObjects(""))
}
