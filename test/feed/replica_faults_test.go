package feed

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/devcluster/devclustertest"
)

const (
	siteRoundTrip = 80 * time.Millisecond
	observerCount = 4
)

// replicaRun is two clusters under load, with a replicator and readers of the replica.
type replicaRun struct {
	*replication
	// primary has the load and the faults of the source, and replica the faults of the destination.
	primary, replica *faultRun
	link             *link
	killReplicator   func()
	progress         atomic.Pointer[replicaProgress]
}

func newFaultRun(l *load) *faultRun {
	r := &faultRun{load: l}
	for _, process := range l.FilterByRole("storage") {
		r.servers = append(r.servers, process.ID)
	}
	return r
}

// observeKey returns false if the replica gives no answer.
func (r *replicaRun) observeKey(ctx context.Context, client *s3.Client, key string) (o observation, isAnswered bool) {
	isFailing := func(failing struct{ Key string }) bool { return failing.Key == key }
	if progress := r.progress.Load(); progress != nil && progress.ComparedKey == nil && !slices.ContainsFunc(progress.FailingKeys, isFailing) {
		o.watermark = progress.watermark
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	output, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &r.destination.bucket, Key: &key})
	o.end = time.Now()
	if err != nil {
		response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
		return o, hasResponse && response.HTTPStatusCode() == http.StatusNotFound
	}
	tags, err := url.ParseQuery(getTagQuery(output.ResultMetadata))
	o.etag, o.tag = strings.Trim(*output.ETag, `"`), tags.Get("change")
	return o, assert.NoError(r.source.t, err)
}

// startObservers reads the keys of the source's events, mostly recent ones. Each key belongs to one observer.
func (r *replicaRun) startObservers() (stop func() map[string][]observation) {
	ctx, cancel := context.WithCancel(r.source.t.Context())
	var observers sync.WaitGroup
	observers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			if progress, err := r.readProgress(ctx); err == nil {
				r.progress.Store(&progress)
			}
		}
	})
	results := make([]map[string][]observation, observerCount)
	for index := range results {
		results[index] = map[string][]observation{}
		observers.Go(func() {
			for client := r.destination.NewS3Client(index % 2); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				pages := r.primary.consumer.getPages()
				if len(pages) == 0 {
					continue
				}
				for _, event := range pages[len(pages)-1-rand.N(1+rand.N(min(len(pages), 200)))].Events {
					if int(event.Key[1])%observerCount != index || ctx.Err() != nil {
						continue
					}
					if o, isAnswered := r.observeKey(ctx, client, event.Key); isAnswered {
						results[index][event.Key] = append(results[index][event.Key], o)
					}
					time.Sleep(2 * time.Millisecond)
				}
			}
		})
	}
	stop = func() map[string][]observation {
		cancel()
		observers.Wait()
		for _, other := range results[1:] {
			maps.Copy(results[0], other)
		}
		return results[0]
	}
	r.source.t.Cleanup(func() { stop() })
	return stop
}

// waitForReplication returns once further changes have reached the replica.
func (r *replicaRun) waitForReplication() {
	r.primary.waitForChanges()
	now := time.Now()
	r.source.WaitUntil("the replicator has passed the present", func() bool {
		progress := r.progress.Load()
		return progress != nil && progress.watermark.After(now)
	})
}

func (r *replicaRun) crashReplicator() {
	r.killReplicator()
	r.primary.waitForChanges()
	r.killReplicator = r.startReplicator()
}

// delayRequests delivers the writes of a killed replicator after its successor has written newer states.
func (r *replicaRun) delayRequests() {
	r.waitForReplication()
	expectedCount, release := r.link.heldCount.Load()+8, r.link.holdRequests()
	r.source.WaitUntil("the link holds requests", func() bool { return r.link.heldCount.Load() >= expectedCount })
	r.killReplicator()
	r.link.admitNewConnections()
	r.primary.waitForChanges()
	r.killReplicator = r.startReplicator()
	r.waitForReplication()
	release()
}

func (r *replicaRun) runTwoReplicators() {
	defer r.startReplicator()()
	r.waitForReplication()
}

func (r *replicaRun) crashReplicaServers() {
	names := r.replica.drawServers(4)
	r.destination.Kill(names...)
	r.waitForReplication()
	require.NoError(r.source.t, os.RemoveAll(r.destination.GetProcess(names[0]).DataDirectory))
	r.destination.Restart(names...)
}

func (r *replicaRun) crashReplicaProxy() {
	r.destination.Kill("proxy-0")
	r.waitForReplication()
	r.destination.Restart("proxy-0")
}

func TestReplicaMatchesHistoryUnderFaults(t *testing.T) {
	t.Parallel()
	options := devclustertest.Options{Arguments: []string{"--partitions", "16"}}
	source, destination := newHarness(t, devclustertest.Start(t, options), "tiles"), newHarness(t, devclustertest.Start(t, options), "tiles")
	require.NoError(t, source.feed.Enable(t.Context(), 0))
	events := source.startConsumer(source.feed)
	r := &replicaRun{
		replication: newReplication(source, destination), link: startLink(t, destination.Endpoints, siteRoundTrip),
		primary: newFaultRun(source.startLoad()), replica: newFaultRun(&load{harness: destination}),
	}
	r.primary.consumer, r.destinationLocation = events, formatLocation(r.link.addresses, "tiles")
	stopObservers := r.startObservers()
	r.primary.waitForChanges()
	r.killReplicator = r.startReplicator()
	r.waitForReplication()
	for range *faultRoundCount {
		for _, fault := range []struct {
			name   string
			inject func()
		}{
			{"crashed replicator", r.crashReplicator}, {"delayed requests", r.delayRequests}, {"crashed replica servers", r.crashReplicaServers},
			{"two replicators", r.runTwoReplicators}, {"crashed source servers", r.primary.crashServers}, {"crashed replica proxy", r.crashReplicaProxy},
			{"crashed replica", r.replica.crashEverything}, {"crashed source", r.primary.crashEverything},
		} {
			r.primary.waitForChanges()
			t.Log(time.Now().Format(time.TimeOnly), fault.name)
			fault.inject()
			r.primary.waitForRepair()
			r.replica.waitForRepair()
		}
	}
	r.primary.waitForChanges()
	changes := r.primary.stop()
	// Repair can still commit a failed change, so the final state is the one that no longer differs after its replication.
	for objects, previous := source.readObjects(), map[string]string(nil); !maps.Equal(objects, previous); {
		r.waitUntilCurrent()
		replicated := destination.readObjects()
		objects, previous = source.readObjects(), objects
		if maps.Equal(objects, previous) {
			assert.Equal(t, objects, replicated)
		}
	}
	observations, observationCount, claimCount := stopObservers(), 0, 0
	for key, sequence := range observations {
		observationCount += len(sequence)
		for _, o := range sequence {
			if changes[key][0].end.Before(o.watermark) {
				claimCount++
			}
		}
	}
	t.Logf("key_count=%d acknowledged_count=%d observation_count=%d, of which %d follow a watermark", len(changes), r.primary.acknowledgedCount.Load(), observationCount, claimCount)
	assert.Positive(t, claimCount)
	assert.Empty(t, checkReplica(changes, observations))
}
