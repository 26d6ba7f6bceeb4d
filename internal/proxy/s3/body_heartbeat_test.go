package s3_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/object/objecttest"
	"ecstore/internal/proxy/s3"
)

// pipedStore returns bodies that write each element of pieces, until that is closed.
type pipedStore struct {
	object.Store
	pieces chan []byte
}

type pipedBody struct {
	object.Body
	pieces chan []byte
}

func (s pipedStore) Get(request object.GetRequest) (object.Object, error) {
	result, err := s.Store.Get(request)
	if result.Body != nil {
		result.Body = pipedBody{result.Body, s.pieces}
	}
	return result, err
}

func (b pipedBody) WriteRange(destination io.Writer, _, _ int64) error {
	for piece := range b.pieces {
		if _, err := destination.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func TestPausedDownloadSendsHeartbeats(t *testing.T) {
	const interval, heartbeatCount = 2 * time.Millisecond, 64
	pieces := make(chan []byte, 1)
	defer close(pieces)
	f := newFixture(t, func(config *s3.Config) {
		config.Store, config.HeartbeatInterval = pipedStore{config.Store, pieces}, 2*interval
	})
	expected := generateBytes(1, objecttest.StreamThreshold+1000)
	f.putObject("layer", expected)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var body io.ReadCloser
	for _, length := range []int{3, 900, 1, len(expected) - 904} {
		startTime := time.Now()
		pieces <- expected[:length]
		if body == nil {
			response, err := f.httpClient.Do(signRequest(t, f.newRequest("GET", "/tiles/layer", "", "X-Ecstore-Heartbeat: 1"), time.Now()).WithContext(ctx))
			require.NoError(t, err)
			body = response.Body
			defer body.Close()
		}
		actual := make([]byte, length)
		_, err := io.ReadFull(body, actual)
		require.NoError(t, err)
		require.Equal(t, expected[:length], actual)
		expected = expected[length:]
		if len(expected) > 0 {
			require.GreaterOrEqual(t, time.Since(startTime), time.Duration(min(length, heartbeatCount))*interval, "the bytes must keep arriving during the pause")
		}
	}
}
