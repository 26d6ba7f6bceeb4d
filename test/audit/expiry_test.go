package audit

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
)

// expiredValue is the tag value of the objects that the rule of putExpiryRule deletes.
const expiredValue = "expired"

// putExpiryRule starts a pass, because each call gives the rule a new ID.
func (c *cluster) putExpiryRule() error {
	client := c.pickClient()
	_, err := client.S3.PutBucketLifecycleConfiguration(c.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &client.Bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Expiration: &types.LifecycleExpiration{Date: new(time.Unix(0, 0))},
			Filter: &types.LifecycleRuleFilter{Tag: &types.Tag{Key: aws.String(valueName), Value: aws.String(expiredValue)}},
		}}},
	})
	return err
}

func (c *Client) putExpiredObject(key string) *Request {
	r := newWrite(key, pickSmallSize(), Condition{})
	r.Value = expiredValue
	return c.recordPut(r)
}

// exemptions are the changes that take the object of the write put out of the rule.
var exemptions = map[string]func(client *Client, put *Request) *Request{
	"overwrite": func(c *Client, put *Request) *Request { return c.PutObject(put.Key, pickSmallSize()) },
	"conditional overwrite": func(c *Client, put *Request) *Request {
		return c.PutObjectIf(put.Key, pickSmallSize(), Condition{IfMatch: put.ETag})
	},
	"create": func(c *Client, put *Request) *Request {
		return c.PutObjectIf(put.Key, pickSmallSize(), Condition{IfNoneMatch: "*"})
	},
	"tag update":              func(c *Client, put *Request) *Request { return c.UpdateTag(put.Key) },
	"self-copy":               func(c *Client, put *Request) *Request { return c.UpdateMetadata(put.Key, "") },
	"self-copy with checksum": (*Client).updateMetadataAndChecksum,
}

func (c *Client) updateMetadataAndChecksum(put *Request) *Request {
	r := &Request{Kind: KindMetadata, Key: put.Key, Value: generateValue()}
	return c.recordCopy(r, &s3.CopyObjectInput{
		CopySource: aws.String(c.Bucket + "/" + put.Key), TaggingDirective: types.TaggingDirectiveReplace, Tagging: r.formatTagging(),
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32c,
	})
}

// expiryRace writes objects that are expired at once, and takes each out of the rule at about the time of its deletion.
// The order rule has no deletion without a request, so the race is checked by its final state.
type expiryRace struct {
	*cluster
	mutex sync.Mutex
	// exempted has the acknowledged exemption of each key, and mayRemain the keys with a refused one.
	exempted  map[string]*Request
	mayRemain map[string]bool
	// statusCounts is indexed by the name and the status of an exemption.
	statusCounts map[string]int
}

func startExpiryRace(c *cluster) (_ *expiryRace, stop func()) {
	e := &expiryRace{cluster: c, exempted: map[string]*Request{}, mayRemain: map[string]bool{}, statusCounts: map[string]int{}}
	workers := newWorkerGroup()
	// The rule cannot be stored while the control plane or the chosen proxy is down.
	workers.startWorkers(1, 200*time.Millisecond, func() { _ = c.putExpiryRule() })
	for name := range exemptions {
		workers.startWorkers(8, 200*time.Millisecond, func() { e.raceOneKey(name, sleepUntilExpiryIsLikely) })
	}
	// On a busy machine a pass takes longer than that sleep, and these outcomes would not occur.
	for _, name := range []string{"create", "tag update"} {
		workers.startWorkers(2, 200*time.Millisecond, func() { e.raceOneKey(name, e.waitUntilExpired) })
	}
	return e, workers.stopWorkers
}

func sleepUntilExpiryIsLikely(string) { time.Sleep(rand.N(600 * time.Millisecond)) }

// waitUntilExpired records no request, because the history cannot explain the deletion.
func (e *expiryRace) waitUntilExpired(key string) {
	for start := time.Now(); time.Since(start) < waitTimeout; time.Sleep(200 * time.Millisecond) {
		client := e.pickClient()
		_, err := client.S3.HeadObject(e.t.Context(), &s3.HeadObjectInput{Bucket: &client.Bucket, Key: &key})
		if _, isMissing := errors.AsType[*types.NotFound](err); isMissing {
			return
		}
		_ = e.putExpiryRule() // The worker that starts the passes may have stopped.
	}
}

func (e *expiryRace) raceOneKey(name string, wait func(key string)) {
	// Some races leave a key to repair, so the backlogs empty only once the races stop.
	if start := e.repairWaitStart.Load(); start != nil && time.Since(*start) > 2*faultDuration {
		return
	}
	put := e.pickClient().putExpiredObject(strings.ReplaceAll(name, " ", "-") + "/" + generateValue())
	if !put.isSuccess() {
		return
	}
	wait(put.Key)
	r := exemptions[name](e.pickClient(), put)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.statusCounts[fmt.Sprint(name, " ", r.Status)]++
	if r.isSuccess() {
		e.exempted[r.Key] = r
	} else if r.isRefused() {
		e.mayRemain[r.Key] = true
	}
}

