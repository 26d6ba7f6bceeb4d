package e2e

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/fault"
	"ecstore/internal/base/timeout"
	"ecstore/internal/control/catalog"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// headBucket reaches no storage server.
func (h *harness) headBucket(proxyIndex int, key catalog.AccessKey) int {
	_, err := h.NewS3ClientWithKey(proxyIndex, key.ID, key.Secret).HeadBucket(h.t.Context(), &s3.HeadBucketInput{Bucket: aws.String(bucket)})
	return getStatusCode(err)
}

func TestProxyRefusesWhileItCannotReadAKnownChangeOfTheCatalog(t *testing.T) {
	h := startHarness(t)
	revoked, valid := h.createKey(), h.createKey()
	h.Terminate("proxy-1")
	h.RunCommand("key", "revoke", revoked.ID)
	stopped := h.getServers("any", 0, 1, 2, 3, 4)
	h.Kill(append(stopped, "control-0")...)
	h.startProcess("proxy-1")
	require.Eventually(t, func() bool { return h.headBucket(1, revoked) == http.StatusServiceUnavailable }, waitTimeout, 50*time.Millisecond)
	require.Equal(t, http.StatusOK, h.headBucket(0, valid), "a proxy that has every change")

	h.Restart(stopped...)
	require.Eventually(t, func() bool { return h.headBucket(1, valid) == http.StatusOK }, waitTimeout, 50*time.Millisecond)
	require.NotEqual(t, http.StatusOK, h.headBucket(1, revoked))
}

func TestProxyWithoutTheControlPlaneGetsTheMapFromTheServers(t *testing.T) {
	h := startHarnessWith(t, devclustertest.Options{NodeCount: 15})
	cached := h.readMapVersion("proxy-1")
	h.Terminate("proxy-1")
	h.RunCommand("node", "drain", "storage-0")
	var expected uint64
	require.Eventually(t, func() bool { expected = h.readMapVersion("storage-1"); return expected > cached }, waitTimeout, 50*time.Millisecond)
	h.Kill("control-0")
	h.Restart("proxy-1")
	require.Eventually(t, func() bool { return h.readMapVersion("proxy-1") >= expected }, waitTimeout, 50*time.Millisecond)
}

func (h *harness) readMapVersion(name string) uint64 {
	version, _ := admin.GetMapVersion(h.t.Context(), h.GetAdminAddress(name), name) // The result is 0 after an error.
	return version
}

func TestResumedProxyLooksAtTheLogBeforeItAcceptsAKey(t *testing.T) {
	h := startHarness(t)
	revoked := h.createKey()
	h.SendSignal(syscall.SIGSTOP, "proxy-1")
	h.RunCommand("key", "revoke", revoked.ID)
	h.Kill(append(h.getServers("any", 0, 1, 2, 3, 4), "control-0")...)
	h.SendSignal(syscall.SIGCONT, "proxy-1")
	require.Equal(t, http.StatusServiceUnavailable, h.headBucket(1, revoked))
}

func TestProxyAcceptsNoRevokedKeyWhileItsProbesTimeOut(t *testing.T) {
	h := startHarness(t)
	revoked, valid := h.createKey(), h.createKey()
	h.SendSignal(syscall.SIGSTOP, "proxy-1")
	h.RunCommand("key", "revoke", revoked.ID)
	h.Kill("control-0")
	resume := h.pauseServers(h.getServers("any", 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13)...)
	h.SendSignal(syscall.SIGCONT, "proxy-1")
	require.Equal(t, http.StatusServiceUnavailable, h.headBucket(1, revoked))
	resume()
	require.Eventually(t, func() bool { return h.headBucket(1, valid) == http.StatusOK }, waitTimeout, 50*time.Millisecond)
	require.Equal(t, http.StatusServiceUnavailable, h.headBucket(1, revoked))
}

func TestWritesContinueWithLaggingServersAndNoControlPlane(t *testing.T) {
	h := startHarness(t)
	h.putObject("tile", []byte("old"))
	h.SetFaults(fault.Settings{ReplyDelayMilliseconds: 800}, h.getServers("tile", 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13)...)
	h.Kill("control-0")
	for deadline := time.Now().Add(3 * timeout.CatalogLease); time.Now().Before(deadline); {
		h.putObject("tile", []byte("new"))
	}
	h.requireObject("tile", []byte("new"), "")
}
