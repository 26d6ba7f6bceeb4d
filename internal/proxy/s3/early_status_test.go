package s3_test

import (
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/knownissue"
)

// delayingComposeStore runs delay before it completes an upload. An error of that fails the completion.
type delayingComposeStore struct {
	*proxy.Proxy
	delay func(object.Client) error
}

func (s delayingComposeStore) Compose(request object.ComposeRequest) error {
	if err := s.delay(request.Client); err != nil {
		return err
	}
	return s.Proxy.Compose(request)
}

// newDelayedCompletion returns the request of an SDK for a completion in a versioned bucket, which delay precedes.
func newDelayedCompletion(t *testing.T, heartbeatInterval time.Duration, delay func(object.Client) error) (*fixture, *http.Request) {
	store := delayingComposeStore{newProxy(storagetest.StartCluster(t, protocol.SlotCount, 2), time.Now), delay}
	f := newFixture(t, func(config *s3.Config) {
		config.Store, config.VersioningDelay, config.HeartbeatInterval = store, time.Nanosecond, heartbeatInterval
	})
	f.requireStatus(200, f.sendVersioning("Enabled"))
	upload := f.createUpload("a", "", "")
	document := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", *upload.putPart(1, []byte("data")).ETag)
	return f, signRequest(t, f.newRequest("POST", "/tiles/a?uploadId="+*upload.id, document, "Amz-Sdk-Invocation-Id: 1"), time.Now())
}

// Overwrites of its key make a completion probe its client again. The fifth probe sends the status.
func TestCompletionWithManyProbesHasItsVersionIDOrItsError(t *testing.T) {
	for _, storeError := range []error{nil, object.ErrUnavailable} {
		f, request := newDelayedCompletion(t, time.Hour, func(client object.Client) error {
			awaitProbes(client, 20)
			return storeError
		})
		result := f.requireStatus(200, f.sendRequest(request))
		if storeError == nil {
			require.Equal(t, f.changeKey("HEAD", "a", ""), result.Header.Get("x-amz-version-id"))
		}
		require.Equal(t, storeError != nil, strings.Contains(result.body, "<Error>"), result.body)
	}
}

func TestFirstHeartbeatOfAVersionedCompletionLeavesRoomForItsVersionID(t *testing.T) {
	firstByte := make(chan struct{})
	f, request := newDelayedCompletion(t, time.Second, func(object.Client) error {
		<-firstByte
		return nil
	})
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { close(firstByte) }}
	start := time.Now()
	response, err := f.httpClient.Do(request.WithContext(httptrace.WithClientTrace(t.Context(), trace)))
	require.NoError(t, err)
	defer response.Body.Close()
	// On a slow machine the completion may last until the fifth heartbeat.
	require.True(t, response.Header.Get("x-amz-version-id") != "" || time.Since(start) >= 5*time.Second)
}

// The fifth heartbeat sends the head of the response, which precedes the choice of the version's ID.
func TestKnownIssueCompletionAfterFiveHeartbeatsHasNoVersionID(t *testing.T) {
	head := make(chan struct{})
	f, request := newDelayedCompletion(t, time.Millisecond, func(object.Client) error {
		<-head
		return nil
	})
	response, err := f.httpClient.Do(request)
	close(head)
	require.NoError(t, err)
	defer response.Body.Close()
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEmpty(t, response.Header.Get("x-amz-version-id")) })
}
