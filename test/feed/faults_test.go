package feed

import (
	"context"
	"crypto/md5"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/tools/devcluster/devclustertest"
)

var (
	faultRoundCount = flag.Int("fault-rounds", 1, "how often TestFeedMatchesHistoryUnderFaults injects all its faults")
	writerCount     = flag.Int("writers", 8, "number of clients of TestFeedMatchesHistoryUnderFaults")
)

const (
	// A client changes activeKeyCount keys at a time, and leaves most for good after a few changes. A later change of a
	// key would hide that the feed has missed an earlier one.
	activeKeyCount   = 16
	retirementChance = 0.4
	maxThinkTime     = 50 * time.Millisecond
	requestTimeout   = 3 * time.Second
	// stepChangeCount changes are acknowledged during each fault, and after it.
	stepChangeCount = 150
)

// load is a set of clients with their history.
type load struct {
	*harness
	acknowledgedCount atomic.Int64
	stop              func() history
}

func (h *harness) startLoad() *load {
	l := &load{harness: h}
	ctx, cancel := context.WithCancel(h.t.Context())
	var writers sync.WaitGroup
	histories := make([]history, *writerCount)
	clients := []*s3.Client{h.NewS3Client(0), h.NewS3Client(1)}
	for index := range histories {
		writers.Go(func() { histories[index] = l.runWriter(ctx, index, clients) })
	}
	l.stop = func() history {
		cancel()
		writers.Wait()
		merged := history{}
		for _, h := range histories {
			maps.Copy(merged, h)
		}
		return merged
	}
	h.t.Cleanup(func() { l.stop() })
	return l
}

func (l *load) runWriter(ctx context.Context, writerIndex int, clients []*s3.Client) history {
	h, client := history{}, clients[writerIndex%len(clients)]
	var generations [activeKeyCount]int
	for ctx.Err() == nil {
		slot := rand.N(activeKeyCount)
		key := fmt.Sprintf("w%d/a b+%d-%d%s", writerIndex, slot, generations[slot], []string{".png", ".json"}[slot%2])
		c := l.sendChange(client, key, h[key])
		h[key] = append(h[key], c)
		if c.isAcknowledged {
			l.acknowledgedCount.Add(1)
		} else {
			client = clients[rand.N(len(clients))]
		}
		if slot > 1 && rand.Float64() < retirementChance {
			generations[slot]++
		}
		time.Sleep(rand.N(maxThinkTime))
	}
	return h
}

// sendChange updates tags only directly after an acknowledged state, because a failed PUT or DELETE may replace them later.
func (l *load) sendChange(client *s3.Client, key string, previous []change) change {
	ctx, cancel := context.WithTimeout(l.t.Context(), requestTimeout)
	defer cancel()
	var last change
	if len(previous) > 0 {
		last = previous[len(previous)-1]
	}
	c, content := change{kind: kindPut, start: time.Now()}, fmt.Sprint(key, len(previous))
	var err error
	switch choice := rand.N(10); {
	case choice < 4 && last.isAcknowledged && last.kind != kindDelete:
		c.kind, c.etag = kindTag, last.etag
		tags := &types.Tagging{TagSet: []types.Tag{{Key: new("change"), Value: new(fmt.Sprint(len(previous)))}}}
		_, err = client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &l.bucket, Key: &key, Tagging: tags})
	case choice >= 8 && len(previous) > 0:
		c.kind = kindDelete
		_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &l.bucket, Key: &key})
	default:
		c.etag = fmt.Sprintf("%x", md5.Sum([]byte(content)))
		input := &s3.PutObjectInput{Bucket: &l.bucket, Key: &key, Body: strings.NewReader(content)}
		if choice == 4 && len(previous) == 0 {
			input.IfNoneMatch = new("*")
		} else if choice == 4 && last.isAcknowledged && last.kind != kindDelete {
			input.IfMatch = new(`"` + last.etag + `"`)
		}
		_, err = client.PutObject(ctx, input)
	}
	c.end, c.isAcknowledged = time.Now(), err == nil
	return c
}

func (l *load) waitForChanges() {
	l.t.Helper()
	expected := l.acknowledgedCount.Load() + stepChangeCount
	l.WaitUntil("further changes are acknowledged", func() bool { return l.acknowledgedCount.Load() >= expected })
}

// faultRun is a cluster under load with both kinds of consumer.
type faultRun struct {
	*load
	consumer   *consumer
	webhook    *webhook
	killNotify func()
	// servers holds the storage servers that have slots.
	servers []string
}

func (r *faultRun) drawServers(count int) []string {
	rand.Shuffle(len(r.servers), func(a, b int) { r.servers[a], r.servers[b] = r.servers[b], r.servers[a] })
	return slices.Clone(r.servers[:count])
}

// waitForRepair keeps the faults within what the cluster tolerates.
func (r *faultRun) waitForRepair() {
	r.t.Helper()
	r.WaitUntil("all servers vote and have their fragments", func() bool {
		return !slices.ContainsFunc(r.servers, func(name string) bool {
			status, err := admin.GetStorageStatus(r.t.Context(), r.GetAdminAddress(name))
			return err != nil || status.Partitions == 0 || status.VoterPartitions != status.Partitions || status.UnsettledKeys > 0
		})
	})
}

func (r *faultRun) crashServers() {
	names := r.drawServers(4)
	r.Kill(names...)
	r.waitForChanges()
	r.waitForWatermark(r.consumer)
	r.Restart(names...)
}

