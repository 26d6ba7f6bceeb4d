package proxy

import (
	"io"

	"ecstore/internal/base/admission"
	"ecstore/internal/coordinator"
	"ecstore/internal/object"
)

// A bucket has six flows in the admission.Limiter: its reads, its small changes, those among them that will wait for lagging
// servers, its uploads above maxInteractiveUpload, its large downloads, and its listings. Costs are in units of one small read.
const (
	bytesPerCost, entriesPerCost = 32 << 10, 4
	// minPageCost is the part of a listing's cost that is charged before its page is read.
	minPageCost = 4
	// streamedBytesPerCost applies to uploads above one stripe, and follows their CPU time. Smaller ones are charged
	// less, so the overwrites of large tiles stay within the guaranteed share of their own bucket.
	streamedBytesPerCost = 16 << 10
	// An upload is charged once per transferQuantum.
	transferQuantum = 4 << 20
	// A download above downloadQuantum is charged once per that many bytes, as its client reads them.
	downloadQuantum, downloadBytesPerCost = 1 << 20, 64 << 10
)

// ShedEarly returns object.ErrOverloaded if a read, or a write, in the named bucket would now be shed.
func (p *Proxy) ShedEarly(bucketName string, isWrite bool) error {
	priority := admission.PriorityInteractive
	if isWrite {
		priority = admission.PriorityWrite
	}
	if p.limiter.GetWaiterCount() > 0 && p.limiter.ShouldShed(object.GetTenant(bucketName), priority) {
		return object.ErrOverloaded
	}
	return nil
}

// PaceRefusal returns when a client may be told of object.ErrOverloaded.
func (p *Proxy) PaceRefusal() { p.limiter.PaceRefusal() }

// admitRead must be followed by Finish of its result, if it succeeds.
func (p *Proxy) admitRead(key string) (admission.Ticket, error) {
	return p.admitOperation(key, admission.PriorityInteractive)
}

// admitWrite must be followed by Finish of its result, if it succeeds.
func (p *Proxy) admitWrite(key string) (admission.Ticket, error) {
	return p.admitOperation(key, p.chooseWritePriority(key))
}

func (p *Proxy) admitOperation(key string, priority admission.Priority) (admission.Ticket, error) {
	ticket, err := p.limiter.Admit(object.GetTenant(key), priority)
	if err != nil {
		return ticket, object.ErrOverloaded
	}
	return ticket, nil
}

// chooseWritePriority gives the writes that will wait for lagging servers a share of their own.
func (p *Proxy) chooseWritePriority(key string) admission.Priority {
	if p.cluster.IsLagging(key) {
		return admission.PriorityBackground
	}
	return admission.PriorityWrite
}

// paceFlow charges cost to the flow that priority selects in the bucket of key, and waits for its limit. It fails only if
// client, which may be nil, leaves meanwhile.
func (p *Proxy) paceFlow(key string, priority admission.Priority, cost int64, client object.Client) error {
	request := admission.Request{Tenant: object.GetTenant(key), Priority: priority, Cost: cost}
	if p.limiter.Pace(request, coordinator.QueuedClient{Client: client}) != nil {
		return object.ErrAbandoned
	}
	return nil
}

func chargeRead(ticket admission.Ticket, request *object.GetRequest, result *object.Object) {
	if result.Body != nil {
		length := result.Size
		if request.SelectRange != nil {
			_, length = request.SelectRange(result.Info)
		}
		ticket.AddCost(min(length, downloadQuantum) / bytesPerCost)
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
	proxy  *Proxy
	key    string
	client object.Client
	// Of the unread bytes, permittedBytes have been waited for and pendingBytes have not.
	permittedBytes, pendingBytes int64
}

func (b *pacedBody) Read(data []byte) (int, error) {
	if b.permittedBytes <= 0 && b.pendingBytes > 0 {
		quantum := min(b.pendingBytes, transferQuantum)
		b.permittedBytes, b.pendingBytes = b.permittedBytes+quantum, b.pendingBytes-quantum
		if err := b.proxy.paceFlow(b.key, admission.PriorityBulk, quantum/streamedBytesPerCost, b.client); err != nil {
			return 0, err
		}
	}
	count, err := b.Reader.Read(data)
	b.permittedBytes -= int64(count)
	return count, err
}

// PaceDownload returns a body that writes the bytes of body within the limit of the named bucket's downloads.
func (p *Proxy) PaceDownload(bucketName string, body object.Body) object.Body {
	return &pacedDownload{Body: body, limiter: p.limiter, tenant: object.GetTenant(bucketName)}
}

type pacedDownload struct {
	object.Body
	limiter     *admission.Limiter
	tenant      admission.Tenant
	destination io.Writer
	// Of the unwritten bytes, permittedBytes have been waited for and pendingBytes have not.
	permittedBytes, pendingBytes int64
}

// WriteRange implements object.Body.
func (d *pacedDownload) WriteRange(destination io.Writer, offset, length int64) error {
	if length <= downloadQuantum {
		return d.Body.WriteRange(destination, offset, length)
	}
	d.destination, d.permittedBytes, d.pendingBytes = destination, 0, length
	d.waitForQuantum()
	return d.Body.WriteRange(d, offset, length)
}

func (d *pacedDownload) Write(data []byte) (int, error) {
	for d.permittedBytes < int64(len(data)) && d.pendingBytes > 0 {
		d.waitForQuantum()
	}
	d.permittedBytes -= int64(len(data))
	return d.destination.Write(data)
}

func (d *pacedDownload) waitForQuantum() {
	quantum := min(d.pendingBytes, downloadQuantum)
	d.permittedBytes, d.pendingBytes = d.permittedBytes+quantum, d.pendingBytes-quantum
	// Without a client, Pace cannot fail. One that has closed its sending side may still read.
	_ = d.limiter.Pace(admission.Request{Tenant: d.tenant, Priority: admission.PriorityBulk, Cost: quantum / downloadBytesPerCost, HasStarted: true}, nil)
}
