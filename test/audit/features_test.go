package audit

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/fault"
)

var bucketKind = flag.String("bucket", "plain", "bucket of TestPromisesHoldUnderFaults: plain, feed, versioned or interval")

var bucketKinds = map[string]Settings{
	"plain":     {},
	"feed":      {HasFeed: true},
	"versioned": {HasFeed: true, IsVersioned: true},
	"interval":  {HasFeed: true, IsVersioned: true, HistoryInterval: 2 * time.Second},
}

const (
	versionedKeyCount = 3
	// maxVersionCount is the number of versions of a key above which its clients only delete, so that the key is often empty.
	maxVersionCount = 6
)

// TestVersionsAndFeedUnderFaults has more servers than a key, each with a flash directory.
func TestVersionsAndFeedUnderFaults(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct {
		name, bucketKind string
		injectInto       func(*cluster)
	}{
		{"Feed", "feed", injectEachFault},
		{"EveryVersion", "versioned", injectEachFault},
		{"HistoryInterval", "interval", injectEachFault},
		{"ClockSkew", "versioned", restartUnderClockSkew},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			requireAllScenarios(t)
			c := startCluster(t, 16, "--flash-quota", "1GiB")
			c.configureBucket(bucketKinds[scenario.bucketKind])
			c.runScenario(scenario.injectInto)
		})
	}
}

// injectEachFault first stays within the tolerated faults, and then crashes each proxy and all servers.
func injectEachFault(c *cluster) {
	for _, phases := range [][2]func(names ...string){
		{c.Kill, c.Restart},
		{func(names ...string) { c.sendSignal(syscall.SIGSTOP, names...) }, func(names ...string) { c.sendSignal(syscall.SIGCONT, names...) }},
		{func(names ...string) { c.setFaults(fault.Settings{BlockOutbound: allPeers}, names...) }, c.clearFaults},
		{c.Kill, func(names ...string) { c.replaceDisks("", names...); c.Restart(names...) }},
	} {
		c.shuffleServers()
		c.logEvent("fail %v", c.servers[:4])
		c.beginFault(func() { phases[0](c.servers[:4]...) })
		time.Sleep(faultDuration)
		phases[1](c.servers[:4]...)
		c.waitUntilRepaired()
	}
	for index := range proxyCount {
		c.shuffleServers()
		c.exceedTolerance(func() {
			undo := c.injectRandomFault(c.servers[:7])
			c.crashProxy(index)
			time.Sleep(c.pickDuration(faultDuration))
			undo()
		})
	}
	c.exceedTolerance(func() {
		c.Kill(c.servers...)
		c.Restart(c.servers...)
	})
	time.Sleep(faultDuration)
}

// restartUnderClockSkew makes changes fail, and the servers that supply their times alternate.
func restartUnderClockSkew(c *cluster) {
	for _, sign := range []int64{1, -1, 0} {
		c.setClockSkew(sign)
		for range 3 {
			names := slices.Clone(c.servers)
			c.shuffleNames(names)
			c.exceedTolerance(func() {
				c.Kill(names[:4]...)
				time.Sleep(c.pickDuration(2 * time.Second))
				c.crashProxy(c.faultRandom.IntN(proxyCount))
				c.Kill(names[4:7]...)
				c.Restart(names[:7]...)
			})
		}
	}
	// On a busy machine, the outages leave so little time between them that the rarest request may not have had an answer.
	c.waitUntil("a restore is answered", func() bool {
		return slices.ContainsFunc(c.GetHistory().Requests, func(r Request) bool { return r.Kind == KindRestore && !r.isRefused() })
	})
}

// configureBucket requires an empty bucket.
func (c *cluster) configureBucket(settings Settings) {
	configureBucket(c.t, c.clients[0], settings)
	if settings.HasFeed {
		c.consumers = []*Consumer{NewConsumer("first"), NewConsumer("second")}
	}
}

func configureBucket(t *testing.T, client *Client, settings Settings) {
	client.Recorder.Settings = settings
	if settings.IsVersioned {
		header := http.Header{}
		if settings.HistoryInterval > 0 {
			header.Set("X-Ecstore-History-Interval", fmt.Sprint(int(settings.HistoryInterval.Seconds())))
		}
		document := "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
		body, err := client.sendBucketRequest(t.Context(), http.MethodPut, url.Values{"versioning": {""}}, header, []byte(document))
		require.NoError(t, err)
		require.NotContains(t, string(body), "<Error>")
	}
	if settings.HasFeed {
		_, err := client.sendBucketRequest(t.Context(), http.MethodPut, url.Values{"x-ecstore-feed": {""}}, nil, []byte("{}"))
		require.NoError(t, err)
	}
}

