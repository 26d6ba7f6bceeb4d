package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/client"
)

func (h *harness) fetchStatusCode(url string) int {
	response, err := http.Get(url)
	require.NoError(h.t, err)
	require.NoError(h.t, response.Body.Close())
	return response.StatusCode
}

func (h *harness) createKey(flags ...string) (key catalog.AccessKey) {
	require.NoError(h.t, json.Unmarshal([]byte(h.RunCommand(append([]string{"key", "create", "--json"}, flags...)...)), &key))
	return key
}

func TestAccessControl(t *testing.T) {
	h := startHarness(t)
	h.checkProfilesRequireTheToken()
	h.checkRestoreKeepsNewerChanges()
}

func (h *harness) checkProfilesRequireTheToken() {
	token := strings.TrimSpace(h.RunCommand("profile-token"))
	for _, name := range []string{"proxy-0", "storage-0", "control-0"} {
		for _, path := range []string{"", "heap", "profile", "trace", "symbol"} {
			for _, userInfo := range []string{"", ":@", ":wrong@"} {
				require.Equal(h.t, http.StatusUnauthorized, h.fetchStatusCode("http://"+userInfo+h.GetAdminAddress(name)+"/debug/pprof/"+path))
			}
		}
		require.Equal(h.t, http.StatusOK, h.fetchStatusCode("http://:"+token+"@"+h.GetAdminAddress(name)+"/debug/pprof/heap"))
	}
}

func (h *harness) checkRestoreKeepsNewerChanges() {
	t, ctx, backup := h.t, h.t.Context(), filepath.Join(h.t.TempDir(), "backup")
	setACL := func(acl types.BucketCannedACL) {
		_, err := h.clients[0].PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: aws.String(bucket), ACL: acl})
		require.NoError(t, err)
	}
	revokedKey := h.createKey()
	setACL(types.BucketCannedACLPublicRead)
	h.RunCommand("control", "backup", backup)

	h.RunCommand("key", "revoke", revokedKey.ID)
	setACL(types.BucketCannedACLPrivate)
	_, err := h.clients[0].CreateBucket(ctx, &s3.CreateBucketInput{Bucket: aws.String("newer")})
	require.NoError(t, err)
	newerKey := h.createKey("--bucket", "newer/contractor", "--expires", "1h")
	_, err = h.NewS3ClientWithKey(1, newerKey.ID, newerKey.Secret).
		PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String("newer"), Key: aws.String("contractor/a"), Body: strings.NewReader("data")})
	require.NoError(t, err)
	expectedKeys := h.RunCommand("key", "list", "--json")

	h.Kill("control-0", "proxy-1")
	require.NoError(t, os.RemoveAll(filepath.Join(h.GetProcess("control-0").DataDirectory, "etcd")))
	require.NoError(t, os.Remove(filepath.Join(h.GetProcess("proxy-1").DataDirectory, client.CacheFileName)))
	h.Restart("control-0")
	h.RunCommand("control", "restore", backup)
	h.Restart("proxy-1")
	require.Equal(t, expectedKeys, h.RunCommand("key", "list", "--json"))
	for proxyIndex, endpoint := range h.Endpoints {
		// Only a proxy that has adopted the restored catalog reports a bucket as missing.
		require.Eventually(t, func() bool { return h.fetchStatusCode(endpoint+"/favicon.ico") == http.StatusNotFound }, waitTimeout, 50*time.Millisecond)
		headObject := func(accessKey catalog.AccessKey, key string) int {
			_, err := h.NewS3ClientWithKey(proxyIndex, accessKey.ID, accessKey.Secret).HeadObject(ctx, &s3.HeadObjectInput{Bucket: aws.String("newer"), Key: &key})
			return getStatusCode(err)
		}
		require.Equal(t, http.StatusOK, headObject(newerKey, "contractor/a"))
		require.Equal(t, http.StatusForbidden, headObject(newerKey, "other"))
		require.Equal(t, http.StatusForbidden, headObject(revokedKey, "contractor/a"))
		require.Equal(t, http.StatusForbidden, h.fetchStatusCode(endpoint+"/"+bucket))
	}
}
