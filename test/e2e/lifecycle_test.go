package e2e

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/fault"
	"ecstore/internal/control/usage"
)

const day = 24 * time.Hour

// putExpiryRules makes the objects under aged/ expire after a day, and those with the tag state=stale
// at once. The ID of a rule is random, so every call starts a pass.
func (h *harness) putExpiryRules() {
	_, err := h.clients[0].PutBucketLifecycleConfiguration(h.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: aws.String(bucket), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{
			{Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: aws.String("aged/")}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(1)}},
			{
				Status: types.ExpirationStatusEnabled, Expiration: &types.LifecycleExpiration{Date: new(time.Unix(0, 0))},
				Filter: &types.LifecycleRuleFilter{Tag: &types.Tag{Key: aws.String("state"), Value: aws.String("stale")}},
			},
		}},
	})
	require.NoError(h.t, err)
}

func (h *harness) tryPutTagged(key, tags string) error {
	_, err := h.clients[0].PutObject(h.t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucket), Key: &key, Body: strings.NewReader("tile"), Tagging: &tags})
	return err
}

func (h *harness) putTagged(prefix string, count int, tags string) (keys []string) {
	var writers errgroup.Group
	for index := range count {
		key := fmt.Sprintf("%s%02d", prefix, index)
		keys = append(keys, key)
		writers.Go(func() error { return h.tryPutTagged(key, tags) })
	}
	require.NoError(h.t, writers.Wait())
	return keys
}

// sumMetric returns the sum of one series over the processes.
func (h *harness) sumMetric(series string, names ...string) (sum float64) {
	for _, name := range names {
		response, err := http.Get("http://" + h.GetAdminAddress(name) + "/metrics")
		require.NoError(h.t, err)
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if text, isFound := strings.CutPrefix(lines.Text(), "ecstore_"+series+" "); isFound {
				value, err := strconv.ParseFloat(text, 64)
				require.NoError(h.t, err)
				sum += value
			}
		}
		response.Body.Close()
	}
	return sum
}

// requireKeysAfterPass starts a pass, waits until the servers have finished it, and compares the listing.
func (h *harness) requireKeysAfterPass(servers, expected []string) {
	h.t.Helper()
	passCounts := map[string]float64{}
	for _, name := range servers {
		passCounts[name] = h.sumMetric("lifecycle_passes_total", name)
	}
	h.putExpiryRules()
	require.EventuallyWithT(h.t, func(t *assert.CollectT) {
		for name, before := range passCounts {
			require.Greater(t, h.sumMetric("lifecycle_passes_total", name), before, name)
		}
	}, waitTimeout, 100*time.Millisecond)
	page, err := h.clients[0].ListObjectsV2(h.t.Context(), &s3.ListObjectsV2Input{Bucket: aws.String(bucket)})
	require.NoError(h.t, err)
	var actual []string
	for _, entry := range page.Contents {
		actual = append(actual, *entry.Key)
	}
	require.ElementsMatch(h.t, expected, actual)
}

func TestExpiryFollowsTheServersClocksWithFourServersDown(t *testing.T) {
	h, servers := startHarness(t), formatServerNames(0, 14)
	h.SetFaults(fault.Settings{ClockSkewMilliseconds: -400 * day.Milliseconds()}, "proxy-0", "storage-0")
	h.SetFaults(fault.Settings{ClockSkewMilliseconds: 400 * day.Milliseconds()}, "storage-1")
	aged, kept := h.putTagged("aged/", 60, ""), h.putTagged("kept/", 10, "state=fresh")
	h.putTagged("stale/", 60, "state=stale")
	h.waitUntilSettled(servers...)
	h.requireKeysAfterPass(servers, append(aged, kept...))
	require.EqualValues(t, 60, h.sumMetric("lifecycle_expired_objects_total", servers...))

	h.Kill(servers[:4]...)
	h.SetFaults(fault.Settings{ClockSkewMilliseconds: 3 * day.Milliseconds()}, servers[4:]...)
	kept = append(kept, h.putTagged("aged/", 10, "")...)
	_, err := h.clients[0].CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: aws.String(bucket), Key: &aged[10], CopySource: aws.String(bucket + "/" + aged[10]), MetadataDirective: types.MetadataDirectiveReplace,
	})
	require.NoError(t, err)
	_, err = h.clients[0].PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucket), Key: &aged[11], Body: strings.NewReader("next"), IfMatch: aws.String("*")})
	require.NoError(t, err)
	h.putTag(0, aged[12], "fresh")
	kept = append(kept, aged[10:12]...)
	h.requireKeysAfterPass(servers[4:], kept)
	require.Equal(t, usage.Bucket{Objects: 22, Bytes: 22 * 4}, h.GetUsage(bucket))
}

// Each writer makes an object expire, and takes it out of the rule at about the time of its deletion.
func TestExpiryKeepsOverwrittenAndRetaggedObjects(t *testing.T) {
	const writerCount, minRaceCount = 48, 30
	h, servers := startHarness(t), formatServerNames(0, 14)
	h.SetFaults(fault.Settings{ReplyDelayMilliseconds: 20}, servers...)
	var saved sync.Map
	var writers errgroup.Group
	finished := make(chan struct{})
	stopWriters := sync.OnceValue(func() error { close(finished); return writers.Wait() })
	defer stopWriters()
	for writer := range writerCount {
		writers.Go(func() error {
			for round := 0; ; round++ {
				key := fmt.Sprint(writer, "/", round)
				err := h.tryPutTagged(key, "state=stale")
				if err != nil {
					return err
				}
				select {
				case <-finished:
					return nil
				case <-time.After(rand.N(600 * time.Millisecond)):
				}
				if writer%3 == 0 {
					err = h.tryPutTagged(key, "")
				} else {
					_, err = h.clients[1].DeleteObjectTagging(t.Context(), &s3.DeleteObjectTaggingInput{Bucket: aws.String(bucket), Key: &key})
				}
				if status := getStatusCode(err); status == http.StatusOK {
					saved.Store(key, true)
				} else if writer%3 == 0 || status != http.StatusNotFound && status != http.StatusServiceUnavailable {
					return err
				}
			}
		})
	}
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "too few deletions have raced with a change")
		h.putExpiryRules()
		if min(h.sumMetric("lifecycle_changed_objects_total", servers...), h.sumMetric("lifecycle_expired_objects_total", servers...)) >= minRaceCount {
			break
		}
	}
	require.NoError(t, stopWriters())
	h.SetFaults(fault.Settings{}, servers...)
	for key := range saved.Range {
		h.requireObject(key.(string), []byte("tile"), "")
	}
}
