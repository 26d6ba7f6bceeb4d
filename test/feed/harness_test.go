package feed

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/feedclient"
)

// harness is one bucket of a cluster.
type harness struct {
	*devclustertest.Cluster
	t      *testing.T
	bucket string
	s3     *s3.Client
	feed   *feedclient.Client
}

func newHarness(t *testing.T, cluster *devclustertest.Cluster, bucket string) *harness {
	h := &harness{Cluster: cluster, t: t, bucket: bucket, s3: cluster.NewS3Client(0)}
	_, err := h.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket})
	require.NoError(t, err)
	h.feed = h.openFeed("", h.getCredentials())
	return h
}

// WaitUntil fails the test of h, which can be a subtest of the cluster's.
func (h *harness) WaitUntil(description string, condition func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(h.t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

func (h *harness) getCredentials() aws.Credentials {
	return aws.Credentials{AccessKeyID: h.AccessKey, SecretAccessKey: h.SecretKey}
}

// formatLocation names all proxies.
func (h *harness) formatLocation() string { return formatLocation(h.Endpoints, h.bucket) }

func formatLocation(endpoints []string, bucket string) string {
	return "http://" + strings.ReplaceAll(strings.Join(endpoints, ","), "http://", "") + "/" + bucket
}

func (h *harness) openFeed(prefix string, credentials aws.Credentials) *feedclient.Client {
	client, err := feedclient.Open(h.formatLocation()+"/"+prefix, h.Region, credentials)
	require.NoError(h.t, err)
	return client
}

func (h *harness) putObject(key, content string) {
	h.t.Helper()
	_, err := h.s3.PutObject(h.t.Context(), &s3.PutObjectInput{Bucket: &h.bucket, Key: &key, Body: strings.NewReader(content)})
	require.NoError(h.t, err)
}

func (h *harness) deleteObject(key string) {
	h.t.Helper()
	_, err := h.s3.DeleteObject(h.t.Context(), &s3.DeleteObjectInput{Bucket: &h.bucket, Key: &key})
	require.NoError(h.t, err)
}

// putRule sends the creations and deletions of the keys with suffix to the target "hook".
func (h *harness) putRule(suffix string) {
	filter := &types.NotificationConfigurationFilter{Key: &types.S3KeyFilter{FilterRules: []types.FilterRule{{Name: types.FilterRuleNameSuffix, Value: &suffix}}}}
	_, err := h.s3.PutBucketNotificationConfiguration(h.t.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket: &h.bucket, NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: []types.QueueConfiguration{{
			Id: new("tiles"), QueueArn: new("arn:ecstore:sqs:::hook"), Events: []types.Event{"s3:ObjectCreated:*", "s3:ObjectRemoved:*"}, Filter: filter,
		}}},
	})
	require.NoError(h.t, err)
}

// startProcess runs argv until kill is called or the test ends.
func (h *harness) startProcess(output io.Writer, environment []string, argv ...string) (kill func()) {
	command := exec.Command(argv[0], argv[1:]...)
	command.Env, command.Stdout, command.Stderr = environment, output, h.t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	require.NoError(h.t, command.Start())
	kill = sync.OnceFunc(func() {
		syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		command.Wait()
	})
	h.t.Cleanup(kill)
	return kill
}

func (h *harness) formatEnvironment() []string {
	return []string{"AWS_ACCESS_KEY_ID=" + h.AccessKey, "AWS_SECRET_ACCESS_KEY=" + h.SecretKey}
}

func (h *harness) startNotify(targetURL string, flags ...string) (kill func()) {
	argv := append([]string{devclustertest.BuildBinary(h.t), "notify", h.formatLocation(), "--target", "hook=" + targetURL}, flags...)
	return h.startProcess(nil, h.formatEnvironment(), argv...)
}

// consumer records the pages of one cursor.
type consumer struct {
	mutex sync.Mutex
	pages []feedapi.Page
}

// startConsumer follows client from now on, until the test ends.
func (h *harness) startConsumer(client *feedclient.Client) *consumer {
	start, err := client.ReadPage(h.t.Context(), feedapi.CursorNow, "", 0)
	require.NoError(h.t, err)
	c, ended := new(consumer), make(chan struct{})
	go func() {
		defer close(ended)
		err := client.Follow(h.t.Context(), feedclient.Consumer{Start: start.Cursor, Handle: func(_ context.Context, page *feedapi.Page) error {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.pages = append(c.pages, *page)
			return nil
		}})
		assert.ErrorIs(h.t, err, context.Canceled)
	}()
	h.t.Cleanup(func() { <-ended })
	return c
}

func (c *consumer) getPages() []feedapi.Page {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clip(c.pages)
}

func (c *consumer) getEvents() (events []feedapi.Event) {
	for _, page := range c.getPages() {
		events = append(events, page.Events...)
	}
	return events
}

// waitForWatermark returns once c has every change that has been acknowledged.
func (h *harness) waitForWatermark(c *consumer) {
	h.t.Helper()
	now := time.Now()
	h.WaitUntil("the consumer's watermark has reached the present", func() bool {
		pages := c.getPages()
		return len(pages) > 0 && pages[len(pages)-1].Watermark.After(now)
	})
}

// webhook records the events of the requests that it accepts.
type webhook struct {
	*httptest.Server
	// isFailing makes requests end alternately with 500 and with a reset, after their body has been read.
	isFailing    atomic.Bool
	failureCount atomic.Int64

	mutex  sync.Mutex
	events []feedapi.Event
}

func startWebhook(t *testing.T) *webhook {
	w := new(webhook)
	w.Server = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var message struct {
			Records []struct {
				EventName string
				EventTime time.Time
				S3        struct {
					Object struct{ Key, ETag, Sequencer string }
				}
			}
		}
		if json.NewDecoder(request.Body).Decode(&message) != nil {
			response.WriteHeader(http.StatusBadRequest) // The sender was killed during the request.
			return
		}
		if w.isFailing.Load() {
			if w.failureCount.Add(1)%2 == 0 {
				panic(http.ErrAbortHandler)
			}
			response.WriteHeader(http.StatusInternalServerError)
			return
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, record := range message.Records {
			object := record.S3.Object
			key, err := url.QueryUnescape(object.Key)
			assert.NoError(t, err)
			w.events = append(w.events, feedapi.Event{Key: key, Type: feedapi.EventType(record.EventName), Time: record.EventTime, ETag: object.ETag, Sequencer: object.Sequencer})
		}
	}))
	t.Cleanup(w.Close)
	return w
}

func (w *webhook) getEvents() []feedapi.Event {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clip(w.events)
}

// waitForStoredCursor returns once `ecstore notify` has delivered every change that has been acknowledged.
func (h *harness) waitForStoredCursor() {
	h.t.Helper()
	now := time.Now()
	h.WaitUntil("the stored cursor has reached the present", func() bool {
		status, err := h.feed.GetStatus(h.t.Context())
		return err == nil && len(status.Cursors) == 1 && status.Cursors[0].Watermark.After(now)
	})
}
