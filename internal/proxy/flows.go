package proxy

import (
	"io"

	"ecstore/internal/base/admission"
	"ecstore/internal/coordinator"
	"ecstore/internal/object"
)

// A bucket has three flows in the admission.Isolator: its listings, its uploads above maxInteractiveUpload, and
// the interactive one with all else. Costs and capacities are in units of one read.
const (
	writeCost, listingCost       = 2, 32
	bytesPerCost, entriesPerCost = 32 << 10, 4
	// minPageCost is the part of a listing's cost that is charged before its page is read.
	minPageCost = 4
	// streamedBytesPerCost applies to uploads above one stripe, and follows their CPU time. Smaller ones are charged
	// less, so the overwrites of large tiles stay within the guaranteed share of their own bucket.
	streamedBytesPerCost = 16 << 10
	// maxUploadCost bounds the capacity for which a long upload waits.
	maxUploadCost = 64
	// An upload is charged once per transferQuantum. A download is charged only for its first, since its client may read no more.
	transferQuantum = 4 << 20
)

// enterInteractiveFlow must be followed by Finish or Cancel of its result, if it succeeds.
func (l *operationLimiter) enterInteractiveFlow(tenant admission.Tenant, cost int64) (admission.Ticket, error) {
	ticket, err := l.flows.Admit(admission.Request{Tenant: tenant, Cost: cost})
	if err != nil {
		return ticket, object.ErrOverloaded
	}
	return ticket, nil
}

// paceFlow charges cost to the flow that priority selects in the bucket of key, and waits for its limit. It fails only if
// client, which may be nil, leaves meanwhile.
func (l *operationLimiter) paceFlow(key string, priority admission.Priority, cost int64, client object.Client) error {
	ticket, err := l.flows.AdmitWhileConnected(admission.Request{Tenant: object.GetTenant(key), Priority: priority, Cost: cost, HasStarted: true}, coordinator.QueuedClient{Client: client})
	if err != nil {
		return object.ErrAbandoned
	}
	ticket.Finish()
	return nil
}

func chargeRead(ticket admission.Ticket, request *object.GetRequest, result *object.Object) {
	if result.Body != nil {
		length := result.Size
		if request.SelectRange != nil {
			_, length = request.SelectRange(result.Info)
		}
		ticket.AddCost(min(length, transferQuantum) / bytesPerCost)
		return
	}
	ticket.AddCost(int64(len(result.Bytes.GetBytes())) / bytesPerCost)
	// Listings and multipart uploads must not yield to their own reads.
	if !request.MetadataOnly && object.GetPlacementKey(request.Key) == request.Key {
		ticket.CountViewer()
	}
}

// pacedBody reads the body of a bulk upload. It waits once per transferQuantum, because concurrent uploads that
// took turns at each read would all finish at the same moment.
type pacedBody struct {
	io.Reader
	limiter *operationLimiter
	key     string
	client  object.Client
	// Of the unread bytes, permittedBytes have been waited for and pendingBytes have not.
	permittedBytes, pendingBytes int64
}

func (b *pacedBody) Read(data []byte) (int, error) {
	if b.permittedBytes <= 0 && b.pendingBytes > 0 {
		quantum := min(b.pendingBytes, transferQuantum)
		b.permittedBytes, b.pendingBytes = b.permittedBytes+quantum, b.pendingBytes-quantum
		if err := b.limiter.paceFlow(b.key, admission.PriorityBulk, quantum/streamedBytesPerCost, b.client); err != nil {
			return 0, err
		}
	}
	count, err := b.Reader.Read(data)
	b.permittedBytes -= int64(count)
	return count, err
}
