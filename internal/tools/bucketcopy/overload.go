package bucketcopy

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// isOverloadRefusal excludes reads of other stores, because older versions of MinIO also answer SlowDown for missing drives.
func isOverloadRefusal(err error) bool {
	refusal, ok := errors.AsType[*smithyhttp.ResponseError](err)
	return ok && getErrorCode(err) == "SlowDown" && (refusal.Response.Request.Method != http.MethodGet || isEcstoreResponse(refusal.Response.Header))
}

// overloadRetrier is shared by the keys of one pass. Their transfers can occupy all buffers of a proxy for any length of time.
type overloadRetrier struct {
	// changed is broadcast when a key ends its attempts. Its lock guards the counts.
	changed                   *sync.Cond
	activeCount, successCount int64
}

// retryKey calls retryAttempts. If that fails after a SlowDown, it does so again once another key has succeeded.
func (r *overloadRetrier) retryKey(ctx context.Context, attempt func(context.Context, *time.Timer) error) error {
	for {
		isOverloaded, initialSuccessCount := false, r.beginAttempts()
		err := retryAttempts(ctx, func(ctx context.Context, timer *time.Timer) error {
			err := attempt(ctx, timer)
			isOverloaded = isOverloaded || isOverloadRefusal(err)
			return err
		})
		r.endAttempts(err)
		if err == nil || !isOverloaded || !r.waitForSuccess(initialSuccessCount) {
			return err
		}
	}
}

func (r *overloadRetrier) beginAttempts() (successCount int64) {
	r.changed.L.Lock()
	defer r.changed.L.Unlock()
	r.activeCount++
	return r.successCount
}

func (r *overloadRetrier) endAttempts(err error) {
	r.changed.L.Lock()
	defer r.changed.L.Unlock()
	r.activeCount--
	if err == nil {
		r.successCount++
	}
	r.changed.Broadcast()
}

// waitForSuccess waits until successCount exceeds initialSuccessCount, and returns false if no active key is left before that.
func (r *overloadRetrier) waitForSuccess(initialSuccessCount int64) bool {
	r.changed.L.Lock()
	defer r.changed.L.Unlock()
	for r.successCount == initialSuccessCount && r.activeCount > 0 {
		r.changed.Wait()
	}
	return r.successCount > initialSuccessCount
}