// useVersionedKey changes or reads a key as a whole, or one of its versions by ID. It prefers the newest ones, whose deletion makes another current.
func (l *load) useVersionedKey() {
	key := pickKey("versioned/", versionedKeyCount)
	entries := ListVersions(l.pickClient, key, 1+rand.N(2*maxVersionCount)).Entries
	if len(entries) == 0 {
		l.writeVersionedKey(key)
		return
	}
	entry := entries[rand.N(1+rand.N(len(entries)))]
	if recent := l.recentVersions[rand.N(len(l.recentVersions))].Swap(&entry); recent != nil {
		l.pickClient().GetObject(recent.Key, GetOptions{VersionID: recent.VersionID})
	}
	switch client, choice := l.pickClient(), rand.N(100); {
	case choice < 25 || len(entries) > maxVersionCount:
		client.DeleteVersion(key, entry.VersionID)
	case choice < 50:
		l.writeVersionedKey(key)
	case choice < 55 && entry.ETag != "":
		client.RestoreVersion(entry)
	case choice < 80:
		client.UpdateVersionTag(key, entry.VersionID)
	default:
		client.UpdateTag(key)
	}
	l.pickClient().GetVersionTags(key, entry.VersionID)
	l.readKey(key, minSmallSize)
}

func (l *load) writeVersionedKey(key string) {
	switch choice := rand.N(100); {
	case choice < 15:
		l.pickClient().DeleteObject(key)
	case choice < 25:
		UploadMultipart(l.pickClient, key, pickSmallSize())
	case choice < 28:
		l.pickClient().PutObject(key, minLargeSize+rand.Int64N(4<<20))
	default:
		l.pickClient().PutObject(key, pickSmallSize())
	}
}

// readAllVersions lists the versions, and reads each one that the listing or a write has named.
func (c *cluster) readAllVersions(client *Client) {
	keysByID := map[string]string{}
	for _, entry := range ListVersions(func() *Client { return client }, "", 1000).Entries {
		keysByID[entry.VersionID] = entry.Key
	}
	for _, r := range c.GetHistory().Requests {
		if r.VersionID != "" {
			keysByID[r.VersionID] = r.Key
		}
	}
	var readers errgroup.Group
	readers.SetLimit(4)
	for id, key := range keysByID {
		readers.Go(func() error {
			client.GetObject(key, GetOptions{VersionID: id})
			return nil
		})
	}
	require.NoError(c.t, readers.Wait())
}

func (l *load) followFeed(consumer *Consumer) {
	switch client, choice := l.pickClient(), rand.N(20); {
	case choice == 0:
		consumer.Resume(client)
	case choice < 5:
		consumer.StoreCursor(client)
	default:
		consumer.ReadPage(client, rand.N(2))
	}
}

// drainFeed follows all other recorded requests. The consumers of the load, and a new one, read until their watermarks have passed those.
func (c *cluster) drainFeed() {
	if !c.Settings.HasFeed {
		return
	}
	end := time.Now()
	consumers := append(c.consumers, NewConsumer("last"))
	for _, consumer := range consumers {
		readUntilWatermark(c.t, consumer, c.pickClient, end)
	}
	// A watermark from a wrong clock does not say when the last event has arrived.
	for c.GetHistory().HasClockSkew && time.Since(end) < waitTimeout &&
		slices.ContainsFunc(Check(c.GetHistory()).Violations, func(violation Violation) bool { return violation.Rule == RuleFeed }) {
		for _, consumer := range consumers {
			for len(consumer.ReadPage(c.pickClient(), 2).Events) > 0 {
			}
		}
	}
	c.logEvent("the feed is read")
}

func readUntilWatermark(t *testing.T, consumer *Consumer, pickClient func() *Client, watermark time.Time) {
	for deadline := time.Now().Add(waitTimeout); ; {
		page := consumer.ReadPage(pickClient(), 1)
		if page.Watermark.After(watermark) {
			return
		}
		require.True(t, time.Now().Before(deadline) && (page.isSuccess() || page.isRefused()), "watermark=%v has not reached %v: %v", page.Watermark, watermark, page)
	}
}
