package s3_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
)

// A deletion lists the objects twice and then the uploads. A PUT runs before each of these calls.
func TestPutDuringDeleteBucketKeepsTheBucket(t *testing.T) {
	for putIndex := range 3 {
		f := newFixture(t)
		listCount, putStatus := 0, make(chan int, 1)
		f.interceptCalls("List", func() error {
			if listCount++; listCount == putIndex+1 {
				putStatus <- f.sendSigned("PUT", "/tiles/key", "data").StatusCode
			}
			return nil
		})
		f.requireError(http.StatusConflict, "BucketNotEmpty", f.sendSigned("DELETE", "/tiles", ""))
		require.Equal(t, http.StatusOK, <-putStatus)
		f.requireContent("key", []byte("data"))
	}
}

func TestDeleteBucketDuringPutFailsThePut(t *testing.T) {
	f := newFixture(t)
	deleteStatus := make(chan int, 1)
	f.interceptCalls("Put", func() error {
		deleteStatus <- f.sendSigned("DELETE", "/tiles", "").StatusCode
		return nil
	})
	f.requireError(http.StatusNotFound, "NoSuchBucket", f.sendSigned("PUT", "/tiles/key", "data"))
	require.Equal(t, http.StatusNoContent, <-deleteStatus)
	_, err := f.store.Get(object.GetRequest{Key: "tiles/key"})
	require.ErrorIs(t, err, object.ErrNotFound)
}
