package proxy

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/testutil/virtualtime"
)

func TestVersionBesideAnUnfinishedWriteIsNotBackdated(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, _ := newSmallProxy(t, t.TempDir())
		requireVersion(t, p, key, []byte("first"))
		time.Sleep(time.Minute)
		var date time.Time
		request := object.PutRequest{
			Key: key, Body: strings.NewReader(""), Versioning: new(object.Versioning),
			Finish: func(uint64) (string, error) { return "", nil },
			DateHeaders: func(headers string, modification object.Modification) string {
				date = modification.Time
				return headers
			},
		}
		// This write keeps its fragments until its deadline, because its client answers no probe.
		var writer sync.WaitGroup
		defer writer.Wait()
		unfinished := request
		unfinished.Client, unfinished.Body = constantClient{isReachable: false}, strings.NewReader("")
		writer.Go(func() {
			_, err := p.Put(unfinished)
			assert.Error(t, err)
		})
		time.Sleep(100 * time.Millisecond)
		_, err := p.Put(request)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), date, time.Second)
	})
}
