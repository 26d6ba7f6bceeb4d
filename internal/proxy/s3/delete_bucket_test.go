package s3_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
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
		if listCount++; listCount == 2 {
			return object.ErrUnavailable
		}
		return nil
	})
	f.requireError(http.StatusServiceUnavailable, "ServiceUnavailable", f.sendSigned("DELETE", "/tiles", ""))
	f.newDisconnectedFixture().putObject("key", []byte("data"))
}

func TestPutDoesNotReachTheNextBucketOfItsName(t *testing.T) {
	for _, isUpgradePending := range []bool{false, true} {
		f := newFixture(t)
		f.catalog.IsUpgradePending.Store(isUpgradePending)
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
		require.Equal(t, isUpgradePending, created.ID == "")
	}
}

// lateStore runs beforeCommit between the last check of the bucket and the commit of a write.
type lateStore struct {
	object.Store
	beforeCommit func()
}

func (s lateStore) Put(request object.PutRequest) (object.Info, error) {
	finish := request.Finish
	request.Finish = func(crc uint64) (string, error) {
		defer s.beforeCommit()
		return finish(crc)
	}
	return s.Store.Put(request)
}

func TestPutThatCommitsAfterDeleteBucketRemovesItsObject(t *testing.T) {
	for _, scenario := range []struct{ hasID, isFenced, expectsRemoval bool }{{true, true, true}, {false, true, false}, {true, false, false}} {
		f := newFixture(t)
		f.catalog.IsUpgradePending.Store(!scenario.hasID)
		f.requireStatus(http.StatusOK, f.sendSigned("PUT", "/late", ""))
		deleted, err := f.catalog.GetBucket(t.Context(), "late")
		require.NoError(t, err)
		writer := newFixture(t, func(config *s3.Config) {
			config.Catalog, config.Store = f.catalog, lateStore{f.store, func() {
				if scenario.isFenced {
					assert.Equal(t, http.StatusNoContent, f.sendSigned("DELETE", "/late", "").StatusCode)
				} else {
					// A control plane that is being restored can lack a bucket that nobody has deleted.
					assert.NoError(t, f.catalog.DeleteBucket(t.Context(), deleted))
				}
			}}
		})
		writer.requireError(http.StatusNotFound, "NoSuchBucket", writer.sendSigned("PUT", "/late/key", "data"))
		_, err = f.store.Get(object.GetRequest{Key: deleted.FormatKey("key")})
		require.Equal(t, scenario.expectsRemoval, errors.Is(err, object.ErrNotFound), "%+v", scenario)
	}
}

// A proxy that crashes after such a commit leaves its object. The first bucket has no ID.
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
