package proxy

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
)

func TestOpenDownloadsDoNotBlockInlineWrites(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	p := New(Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), Now: time.Now, Logger: slog.Default()})
	putObject := func(key string, size int64) error {
		_, err := p.Put(object.PutRequest{
			Key: key, Body: bytes.NewReader(make([]byte, size)), Size: size, Finish: func(uint64) (string, error) { return "", nil },
		})
		return err
	}
	require.NoError(t, putObject("b/layer", 2*erasure.MaxStripeLength))
	for {
		result, err := p.Get(object.GetRequest{Key: "b/layer"})
		if err != nil {
			require.ErrorIs(t, err, object.ErrOverloaded)
			break
		}
		defer result.Body.Close()
	}
	require.NoError(t, putObject("b/tile", erasure.MaxStripeLength))
}