// requireFinalState waits until expiry has deleted every other object, and reads the exempted ones without four servers.
func (e *expiryRace) requireFinalState() {
	e.t.Logf("RESULT exemptions=%v", e.statusCounts)
	for name := range exemptions {
		require.Positive(e.t, e.statusCounts[name+" 200"], name)
	}
	require.Positive(e.t, e.statusCounts["tag update 404"], "no object expired before its tag update")
	e.waitUntilRepaired()
	require.EventuallyWithT(e.t, func(t *assert.CollectT) {
		require.NoError(t, e.putExpiryRule())
		for _, entry := range e.listAllObjects() {
			require.True(t, e.exempted[entry.Key] != nil || e.mayRemain[entry.Key], "key=%s has not expired", entry.Key)
		}
	}, waitTimeout, time.Second)
	e.shuffleServers()
	e.Kill(e.servers[:4]...)
	for _, key := range slices.Sorted(maps.Keys(e.exempted)) {
		read := e.clients[uncachedProxy].GetObject(key, GetOptions{})
		assert.True(e.t, read.Status == http.StatusOK && read.Tag == e.exempted[key].Value, "%v\nfollows %v", read, e.exempted[key])
	}
}

func TestExpiryDeletesNoExemptedObject(t *testing.T) {
	requireAllScenarios(t)
	for name, scenario := range map[string]struct {
		nodeCount  int
		injectInto func(*cluster)
	}{
		"SlowReplies": {14, func(c *cluster) {
			c.setFaults(fault.Settings{ReplyDelayMilliseconds: 30}, c.servers...)
			time.Sleep(faultDuration)
			c.clearFaults(c.servers...)
		}},
		"ProxyFaults":           {14, failProxies},
		"TwoLossesAfterHandoff": {14, loseDisksAfterHandoff},
		"MembershipUnderFaults": {15, changeMembershipUnderFaults},
		"RandomFaults":          {20, injectRandomFaults},
	} {
		t.Run(name, func(t *testing.T) {
			race, stop := startExpiryRace(startCluster(t, scenario.nodeCount))
			defer stop()
			scenario.injectInto(race.cluster)
			stop()
			race.requireFinalState()
		})
	}
}

func (c *cluster) putExpiredObjects() []*Request {
	puts := make([]*Request, 16)
	var writers sync.WaitGroup
	for index := range puts {
		writers.Go(func() { puts[index] = c.pickClient().putExpiredObject(fmt.Sprint("key-", index)) })
	}
	writers.Wait()
	return puts
}

func (c *cluster) deleteExpiryRule() {
	_, err := c.clients[0].S3.DeleteBucketLifecycle(c.t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: aws.String(bucketName)})
	require.NoError(c.t, err)
}

func (c *cluster) recreateBucket() {
	for _, entry := range c.listAllObjects() {
		c.clients[0].DeleteObject(entry.Key)
	}
	_, err := c.clients[0].S3.DeleteBucket(c.t.Context(), &s3.DeleteBucketInput{Bucket: aws.String(bucketName)})
	require.NoError(c.t, err)
	_, err = c.clients[0].S3.CreateBucket(c.t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucketName)})
	require.NoError(c.t, err)
}

// Two servers are paused during a pass, and resume with a rule that has been removed.
func TestExpiryEndsWithItsRule(t *testing.T) {
	requireAllScenarios(t)
	for name, removeRule := range map[string]func(*cluster){"Deletion": (*cluster).deleteExpiryRule, "NewBucket": (*cluster).recreateBucket} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 14)
			c.setFaults(fault.Settings{ReplyDelayMilliseconds: 30}, c.servers...)
			var puts []*Request
			var backup string
			requireObjects := func() {
				time.Sleep(time.Second)
				for _, put := range puts {
					require.True(t, put.isSuccess(), "%v", put)
					require.Equal(t, put.ETag, c.clients[0].HeadObject(put.Key).ETag, "%v", put)
				}
			}
			for paused := range slices.Chunk(c.servers, 2) {
				c.putExpiredObjects()
				require.NoError(t, c.putExpiryRule())
				time.Sleep(rand.N(150 * time.Millisecond))
				c.sendSignal(syscall.SIGSTOP, paused...)
				backup = c.backUpControlPlane()
				removeRule(c)
				puts = c.putExpiredObjects()
				c.sendSignal(syscall.SIGCONT, paused...)
				requireObjects()
			}
			// The backup has the rule. A server that starts reads all rules at once.
			c.restoreControlPlane(backup)
			c.Kill(c.servers[:4]...)
			c.Restart(c.servers[:4]...)
			c.waitUntilRepaired()
			requireObjects()
			require.NoError(t, c.putExpiryRule())
			c.waitUntil("the objects have expired by a new rule", func() bool { return len(c.listAllObjects()) == 0 })
		})
	}
}
