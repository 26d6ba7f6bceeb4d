package audit

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
)

// delayingTransport has one keep-alive connection. While isDelaying is set, each request fails at once, and waits in delayedRequests.
type delayingTransport struct {
	connection      net.Conn
	isDelaying      bool
	delayedRequests []*bytes.Buffer
}

// RoundTrip implements http.RoundTripper.
func (d *delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if d.isDelaying {
		encoded := new(bytes.Buffer)
		d.delayedRequests = append(d.delayedRequests, encoded)
		return nil, errors.Join(request.Write(encoded), errors.New("the client has abandoned the request"))
	}
	var err error
	if d.connection, err = net.Dial("tcp", request.URL.Host); err != nil {
		return nil, err
	}
	if err := request.Write(d.connection); err != nil {
		return nil, err
	}
	return http.ReadResponse(bufio.NewReader(d.connection), request)
}

// changeFunc changes key through client. Any preparation goes through another client of c.
type changeFunc func(c *cluster, client *Client, key string)

var (
	versionChanges = map[string]changeFunc{
		"put":            func(_ *cluster, client *Client, key string) { client.PutObject(key, 1000) },
		"put-if-match":   func(c *cluster, client *Client, key string) { client.PutObjectIf(key, 1000, c.readCondition(key)) },
		"delete":         func(_ *cluster, client *Client, key string) { client.DeleteObject(key) },
		"delete-objects": func(_ *cluster, client *Client, key string) { client.DeleteObjects(key, key+"/absent") },
		"copy": func(c *cluster, client *Client, key string) {
			if source := c.pickClient().PutObject(key+"/"+generateValue(), 1000); source.isSuccess() {
				client.copyWrite(source, key, Condition{})
			}
		},
		"completion": func(c *cluster, client *Client, key string) {
			if upload := UploadParts(c.pickClient, key, 1000); upload != nil {
				client.CompleteUpload(upload)
			}
		},
	}
	metadataChanges = map[string]changeFunc{
		"tag":       func(_ *cluster, client *Client, key string) { client.UpdateTag(key) },
		"self-copy": func(_ *cluster, client *Client, key string) { client.UpdateMetadata(key, "") },
	}
)

// abandonChange sends abandoned on a connection that has had a response, but only after later has ended. Its FIN never arrives.
func (c *cluster) abandonChange(key string, proxyIndex int, isPipelined bool, abandoned, later changeFunc) {
	transport := new(delayingTransport)
	client := c.newClient(proxyIndex, c.clients[0].Bucket, transport, c.Recorder)
	c.pickClient().PutObject(key, 1000)
	// Further replies of the servers then show the proxy that the PUT has preceded the response to the HEAD.
	time.Sleep(failedChangeWindow)
	client.HeadObject(key)
	if !assert.NotNil(c.t, transport.connection) {
		return
	}
	defer transport.connection.Close()
	testport.DropPackets(c.t, transport.connection)
	transport.isDelaying = true
	if isPipelined {
		client.HeadObject(key)
	}
	abandoned(c, client, key)
	time.Sleep(2 * failedChangeWindow)
	later(c, c.pickClient(), key)
	for _, request := range transport.delayedRequests {
		_, err := request.WriteTo(transport.connection)
		assert.NoError(c.t, err)
		time.Sleep(signalDelay) // The proxy gets each request in a read of its own.
	}
	time.Sleep(faultDuration)
}

// abandonAllChanges gives a key to each pair of changes in one of changeGroups.
func (c *cluster) abandonAllChanges(changeGroups ...map[string]changeFunc) {
	var keys sync.WaitGroup
	for _, changes := range changeGroups {
		for abandonedName, abandoned := range changes {
			for laterName, later := range changes {
				for _, isPipelined := range []bool{false, true} {
					key := fmt.Sprintf("%s,%s,pipelined=%t", abandonedName, laterName, isPipelined)
					proxyIndex := c.pickClient().ProxyIndex
					keys.Go(func() {
						c.PermitRefusals("abandoned request", proxyIndex, func() { c.abandonChange(key, proxyIndex, isPipelined, abandoned, later) })
					})
					time.Sleep(signalDelay)
				}
			}
		}
	}
	keys.Wait()
}

func TestAbandonedRequestReplacesNoLaterChange(t *testing.T) {
	runScript(t, 16, func(c *cluster) { c.abandonAllChanges(versionChanges, metadataChanges) })
}

// A self-copy writes a version here, which may replace one with a later tag update.
func TestAbandonedRequestReplacesNoLaterChangeOfAVersionedBucket(t *testing.T) {
	runScript(t, 16, func(c *cluster) {
		configuration := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
		_, err := c.clients[0].S3.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: &c.clients[0].Bucket, VersioningConfiguration: configuration})
		require.NoError(t, err)
		c.abandonAllChanges(versionChanges, map[string]changeFunc{"tag": metadataChanges["tag"]})
	})
}
