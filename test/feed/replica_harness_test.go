package feed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/protocol/stamp"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// replication is one direction between two buckets.
type replication struct {
	source, destination *harness
	// destinationLocation and destinationKey are those that the replicator uses.
	destinationLocation string
	destinationKey      aws.Credentials
	sourceLocation      string
}

func newReplication(source, destination *harness) *replication {
	return &replication{source, destination, destination.formatLocation(), destination.getCredentials(), source.formatLocation()}
}

// selectPrefix restricts both locations to prefix, and returns r.
func (r *replication) selectPrefix(prefix string) *replication {
	r.sourceLocation, r.destinationLocation = r.sourceLocation+"/"+prefix, r.destinationLocation+"/"+prefix
	return r
}

func (r *replication) formatCommand(flags []string) (environment, argv []string) {
	environment = []string{
		"SOURCE_AWS_ACCESS_KEY_ID=" + r.source.AccessKey, "SOURCE_AWS_SECRET_ACCESS_KEY=" + r.source.SecretKey,
		"AWS_ACCESS_KEY_ID=" + r.destinationKey.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + r.destinationKey.SecretAccessKey,
	}
	return environment, append([]string{devclustertest.BuildBinary(r.source.t), "replicate", r.sourceLocation, r.destinationLocation}, flags...)
}

func (r *replication) startReplicator(flags ...string) (kill func()) {
	environment, argv := r.formatCommand(flags)
	return r.source.startProcess(nil, environment, argv...)
}

// runReplicator returns the output of a command that is expected to end.
func (r *replication) runReplicator(flags ...string) (string, error) {
	environment, argv := r.formatCommand(flags)
	return r.source.runProcess(environment, argv...)
}

// runCopy runs `ecstore copy` with the locations and keys of the replicator.
func (r *replication) runCopy(flags ...string) (string, error) {
	environment, argv := r.formatCommand(flags)
	argv[1] = "copy"
	return r.source.runProcess(environment, argv...)
}

func (r *replication) requireCopy(expected string, flags ...string) {
	r.source.t.Helper()
	output, err := r.runCopy(flags...)
	require.NoError(r.source.t, err, output)
	require.Regexp(r.source.t, expected, output)
}

func (r *replication) requireCopyFailure(expected string, flags ...string) {
	r.source.t.Helper()
	output, err := r.runCopy(flags...)
	require.Error(r.source.t, err, output)
	require.Regexp(r.source.t, expected, output)
}

// startRelay returns a location of the bucket whose responses pass through edit.
func (h *harness) startRelay(edit func(*http.Response)) (location string) {
	endpoint, err := url.Parse(h.Endpoints[0])
	require.NoError(h.t, err)
	relay := httputil.NewSingleHostReverseProxy(endpoint)
	relay.ModifyResponse = func(response *http.Response) error {
		edit(response)
		return nil
	}
	server := httptest.NewServer(relay)
	h.t.Cleanup(server.Close)
	return server.URL + "/" + h.bucket
}

func (h *harness) readStamp(key string) stamp.Stamp {
	current, err := stamp.Parse(h.sendToTarget(h.getCredentials(), http.MethodHead, "/"+key+"?"+stamp.ReadSubresource, "").Header.Get(stamp.Header))
	require.NoError(h.t, err)
	return current
}

// replicateLostWrite gives the replica an object that follows the source's state of key, as if the source had lost that write.
func (r *replication) replicateLostWrite(key, content string) {
	lost := r.source.readStamp(key)
	lost.Content[0]++
	response := r.destination.sendToTarget(r.destination.getCredentials(), http.MethodPut, "/"+key+"?"+stamp.WriteParameter+"="+lost.String(), content)
	require.Equal(r.source.t, http.StatusOK, response.StatusCode)
}

func (h *harness) runProcess(environment []string, argv ...string) (string, error) {
	ctx, cancel := context.WithTimeout(h.t.Context(), 3*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Env = environment
	output, err := command.CombinedOutput()
	return string(output), err
}

// catchUp runs a replicator until the destination is current.
func (r *replication) catchUp(flags ...string) string {
	r.source.t.Helper()
	output, err := r.runReplicator(append(flags, "--until-current")...)
	require.NoError(r.source.t, err, output)
	return output
}

func (r *replication) requireRefusal(expected string, flags ...string) string {
	r.source.t.Helper()
	output, err := r.runReplicator(append(flags, "--until-current")...)
	require.Error(r.source.t, err, output)
	require.Contains(r.source.t, output, expected)
	return output
}

// replicaProgress is what the replicator has stored in the source.
type replicaProgress struct {
	cursorName  string
	watermark   time.Time
	ComparedKey *string                `json:"compared_key"`
	FailingKeys []struct{ Key string } `json:"failing_keys"`
}

func (r *replication) readProgress(ctx context.Context) (progress replicaProgress, _ error) {
	status, err := r.source.feed.GetStatus(ctx)
	if err != nil || len(status.Cursors) != 1 {
		return progress, errors.Join(err, fmt.Errorf("cursor_count=%d", len(status.Cursors)))
	}
	stored, err := r.source.feed.LoadStoredCursor(ctx, status.Cursors[0].Name)
	if err != nil {
		return progress, err
	}
	progress.cursorName, progress.watermark = stored.Name, stored.Watermark
	err = json.Unmarshal(stored.State, &progress)
	return progress, err
}

// waitUntilCurrent returns once a running replicator claims every change that has been acknowledged.
func (r *replication) waitUntilCurrent() {
	r.source.t.Helper()
	now := time.Now()
	r.source.WaitUntil("the replica is current", func() bool {
		progress, err := r.readProgress(r.source.t.Context())
		return err == nil && progress.watermark.After(now) && progress.ComparedKey == nil && len(progress.FailingKeys) == 0
	})
}

// readObjects describes each object by its ETag, bytes, type, metadata and tags.
func (h *harness) readObjects() map[string]string {
	objects := map[string]string{}
	var mutex sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(16)
	for key, etag := range h.listETags() {
		reads.Go(func() error {
			output, err := h.s3.GetObject(h.t.Context(), &s3.GetObjectInput{Bucket: &h.bucket, Key: &key})
			if err != nil {
				return err
			}
			defer output.Body.Close()
			content, err := io.ReadAll(output.Body)
			mutex.Lock()
			defer mutex.Unlock()
			objects[key] = fmt.Sprintf("%s %q %s %v %s", etag, content, *output.ContentType, output.Metadata, getTagQuery(output.ResultMetadata))
			return err
		})
	}
	require.NoError(h.t, reads.Wait())
	return objects
}

func getTagQuery(result middleware.Metadata) string {
	return awsmiddleware.GetRawResponse(result).(*smithyhttp.Response).Header.Get("X-Ecstore-Tagging")
}

func (h *harness) putTag(key, value string) {
	h.t.Helper()
	_, err := h.s3.PutObjectTagging(h.t.Context(), &s3.PutObjectTaggingInput{Bucket: &h.bucket, Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("style"), Value: &value}}}})
	require.NoError(h.t, err)
}

func (r *replication) requireEqualObjects() {
	r.source.t.Helper()
	require.Equal(r.source.t, r.source.readObjects(), r.destination.readObjects())
}
