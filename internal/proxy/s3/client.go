package s3

import (
	"context"
	"errors"
	"time"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

const (
	// unconfirmedClientHeader is set by a load balancer, which cannot probe its client as the proxy does.
	unconfirmedClientHeader = "x-ecstore-unconfirmed-client"
	// unconfirmedBodyHeader is set for every change, because the balancer forwards the head before it knows when the body arrives.
	unconfirmedBodyHeader = "x-ecstore-unconfirmed-body"
	// maxBodyDelay is the time after the head within which a body is as recent as the head.
	maxBodyDelay = 250 * time.Millisecond
	// lateFINDelay covers the balancer's delayed acknowledgement, and a round trip of 50 ms for the FIN that follows it.
	lateFINDelay = 100 * time.Millisecond
)

// canceledContext makes a lookup in the catalog return without a request to the control plane.
var canceledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// IsDisconnected implements object.Client, which every change checks directly before its first irrevocable step. It
// is also true once the access key has been revoked or has expired.
func (r *request) IsDisconnected() bool {
	return r.Exchange.IsDisconnected() || r.recheckAccessKey(canceledContext) != nil
}

// newChangeContext returns the context of a change of the catalog, which checks the client before each attempt.
func (r *request) newChangeContext() context.Context {
	return catalog.WithClient(context.Background(), r.IsDisconnected)
}

func (r *request) recheckAccessKey(ctx context.Context) error {
	if r.accessKey == nil {
		return nil
	}
	accessKey, err := r.config.Catalog.GetAccessKey(ctx, r.accessKey.ID)
	if err != nil {
		return convertCatalogError(err)
	}
	return checkExpiry(accessKey, r.config.Now())
}

// explainAbandonment replaces object.ErrAbandoned if the access key has caused it.
func (r *request) explainAbandonment(err error) error {
	if errors.Is(err, object.ErrAbandoned) {
		if keyError := r.recheckAccessKey(context.Background()); keyError != nil {
			return keyError
		}
	}
	return err
}

// confirmClient follows the last input of a change, which the network may have delayed beyond the client's timeout.
func (r *request) confirmClient() error {
	hasLateBody := r.Headers.Get(unconfirmedBodyHeader) != "" && r.config.Now().Sub(r.now) > maxBodyDelay
	if !r.hasWaitedForFIN && (hasLateBody || r.Headers.Get(unconfirmedClientHeader) != "") {
		time.Sleep(lateFINDelay)
		r.hasWaitedForFIN = r.ContentLength == 0
	}
	if h := r.heartbeat; h != nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
	}
	if !r.ConfirmClient() {
		return object.ErrAbandoned
	}
	return nil
}
