package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestFourDeadServersAreToleratedAndMoreNeverGiveAWrongAnswer(t *testing.T) {
	h := startHarness(t)
	const key, keyCount = "0", 20
	for i := range keyCount {
		h.putObject(fmt.Sprint(i), generateBody(byte(i), 30_000))
		h.waitUntilComplete(fmt.Sprint(i))
	}
	h.Kill(h.getServers(key, 0, 3, 6, 12)...)
	for i := range keyCount {
		h.requireObject(fmt.Sprint(i), generateBody(byte(i), 30_000), "")
		h.putObject(fmt.Sprint(i), generateBody(byte(i), 31_000))
		h.putTag(1, fmt.Sprint(i), "degraded")
		h.requireObject(fmt.Sprint(i), generateBody(byte(i), 31_000), "state=degraded")
	}
	large := generateBody(1, 12<<20)
	h.putObject("large", large)
	h.requireObject("large", large, "")

	for _, slots := range [][]int{{1}, {2, 4, 5}, {7, 8, 9, 10}} {
		h.Kill(h.getServers(key, slots...)...)
		for i := range keyCount {
			data, _, err := h.tryGet(0, fmt.Sprint(i), "")
			if getStatusCode(err) != http.StatusServiceUnavailable {
				require.NoError(t, err)
				require.Equal(t, generateBody(byte(i), 31_000), data)
			}
			_, err = h.clients[1].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String(bucket), Key: aws.String(fmt.Sprint(i))})
			require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, getStatusCode(err))
		}
		require.Equal(t, http.StatusServiceUnavailable, getStatusCode(h.tryPut(0, key, nil)))
	}
}

func TestUnreachableHoldersGive503AndNever404(t *testing.T) {
	h := startHarness(t)
	const key = "new"
	absent := h.getServers(key, 0, 1)
	h.Kill(absent...)
	h.putObject(key, generateBody(1, 9000))
	h.Kill(h.getServers(key, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13)...)
	h.Restart(absent...)
	_, _, err := h.tryGet(0, key, "")
	require.Equal(t, http.StatusServiceUnavailable, getStatusCode(err))
	_, err = h.clients[0].GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: aws.String(bucket), Key: aws.String(key)})
	require.Equal(t, http.StatusServiceUnavailable, getStatusCode(err))
}

func TestAcknowledgedWritesSurviveTheDeathOfEveryProcess(t *testing.T) {
	h := startHarness(t)
	sizes := []int{0, 100, 50_000, 3 << 20, 11 << 20}
	for round := range byte(2) {
		for _, size := range sizes {
			h.putObject(fmt.Sprint(size), generateBody(round, size))
			h.putTag(1, fmt.Sprint(size), fmt.Sprint(round))
		}
		h.putObject("deleted", generateBody(round, 100))
		h.deleteObject(1, "deleted")
		h.KillAll()
		h.Launch()
		for _, size := range sizes {
			h.requireObject(fmt.Sprint(size), generateBody(round, size), fmt.Sprint("state=", round))
		}
		_, _, err := h.tryGet(0, "deleted", "")
		require.Equal(t, http.StatusNotFound, getStatusCode(err))
	}
}

func TestServersThatMissedAnOverwriteDoNotEnterTheDecode(t *testing.T) {
	h := startHarness(t)
	for _, size := range []int{40_000, uncopiedSize} {
		key := fmt.Sprint("stale-", size)
		h.putObject(key, generateBody(1, size))
		h.waitUntilComplete(key)
		stale := h.getCopyHolderAndOthers(key, 2)
		h.Kill(stale...)
		h.putObject(key, generateBody(2, size))
		h.Restart(stale...)
		for range 20 {
			h.requireObject(key, generateBody(2, size), "")
		}
	}
}
