package clients

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/proxy/s3/sts/oidctest"
)

// configureRole gives both proxies the role "renderer", at their next start.
func (c *testCluster) configureRole(t *testing.T) {
	c.issuer = oidctest.StartIssuer(t)
	roles, err := json.Marshal([]map[string]any{{
		"name": "renderer", "issuer": c.issuer.URL, "audience": oidctest.Audience,
		"claims": map[string][]string{"sub": {"render:*"}}, "access_key_id": c.createKey(t, "--read-only").ID,
	}})
	require.NoError(t, err)
	path := filepath.Join(c.Directory, "roles.json")
	require.NoError(t, os.WriteFile(path, roles, 0o600))
	for _, name := range []string{"proxy-0", "proxy-1"} {
		proxy := c.GetProcess(name)
		proxy.Argv = append(proxy.Argv, "--roles-file", path)
	}
}

// withSession returns a copy of s that signs with the credentials from `aws sts` with arguments.
func (s *session) withSession(arguments ...string) *session {
	command := append([]string{"aws", "sts", "--output", "text", "--query", "Credentials.[AccessKeyId,SecretAccessKey,SessionToken]"}, arguments...)
	fields := strings.Fields(s.runCommand(command...))
	return s.withEnvironment("AWS_ACCESS_KEY_ID="+fields[0], "AWS_SECRET_ACCESS_KEY="+fields[1], "AWS_SESSION_TOKEN="+fields[2])
}

func testAWSSessions(t *testing.T, s *session) {
	s.createBucket()
	s.writeFile("tile", []byte("tile"))
	key := s.cluster.createKey(t, "--bucket", s.bucket)
	owner := s.withEnvironment("AWS_ACCESS_KEY_ID="+key.ID, "AWS_SECRET_ACCESS_KEY="+key.Secret)
	policy := fmt.Sprintf(`{"Statement": {"Effect": "Allow", "Action": ["s3:GetObject", "s3:PutObject"], "Resource": "arn:aws:s3:::%s/12/*"}}`, s.bucket)
	job := owner.withSession("assume-role", "--role-arn", "arn:aws:iam::ecstore:role/self", "--role-session-name", "job-1", "--policy", policy)
	job.callS3API("put-object", "--key", "12/a", "--body", "tile")
	job.requireFailure("AccessDenied", "aws", "s3api", "delete-object", "--bucket", s.bucket, "--key", "12/a")
	require.Contains(t, job.runCommand("aws", "sts", "get-caller-identity"), "assumed-role/"+key.ID+"/job-1")
	presignedURL := job.runCommand("aws", "s3", "presign", "s3://"+s.bucket+"/12/a")
	s.requireGet(presignedURL, 200, "tile")
	s.cluster.RunCommand("key", "revoke", key.ID)
	s.requireGet(presignedURL, 403, "InvalidAccessKeyId")
	s.requireFailure(`Action "GetSessionToken" is not supported`, "aws", "sts", "get-session-token")

	// The CLI exchanges the token by itself, as in a pod of Kubernetes.
	s.writeFile("token", []byte(s.cluster.issuer.SignToken("render:7", nil)+"\n"))
	pod := s.withEnvironment("AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_WEB_IDENTITY_TOKEN_FILE=token", "AWS_ROLE_ARN=arn:aws:iam::ecstore:role/renderer")
	require.Equal(t, "tile", pod.runCommand("aws", "s3", "cp", "s3://"+s.bucket+"/12/a", "-"))
	pod.requireFailure("AccessDenied", "aws", "s3", "cp", "tile", "s3://"+s.bucket+"/12/b")
}
