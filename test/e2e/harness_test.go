package e2e

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/operator"
	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/proxy"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/rpc"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/inspect"
)

const (
	bucket      = "tiles"
	waitTimeout = 2 * time.Minute
	// uncopiedSize is too large for a whole copy, which serves an object without its other fragments.
	uncopiedSize = protocol.MaxCopySize + 1
)

// harness is a cluster with one bucket, an S3 client for each proxy, and direct access to the
// storage servers.
type harness struct {
	*devclustertest.Cluster
	t          *testing.T
	clients    []*s3.Client
	rpc        *rpc.Client
	clusterMap *placement.Map
	bucket     *catalog.Bucket
	servers    *coordinator.Cluster
}

// startHarness turns the proxy cache off, so that every GET takes its bytes from the servers.
func startHarness(t *testing.T) *harness {
	return startHarnessWith(t, devclustertest.Options{Arguments: []string{"--proxy-cache-size", "0"}})
}

func startHarnessWithCache(t *testing.T) *harness {
	return startHarnessWith(t, devclustertest.Options{})
}

func startHarnessWith(t *testing.T, options devclustertest.Options) *harness {
	t.Parallel()
	h := &harness{Cluster: devclustertest.Start(t, options), t: t}
	for proxyIndex := range h.Endpoints {
		h.clients = append(h.clients, h.NewS3Client(proxyIndex, func(options *s3.Options) {
			options.HTTPClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
		}))
	}
	_, err := h.clients[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)})
	require.NoError(t, err)

	config, err := devcluster.ReadConfig(h.Directory)
	require.NoError(t, err)
	credentials, err := security.LoadCredentials(config.GetSecretFile())
	require.NoError(t, err)
	operator, err := operator.New(control.Access{Endpoints: config.GetControlEndpoints(), TLS: credentials.NewClientTLSConfig()})
	require.NoError(t, err)
	defer operator.Close()
	h.clusterMap, err = operator.ReadMap(t.Context())
	require.NoError(t, err)
	h.bucket, err = operator.ReadBucket(t.Context(), bucket)
	require.NoError(t, err)
	h.rpc = rpc.NewClient(rpc.ClientConfig{ClusterID: h.clusterMap.ClusterID, Name: "test", Credentials: credentials})
	t.Cleanup(h.rpc.Close)
	h.servers = coordinator.NewCluster(coordinator.Config{
		Client: h.rpc, GetMap: func() *placement.Map { return h.clusterMap }, Timing: protocol.DefaultTiming,
	})
	return h
}

// newProxy returns a proxy inside the test process, where the race detector sees it.
func (h *harness) newProxy(cacheBytes int64) *proxy.Proxy {
	return proxy.New(proxy.Config{Cluster: h.servers, CacheBytes: cacheBytes, Now: time.Now, Logger: slog.Default()})
}

func generateBody(seed byte, size int) []byte {
	body := make([]byte, size)
	rand.NewChaCha8([32]byte{seed, byte(size), byte(size >> 8), byte(size >> 16)}).Read(body)
	return body
}

// getServers returns the names of the servers in the given slots of key.
func (h *harness) getServers(key string, slots ...int) (names []string) {
	assignment := h.clusterMap.Partitions[h.clusterMap.GetPartition(h.bucket.FormatKey(key))]
	for _, slot := range slots {
		names = append(names, h.clusterMap.GetNode(assignment.Nodes[slot]).Name)
	}
	return names
}

// getCopyHolderAndOthers returns serverCount servers of key, the first of which stores its whole copy.
func (h *harness) getCopyHolderAndOthers(key string, serverCount int) (names []string) {
	for index := range serverCount {
		names = append(names, h.getServers(key, (int(protocol.GetCopySlot(h.bucket.FormatKey(key)))+index)%protocol.DataFragmentCount)...)
	}
	return names
}

// pauseServers stops processes until the returned function is called, or the test ends.
func (h *harness) pauseServers(names ...string) (resume func()) {
	h.SendSignal(syscall.SIGSTOP, names...)
	resume = func() { h.SendSignal(syscall.SIGCONT, names...); names = nil }
	h.t.Cleanup(resume)
	return resume
}

func (h *harness) tryPut(proxyIndex int, key string, body []byte) error {
	_, err := h.clients[proxyIndex].PutObject(h.t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucket), Key: &key, Body: bytes.NewReader(body)})
	return err
}

