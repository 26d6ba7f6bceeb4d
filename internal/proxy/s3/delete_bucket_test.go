package s3_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
)

// A deletion lists the objects twice and then the uploads. A PUT runs before each of these calls.
func TestPutDuringDeleteBucketKeepsTheBucket(t *testing.T) {
	for putIndex := range 3 {
		f := newFixture(t)
		listCount, putStatus := 0, make(chan int, 1)
		f.interceptCalls("List", func() error {
			listCount++
			if listCount == putIndex+1 {
				putStatus <- f.sendSigned("PUT", "/tiles/key", "data").StatusCode
			}
			return nil
		})
		f.requireError(http.StatusConflict, "BucketNotEmpty", f.sendSigned("DELETE", "/tiles", ""))
		require.Equal(t, http.StatusOK, <-putStatus)
		f.requireContent("key", []byte("data"))
	}
}

func TestUploadsEndOnlyWithASuccessfulDeleteBucket(t *testing.T) {
	f := newFixture(t)
	u := f.createUpload("layer", "", "")
	part, listCount := u.putPart(1, []byte("data")), 0
	f.interceptCalls("List", func() error {
		listCount++
		if listCount == 3 {
			f.sendSigned("PUT", "/tiles/key", "data")
		}
		return nil
	})
	f.requireError(http.StatusConflict, "BucketNotEmpty", f.sendSigned("DELETE", "/tiles", ""))
	_, err := u.completeParts(part)
	require.NoError(t, err)
	f.requireContent("layer", []byte("data"))

	f.createUpload("layer", "", "")
	for _, target := range []string{"/tiles/layer", "/tiles/key", "/tiles"} {
		f.requireStatus(http.StatusNoContent, f.sendSigned("DELETE", target, ""))
	}
	// A bucket without an ID has the key prefix of the deleted one, so it would list a remaining upload.
	require.NoError(t, f.catalog.CreateBucket(t.Context(), catalog.Bucket{Name: *bucket}))
	require.NotContains(t, f.requireStatus(http.StatusOK, f.sendSigned("GET", "/tiles?uploads", "")).body, "<Key>")
}

func TestDeleteBucketDuringPutFailsThePut(t *testing.T) {
	f := newFixture(t)
	deleteStatus := make(chan int, 1)
	f.interceptCalls("Put", func() error {
		f.injectError("", nil) // The deletion stores its fence.
		deleteStatus <- f.sendSigned("DELETE", "/tiles", "").StatusCode
		return nil
	})
	f.requireError(http.StatusNotFound, "NoSuchBucket", f.sendSigned("PUT", "/tiles/key", "data"))
	require.Equal(t, http.StatusNoContent, <-deleteStatus)
	_, err := f.store.Get(object.GetRequest{Key: "tiles/key"})
	require.ErrorIs(t, err, object.ErrNotFound)
}

// newDisconnectedFixture returns a second proxy of f's store, whose catalog stays as f's is now.
func (f *fixture) newDisconnectedFixture() *fixture {
	disconnected := newFixture(f.T, func(config *s3.Config) { config.Store = f.store })
	current, err := f.catalog.GetBucket(f.Context(), *bucket)
	require.NoError(f, err)
	require.NoError(f, disconnected.catalog.UpdateBucket(f.Context(), &catalog.Bucket{Name: *bucket}, func(bucket *catalog.Bucket) { *bucket = *current }))
	disconnected.catalog.IsDisconnected.Store(true)
	return disconnected
}

func TestDisconnectedProxyAcknowledgesNoWriteToADeletedBucket(t *testing.T) {
	f := newFixture(t)
	disconnected := f.newDisconnectedFixture()
	disconnected.putObject("key", []byte("data"))
	disconnected.requireStatus(http.StatusNoContent, disconnected.sendSigned("DELETE", "/tiles/key", ""))

	// The first deletion fails before its fence.
	f.injectError("Put", object.ErrUnavailable)
	f.requireError(http.StatusServiceUnavailable, "ServiceUnavailable", f.sendSigned("DELETE", "/tiles", ""))
	f.injectError("", nil)
	f.requireStatus(http.StatusNoContent, f.sendSigned("DELETE", "/tiles", ""))
	f.requireError(http.StatusServiceUnavailable, "ServiceUnavailable", disconnected.sendSigned("PUT", "/tiles/key", "data"))

	f.requireStatus(http.StatusOK, f.sendSigned("PUT", "/tiles", ""))
	f.requireError(http.StatusNotFound, "NoSuchKey", f.sendSigned("GET", "/tiles/key", ""))
	f.newDisconnectedFixture().putObject("key", []byte("data"))
}

func TestShedFenceReadAfterACommitIsNotSlowDown(t *testing.T) {
	f := newFixture(t)
	disconnected := f.newDisconnectedFixture()
	f.interceptCalls("Get", func() error {
		if f.store.CountKeys() > 0 {
			return object.ErrOverloaded
		}
		return nil
	})
	f.requireError(http.StatusServiceUnavailable, "ServiceUnavailable", disconnected.sendSigned("PUT", "/tiles/key", "data"))
}

func TestCanceledDeletionStopsNoWriteWithoutTheControlPlane(t *testing.T) {
	f := newFixture(t)
	listCount := 0
	f.interceptCalls("List", func() error {
		listCount++
		if listCount == 2 {
			return object.ErrUnavailable
		}
		return nil
	})
	f.requireError(http.StatusServiceUnavailable, "ServiceUnavailable", f.sendSigned("DELETE", "/tiles", ""))
	f.newDisconnectedFixture().putObject("key", []byte("data"))
}

func TestPutDoesNotReachTheNextBucketOfItsName(t *testing.T) {
	f := newFixture(t)
	statuses := make(chan []int, 1)
	f.interceptCalls("Put", func() error {
		f.injectError("", nil)
		statuses <- []int{f.sendSigned("DELETE", "/tiles", "").StatusCode, f.sendSigned("PUT", "/tiles", "").StatusCode}
		return nil
	})
	f.requireError(http.StatusNotFound, "NoSuchBucket", f.sendSigned("PUT", "/tiles/key", "data"))
	require.Equal(t, []int{http.StatusNoContent, http.StatusOK}, <-statuses)
	f.requireError(http.StatusNotFound, "NoSuchKey", f.sendSigned("GET", "/tiles/key", ""))
	created, err := f.catalog.GetBucket(t.Context(), *bucket)
	require.NoError(t, err)
	require.NotEmpty(t, created.ID)
}

// A PUT that commits after the last listing of a deletion fails, and leaves its object to CollectOrphans. The first bucket has no ID.
func TestNewBucketInheritsNoObjectOrUpload(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.putObject("key", []byte("data"))
		f.createUpload("key", "", "")
		deleted, err := f.catalog.GetBucket(t.Context(), *bucket)
		require.NoError(t, err)
		require.NoError(t, f.catalog.DeleteBucket(t.Context(), deleted))
		f.requireStatus(http.StatusOK, f.sendSigned("PUT", "/tiles", ""))
		f.requireError(http.StatusNotFound, "NoSuchKey", f.sendSigned("GET", "/tiles/key", ""))
		for _, target := range []string{"/tiles", "/tiles?uploads"} {
			require.NotContains(t, f.requireStatus(http.StatusOK, f.sendSigned("GET", target, "")).body, "<Key>")
		}
	}
}
