package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
)

func TestLaggingServersWithUnfinishedFragmentsDoNotFailReads(t *testing.T) {
	h := startHarness(t)
	const key = "hot"
	first := generateBody(1, 20_000)
	h.putObject(key, first)
	h.waitUntilComplete(key)
	for _, slots := range [][]int{{0, 1, 2}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}} {
		for range 5 {
			h.landUnfinished(key, generateBody(2, len(first)), slots...)
		}
		h.requireObject(key, first, "")
	}

	// The whole copy lags too, so the reads decode.
	impaired := h.getCopyHolderAndOthers(key, 4)
	h.SetFaults(fault.Settings{ReplyDelayMilliseconds: 60_000}, impaired[:3]...)
	for seed := range byte(20) {
		h.requireObject(key, first, "")
		first = generateBody(10+seed, len(first))
		h.putObject(key, first)
	}
	h.Kill(impaired[3])
	h.requireObject(key, first, "")
}

func TestMetadataNewerThanUnfinishedDataSelectsTheDurableVersion(t *testing.T) {
	h := startHarness(t)
	for _, size := range []int{20_000, uncopiedSize} {
		h.checkMetadataNewerThanUnfinishedData(fmt.Sprint("tagged-", size), size)
		h.SetFaults(fault.Settings{}, "proxy-1")
	}
}

func (h *harness) checkMetadataNewerThanUnfinishedData(key string, size int) {
	first := generateBody(1, size)
	h.putObject(key, first)
	h.waitUntilComplete(key)

	h.putTag(0, key, "before")
	h.landUnfinished(key, generateBody(2, len(first)), 0, 1, 2, 3, 4)
	h.requireObject(key, first, "state=before")

	missing := h.getServers(key, 0, 5)
	h.SetFaults(fault.Settings{BlockInbound: []string{fault.AllPeers}}, missing...)
	h.putTag(1, key, "after")
	h.SetFaults(fault.Settings{}, missing...)
	h.requireObject(key, first, "state=after")

	// The tags of the old version are now newer than the clock of the proxy that overwrites it.
	h.SetFaults(fault.Settings{ClockSkewMilliseconds: 300_000}, "proxy-1")
	h.putTag(1, key, "future")
	h.requireObject(key, first, "state=future")
	second := generateBody(3, len(first))
	h.putObject(key, second)
	h.requireObject(key, second, "")
}

func TestOperationsAfterAWriteFromTheFutureAreVisible(t *testing.T) {
	h := startHarnessWithCache(t)
	const key = "skewed"
	h.SetFaults(fault.Settings{ClockSkewMilliseconds: 300_000}, "proxy-1")
	require.NoError(t, h.tryPut(1, key, generateBody(1, 5000)))
	h.putTag(1, key, "future")
	h.requireObject(key, generateBody(1, 5000), "state=future")
	h.putTag(0, key, "present")
	h.requireObject(key, generateBody(1, 5000), "state=present")
	h.putObject(key, generateBody(2, 5000))
	h.requireObject(key, generateBody(2, 5000), "")
	h.deleteObject(0, key)
	for proxyIndex := range h.clients {
		_, _, err := h.tryGet(proxyIndex, key, "")
		require.Equal(t, http.StatusNotFound, getStatusCode(err))
	}
}