func (r *faultRun) pauseServers() {
	names := r.drawServers(3)
	r.SendSignal(syscall.SIGSTOP, names...)
	defer r.SendSignal(syscall.SIGCONT, names...)
	r.waitForChanges()
	r.waitForWatermark(r.consumer)
}

func (r *faultRun) wipeDisks() {
	names := r.drawServers(2)
	r.Kill(names...)
	for _, name := range names {
		require.NoError(r.t, os.RemoveAll(r.GetProcess(name).DataDirectory))
	}
	r.Restart(names...)
}

func (r *faultRun) moveSlots() {
	r.RunCommand("dev", "add-node")
	r.Reload()
	added, replaced := r.FilterByRole("storage"), r.drawServers(1)[0]
	r.servers[0] = added[len(added)-1].ID
	r.Kill(replaced)
	r.RunCommand("node", "replace", replaced)
}

// pauseProxy lets the other proxy take over, and then has two owners for the shards of the paused one.
func (r *faultRun) pauseProxy() {
	r.SendSignal(syscall.SIGSTOP, "proxy-0")
	defer r.SendSignal(syscall.SIGCONT, "proxy-0")
	r.waitForChanges()
	r.waitForWatermark(r.consumer)
}

func (r *faultRun) crashProxies() {
	for _, name := range []string{"proxy-1", "proxy-0"} {
		r.Kill(name)
		r.waitForChanges()
		r.Restart(name)
		r.waitForChanges()
	}
}

func (r *faultRun) crashEverything() {
	names := append([]string{"proxy-0", "proxy-1"}, r.servers...)
	r.Kill(append(names, "control-0")...)
	r.Restart("control-0")
	r.Restart(names...)
}

// crashDelivery kills `ecstore notify` while it retries a page that the webhook has not accepted.
func (r *faultRun) crashDelivery() {
	r.webhook.isFailing.Store(true)
	expected := r.webhook.failureCount.Load() + 4
	r.WaitUntil("the webhook has failed", func() bool { return r.webhook.failureCount.Load() >= expected })
	r.waitForChanges()
	r.killNotify()
	r.webhook.isFailing.Store(false)
	r.killNotify = r.startNotify(r.webhook.URL)
}

// listETags returns the objects of the bucket.
func (h *harness) listETags() map[string]string {
	etags := map[string]string{}
	for pages := s3.NewListObjectsV2Paginator(h.s3, &s3.ListObjectsV2Input{Bucket: &h.bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(h.t.Context())
		require.NoError(h.t, err)
		for _, entry := range page.Contents {
			etags[*entry.Key] = strings.Trim(*entry.ETag, `"`)
		}
	}
	return etags
}

func TestFeedMatchesHistoryUnderFaults(t *testing.T) {
	t.Parallel()
	h := newHarness(t, devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "32"}}), "tiles")
	h.putRule(".png")
	r := &faultRun{consumer: h.startConsumer(h.feed), webhook: startWebhook(t), load: h.startLoad()}
	r.killNotify = h.startNotify(r.webhook.URL)
	for _, process := range h.FilterByRole("storage") {
		r.servers = append(r.servers, process.ID)
	}
	for range *faultRoundCount {
		faults := map[string]func(){
			"crashed servers": r.crashServers, "paused servers": r.pauseServers, "wiped disks": r.wipeDisks, "moved slots": r.moveSlots,
			"paused proxy": r.pauseProxy, "crashed proxies": r.crashProxies, "crashed cluster": r.crashEverything, "crashed delivery": r.crashDelivery,
		}
		for name, inject := range faults {
			r.waitForChanges()
			t.Log(time.Now().Format(time.TimeOnly), name)
			inject()
			r.waitForRepair()
		}
	}
	r.waitForChanges()
	changes := r.stop()
	// Repair can still commit a failed change, so the final state is the one that no longer differs after the feed has passed it.
	etags := h.listETags()
	for isStable := false; !isStable; {
		h.waitForWatermark(r.consumer)
		h.waitForStoredCursor()
		events, delivered, previous := r.consumer.getEvents(), r.webhook.getEvents(), etags
		etags = h.listETags()
		isStable = maps.Equal(previous, etags)
		if isStable {
			assert.Empty(t, checkFinalStates(etags, events))
			maps.DeleteFunc(etags, func(key, _ string) bool { return !strings.HasSuffix(key, ".png") })
			assert.Empty(t, checkFinalStates(etags, delivered))
			assert.Empty(t, findUndelivered(events, delivered))
			t.Logf("key_count=%d acknowledged_count=%d event_count=%d delivered_count=%d", len(changes), r.acknowledgedCount.Load(), len(events), len(delivered))
		}
	}
	assert.Empty(t, checkPages(changes, r.consumer.getPages()))
}

// findUndelivered returns the events that the rule selects and the webhook lacks, and those that it has and the rule does not select.
func findUndelivered(events, delivered []feedapi.Event) (differences []string) {
	format := func(event feedapi.Event) string { return fmt.Sprint(event.Key, " ", event.Sequencer) }
	isDelivered := map[string]bool{}
	for _, event := range events {
		if strings.HasSuffix(event.Key, ".png") && (event.Type == feedapi.TypeCreated || event.Type == feedapi.TypeDeleted) {
			isDelivered[format(event)] = false
		}
	}
	for _, event := range delivered {
		if _, isSelected := isDelivered[format(event)]; !isSelected {
			differences = append(differences, "not selected: "+format(event))
		}
		isDelivered[format(event)] = true
	}
	for event, isDelivered := range isDelivered {
		if !isDelivered {
			differences = append(differences, "not delivered: "+event)
		}
	}
	return differences
}
