package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
)

const (
	cutProxy = 2
	// revocationDelay is the documented lease of 4 s and poll interval of 1 s, and 1 s for the poll's reads.
	revocationDelay = 6 * time.Second
)

// gatedWriter blocks while gate is locked.
type gatedWriter struct {
	io.Writer
	gate *sync.RWMutex
}

func (w gatedWriter) Write(data []byte) (int, error) {
	w.gate.RLock()
	defer w.gate.RUnlock()
	return w.Writer.Write(data)
}

// relayControlTraffic restarts cutProxy behind a relay to the control plane. After cut, no byte passes
// the relay, and no connection is closed.
func (c *cluster) relayControlTraffic() (cut func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	process := c.GetProcess(formatProxyName(cutProxy))
	argument := &process.Argv[slices.Index(process.Argv, "--control")+1]
	controlAddress := *argument
	var gate sync.RWMutex
	forward := func(destination, source net.Conn) {
		defer destination.Close()
		io.Copy(gatedWriter{destination, &gate}, source)
	}
	go func() {
		for {
			proxy, err := listener.Accept()
			if err != nil {
				return
			}
			if control, err := net.Dial("tcp", controlAddress); err == nil {
				go forward(proxy, control)
				go forward(control, proxy)
			}
		}
	}()
	*argument = listener.Addr().String()
	c.crashProxy(cutProxy)
	return func() {
		gate.Lock()
		c.t.Cleanup(gate.Unlock)
	}
}

// getStatus returns 200 for nil.
func getStatus(err error) int {
	if failure, found := errors.AsType[*smithyhttp.ResponseError](err); found {
		return failure.HTTPStatusCode()
	} else if err != nil {
		return StatusIncomplete
	}
	return http.StatusOK
}

// Each bucket gets one deletion and one PUT, which begins up to maxDelay later. They may not both succeed.
func TestNoWriteToADeletedBucketIsAcknowledged(t *testing.T) {
	requireAllScenarios(t)
	for _, testCase := range []struct {
		name        string
		isCut       bool
		maxDelay    time.Duration
		concurrency int
	}{{"Connected", false, 40 * time.Millisecond, 2}, {"CutOff", true, 7 * time.Second, 120}} {
		t.Run(testCase.name, func(t *testing.T) {
			c := startCluster(t, 14)
			cut := c.relayControlTraffic()
			var writers []*Client
			for index := range 120 {
				writer := c.newClient(cutProxy, fmt.Sprint("bucket-", index), http.DefaultTransport, NewRecorder())
				_, err := writer.S3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &writer.Bucket})
				require.NoError(t, err)
				writers = append(writers, writer)
			}
			// The PUTs must span the deletion, however slow the machine is.
			started := time.Now()
			_, err := c.clients[0].S3.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: aws.String(bucketName)})
			require.NoError(t, err)
			maxDelay := max(testCase.maxDelay, 2*time.Since(started))
			time.Sleep(healDelay)
			if testCase.isCut {
				cut()
			}
			outcomeCounts := map[string]int{}
			for batch := range slices.Chunk(writers, testCase.concurrency) {
				puts, deleteStatuses := make([]*Request, len(batch)), make([]int, len(batch))
				var clients sync.WaitGroup
				for index, writer := range batch {
					clients.Go(func() {
						time.Sleep(rand.N(maxDelay))
						puts[index] = writer.PutObject("k", 100)
					})
					clients.Go(func() {
						_, err := c.clients[0].S3.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &writer.Bucket})
						deleteStatuses[index] = getStatus(err)
					})
				}
				clients.Wait()
				for index, put := range puts {
					outcomeCounts[fmt.Sprintf("put=%d delete=%d", put.Status, deleteStatuses[index])]++
					if put.isSuccess() {
						assert.Equal(t, http.StatusConflict, deleteStatuses[index], "%v", put)
						reader := c.newClient(0, batch[index].Bucket, http.DefaultTransport, NewRecorder())
						assert.Equal(t, put.ETag, reader.GetObject("k", GetOptions{}).ETag)
					} else {
						assert.True(t, put.Status == http.StatusNotFound || put.Status == http.StatusServiceUnavailable && testCase.isCut, "%v", put)
					}
				}
			}
			t.Logf("RESULT outcomes: %v", outcomeCounts)
			require.Positive(t, outcomeCounts["put=200 delete=409"])
			require.Positive(t, outcomeCounts["put=404 delete=200"]+outcomeCounts["put=503 delete=200"])
		})
	}
}

// Proxy 1 is down during the changes, and restarts from its cache while the control plane is down.
func TestWithdrawnAccessEndsWithoutTheControlPlane(t *testing.T) {
	requireAllScenarios(t)
	c := startCluster(t, 14)
	defer c.checkHistory()
	cut, admin := c.relayControlTraffic(), c.clients[0]
	admin.PutObject("tile", 1000)
	var key catalog.AccessKey
	require.NoError(t, json.Unmarshal([]byte(c.RunCommand("key", "create", "--json")), &key))
	_, err := admin.S3.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{Bucket: &admin.Bucket, Policy: aws.String(
		`{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::audit/*"}]}`)})
	require.NoError(t, err)
	requireAccess := func(isExpected bool, proxyIndexes ...int) {
		t.Helper()
		for _, index := range proxyIndexes {
			signed := c.NewS3ClientWithKey(index, key.ID, key.Secret)
			anonymous := c.NewS3Client(index, func(options *s3.Options) { options.Credentials = nil })
			for name, client := range map[string]*s3.Client{"anonymous": anonymous, "signed": signed} {
				_, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &admin.Bucket, Key: aws.String("tile")})
				require.Equal(t, isExpected, err == nil, "%s request to proxy %d: %v", name, index, err)
				require.NotEqual(t, StatusIncomplete, getStatus(err), "%v", err)
			}
		}
	}
	time.Sleep(healDelay) // The proxies save their caches.
	requireAccess(true, 0, 1, cutProxy)

	cut()
	c.killProxy(1)
	c.RunCommand("key", "revoke", key.ID)
	_, err = admin.S3.DeleteBucketPolicy(t.Context(), &s3.DeleteBucketPolicyInput{Bucket: &admin.Bucket})
	require.NoError(t, err)
	c.Kill("control-0")
	time.Sleep(revocationDelay)
	requireAccess(false, 0, cutProxy)
	c.crashProxy(cutProxy)
	requireAccess(false, cutProxy)
	c.Restart("proxy-1")
	requireAccess(false, 1)
	for _, client := range c.clients {
		client.PutObject("tile", 1000)
		client.GetObject("tile", GetOptions{})
	}
}

func TestRevocationHoldsAtOnceOnAProxyThatStaysCutOff(t *testing.T) {
	c := startCluster(t, 14)
	cut := c.relayControlTraffic()
	isAccepted := func(key catalog.AccessKey) bool {
		_, err := c.NewS3ClientWithKey(cutProxy, key.ID, key.Secret).HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: &c.clients[0].Bucket},
			func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
		return err == nil
	}
	var keys [3]catalog.AccessKey
	for index := range keys {
		require.NoError(t, json.Unmarshal([]byte(c.RunCommand("key", "create", "--json")), &keys[index]))
	}
	require.Eventually(t, func() bool { return isAccepted(keys[2]) }, time.Minute, 50*time.Millisecond)
	cut()
	for index, key := range keys {
		require.Eventually(t, func() bool { return isAccepted(key) }, time.Minute, 50*time.Millisecond)
		c.RunCommand("key", "revoke", key.ID)
		require.False(t, isAccepted(key), "key %d", index)
	}
}
