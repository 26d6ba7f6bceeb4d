package s3_test

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
)

// bufferingStore calls afterBody between the last read of a body and PutRequest.Finish.
type bufferingStore struct {
	object.Store
	afterBody func()
}

func (s bufferingStore) Put(request object.PutRequest) (object.Info, error) {
	data := make([]byte, request.Size)
	if _, err := io.ReadFull(request.Body, data); err != nil {
		return object.Info{}, err
	}
	s.afterBody()
	request.Body = strings.NewReader(string(data))
	return s.Store.Put(request)
}

// A store pins its memory only while it reads the body.
func TestUploadProbesItsClientWithinTheLastRead(t *testing.T) {
	probed := make(chan struct{})
	f := newFixture(t, func(config *s3.Config) {
		config.Store = bufferingStore{config.Store, func() {
			select {
			case <-probed:
			case <-time.After(20 * time.Second):
				t.Error("the client has received no probe")
			}
		}}
	})
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: func() { close(probed) }})
	_, err := f.client.PutObject(ctx, &awss3.PutObjectInput{Bucket: bucket, Key: new("tile"), Body: strings.NewReader("tile")})
	require.NoError(t, err)
}

func TestLargeDocumentProbesItsClientBeforeItTakesMemory(t *testing.T) {
	f := newFixture(t)
	var startedKeys sync.Map
	started, probed := make(chan struct{}, 4), make(chan struct{})
	f.injector.Store(new(func(_, key string) error {
		if _, hasStarted := startedKeys.LoadOrStore(key, true); !hasStarted {
			started <- struct{}{}
		}
		<-probed
		return nil
	}))
	f.httpClient.Transport.(*http.Transport).DisableKeepAlives = true
	var requests sync.WaitGroup
	defer requests.Wait()
	// The first three hold all working memory until the fourth has received its probe.
	for index := range 4 {
		ctx, objects := t.Context(), make([]types.ObjectIdentifier, 1000)
		for objectIndex := range objects {
			objects[objectIndex].Key = new(strings.Repeat(strconv.Itoa(index), 1024))
		}
		if index == 3 {
			for range 3 {
				<-started
			}
			ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { close(probed) }})
		}
		requests.Go(func() {
			_, err := f.client.DeleteObjects(ctx, &awss3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: objects, Quiet: new(true)}})
			assert.NoError(t, err)
		})
	}
}
