package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/control/catalog"
	"ecstore/internal/coordinator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

const (
	// A load balancer that ends TCP sets either header, because it answers the probes itself.
	unconfirmedClientHeader = "x-ecstore-unconfirmed-client"
	unconfirmedBodyHeader   = "x-ecstore-unconfirmed-body"
	// lateFINDelay covers the balancer's delayed acknowledgement, and a round trip of 50 ms for the FIN that follows it.
	lateFINDelay = 100 * time.Millisecond

	catalogProbePollInterval = 5 * time.Millisecond
)

// canceledContext makes a lookup in the catalog return without a request to the control plane.
var canceledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

var errKeyUnconfirmed = errors.New("the access key was not confirmed at the last check of the change")

// errProbeUnanswered is a 503, because slow servers may have left the client no time.
var errProbeUnanswered = fmt.Errorf("%w: the client acknowledged no probe before the deadline, or the response had no bytes left for one", object.ErrUnavailable)

var _ object.Client = (*request)(nil)

// IsCanceled implements object.Client, which every change checks directly before its first irrevocable step. It
// is also true while checkAuthorization fails, and once a probe is needed for which the response has no bytes left.
func (r *request) IsCanceled() bool {
	if r.Exchange.IsCanceled() || r.hasExhaustedProbes.Load() {
		return true
	}
	err := r.checkAuthorization()
	if err != nil {
		r.refusal.Store(new(err))
	}
	return err != nil
}

// checkAuthorization fails once the access key has been revoked, has changed or has expired, once the copy run of the request has
// been superseded or the versioning of its bucket has changed, and while any of these is unconfirmed. It does not block.
func (r *request) checkAuthorization() error {
	if r.recheckAccessKey(canceledContext) != nil {
		return convertCatalogError(errKeyUnconfirmed)
	}
	return cmp.Or(r.checkVersioning(), r.copyRunGuard.Check())
}

// PollProbe implements object.Client. Once the probes have used up the start of the status line, a response with
// heartbeats begins early. The change of any other request then fails, because nothing shows that its client still waits.
func (r *request) PollProbe(startTime *time.Duration) (isAnswered bool) {
	r.probeMutex.Lock()
	defer r.probeMutex.Unlock()
	if r.WasConnectedWithin(startTime) {
		return true
	}
	r.hasAwaitedProbe.Store(true)
	if h := r.heartbeat; h != nil {
		if !h.mutex.TryLock() {
			return false
		}
		defer h.mutex.Unlock()
		if !r.CanProbe() {
			r.sendHeartbeat() // It does not block, because the last probe has been acknowledged.
		}
	}
	if !r.CanProbe() {
		r.hasExhaustedProbes.Store(true)
		return false
	}
	r.Exchange.PollProbe()
	return r.WasConnectedWithin(startTime)
}

// GetProofAge implements object.Client. A load balancer marks a request that may be older than the previous response on its connection.
func (r *request) GetProofAge() (age time.Duration, hasProof bool) {
	if r.hasUnconfirmedClient() {
		return 0, false
	}
	return r.Exchange.GetProofAge()
}

// HasReceivedVersion implements object.Client. A pipelined request can be older than the response with id, so only the
// acknowledgement of that response, or of a later one, shows that the client has outlived it.
func (r *request) HasReceivedVersion(id protocol.VersionID) bool {
	if id != r.GetPreviousVersion() {
		return false
	}
	_, hasProof := r.GetProofAge()
	return hasProof || mutation.IsDisabled("a received version needs an acknowledged response")
}

// IsAuthorizationPending implements object.Client.
func (r *request) IsAuthorizationPending() bool {
	return r.copyRunGuard.IsRenewalPending() || r.accessKey != nil && r.config.Catalog.IsConfirmationPending()
}

// isAbandoned is IsCanceled for a caller that may block.
func (r *request) isAbandoned() bool {
	coordinator.AwaitAuthorization(r)
	return r.IsCanceled()
}

// newChangeContext returns the context of a change of the catalog, which checks the client before each attempt.
func (r *request) newChangeContext() context.Context {
	return catalog.WithProbe(catalog.WithClient(context.Background(), r.isAbandoned), r.awaitProbe)
}

// awaitProbe is a catalog.Probe.
func (r *request) awaitProbe(timeout time.Duration) (isAnswered bool) {
	var startTime time.Duration
	for waited := time.Duration(0); !r.PollProbe(&startTime); waited += catalogProbePollInterval {
		if waited >= timeout || r.hasExhaustedProbes.Load() || r.Exchange.IsCanceled() {
			return false
		}
		time.Sleep(catalogProbePollInterval)
	}
	return true
}

// explainAbandonment replaces object.ErrAbandoned if the client is still connected.
func (r *request) explainAbandonment(err error) error {
	if errors.Is(err, object.ErrAbandoned) {
		if keyError := r.recheckAccessKey(context.Background()); keyError != nil {
			return keyError
		} else if refusal := r.refusal.Load(); refusal != nil {
			return *refusal
		} else if r.hasAwaitedProbe.Load() && !r.Exchange.IsCanceled() {
			return errProbeUnanswered
		}
	}
	return err
}

func (r *request) hasUnconfirmedClient() bool {
	return r.Headers.Get(unconfirmedClientHeader) != "" || r.Headers.Get(unconfirmedBodyHeader) != ""
}

// waitForLateFIN follows the last input of a change, which the network may have delayed beyond the client's timeout.
// A load balancer answers every probe itself, so only the FIN that follows that input shows that its client has left.
func (r *request) waitForLateFIN() {
	if !r.hasWaitedForFIN && r.hasUnconfirmedClient() {
		time.Sleep(lateFINDelay)
		r.hasWaitedForFIN = r.ContentLength == 0
	}
}