func (h *harness) putObject(key string, body []byte) {
	h.t.Helper()
	require.NoError(h.t, h.tryPut(0, key, body), "key=%q size=%d", key, len(body))
}

func (h *harness) putTag(proxyIndex int, key, value string) {
	h.t.Helper()
	_, err := h.clients[proxyIndex].PutObjectTagging(h.t.Context(), &s3.PutObjectTaggingInput{
		Bucket: aws.String(bucket), Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: aws.String("state"), Value: &value}}},
	})
	require.NoError(h.t, err)
}

func (h *harness) deleteObject(proxyIndex int, key string) {
	h.t.Helper()
	_, err := h.clients[proxyIndex].DeleteObject(h.t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucket), Key: &key})
	require.NoError(h.t, err)
}

// openObject starts a GET, and checks its request budget. byteRange may be empty.
func (h *harness) openObject(proxyIndex int, key, byteRange string) (io.ReadCloser, http.Header, error) {
	input := &s3.GetObjectInput{Bucket: aws.String(bucket), Key: &key}
	if byteRange != "" {
		input.Range = &byteRange
	}
	output, err := h.clients[proxyIndex].GetObject(h.t.Context(), input)
	if err != nil {
		return nil, nil, err
	}
	header := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header
	requestCount, err := strconv.Atoi(header.Get("X-Ecstore-Backend-Requests"))
	require.NoError(h.t, err)
	require.LessOrEqual(h.t, requestCount, protocol.MaxReadRequests)
	return output.Body, header, nil
}

func (h *harness) tryGet(proxyIndex int, key, byteRange string) ([]byte, http.Header, error) {
	body, header, err := h.openObject(proxyIndex, key, byteRange)
	if err != nil {
		return nil, nil, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return data, header, err
}

// requireObject reads key through every proxy.
func (h *harness) requireObject(key string, expected []byte, expectedTags string) {
	h.t.Helper()
	for proxyIndex := range h.clients {
		data, header, err := h.tryGet(proxyIndex, key, "")
		require.NoError(h.t, err, "key=%q", key)
		require.True(h.t, bytes.Equal(expected, data), "key=%q: got %d other bytes, expected %d", key, len(data), len(expected))
		require.Equal(h.t, expectedTags, header.Get("X-Ecstore-Tagging"))
	}
}

// getStatusCode returns 200 for a nil error, and 0 for one without a response.
func getStatusCode(err error) int {
	if err == nil {
		return http.StatusOK
	}
	if responseError, found := errors.AsType[*smithyhttp.ResponseError](err); found {
		return responseError.HTTPStatusCode()
	}
	return 0
}

func (h *harness) inspectKey(key string) *inspect.Report {
	return inspect.InspectKey(h.t.Context(), h.rpc, h.clusterMap, h.bucket.FormatKey(key))
}

func (h *harness) waitUntilComplete(keys ...string) {
	h.t.Helper()
	for _, key := range keys {
		require.Eventually(h.t, func() bool { return h.inspectKey(key).IsComplete() }, waitTimeout, 20*time.Millisecond, "key=%q", key)
	}
}

// landUnfinished does what a proxy does that dies after the first phase reached the given slots.
func (h *harness) landUnfinished(key string, body []byte, slots ...int) {
	var encoder transfer.Encoder
	encoder.Open(transfer.NewBudget(1<<30, "").GetAccount("", admission.PriorityWrite), erasure.NewPartLayout(rand.Uint64(), 0, int64(len(body))), bytes.NewReader(body))
	defer encoder.Close()
	require.NoError(h.t, encoder.EncodePiece())
	options := change.WriteOptions{Version: protocol.VersionID(generateBody(byte(rand.Int()), rand.N(1<<10)+16)), LandOnly: true, Placements: new(quorum.Placements)}
	for _, slot := range slots {
		options.Placements[slot].Add(protocol.Slot(slot))
	}
	run, write := &coordinator.Run{Attacher: &encoder}, &change.Write{}
	write.Init(run.Prepare(h.servers, h.bucket.FormatKey(key), rpc.LaneInteractive, coordinator.PurposeWrite), options)
	if err := run.Execute(write); len(slots) < protocol.DataFragmentCount+2 {
		require.ErrorIs(h.t, err, protocol.ErrNotLanded)
	}
	require.Eventually(h.t, func() bool {
		return len(h.inspectKey(key).Slots[slots[0]].Fragments) > 1
	}, waitTimeout, 10*time.Millisecond)
}
