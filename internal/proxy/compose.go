package proxy

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/admission"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/proxy/transfer"
)

// maxSourceReads bounds the concurrent metadata reads of one Compose.
const maxSourceReads = 64

// Compose implements object.Store.
func (p *Proxy) Compose(request object.ComposeRequest) error {
	condition := convertCondition(request.Condition)
	joiner, err := p.newPartJoiner(&request)
	if err != nil {
		return err
	}
	completion := change.Completion{UploadRecord: p.newUploadRecord(request.Key, request.Client, func() {}), Joiner: joiner, Condition: condition}
	completion.GetDate = convertGetDate(request.GetDate)
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %d", request.RecordKey, request.Attributes, joiner.marker.Checksum))
	completion.RecordKey, completion.Version = request.RecordKey, protocol.VersionID(digest[:])
	if request.Versioning != nil {
		return p.composeVersion(&request, completion)
	}
	return classifyError(completion.Run())
}

// CancelCompose implements object.Store.
func (p *Proxy) CancelCompose(recordKey string, client object.Client) error {
	return p.changeRecord(recordKey, client, (*change.UploadRecord).DecideAbort)
}

// ResolveCompose implements object.Store.
func (p *Proxy) ResolveCompose(recordKey string) error {
	return p.changeRecord(recordKey, nil, (*change.UploadRecord).ResolveInterruptedClaim)
}

// ConfirmCompose implements object.Store.
func (p *Proxy) ConfirmCompose(recordKey string) error {
	return p.changeRecord(recordKey, nil, (*change.UploadRecord).ConfirmPublication)
}

// EndCompose implements object.Store. The receipt is the second half of the tombstone's ID.
func (p *Proxy) EndCompose(recordKey string, receipt object.Receipt) error {
	version := generateVersionID()
	copy(version[len(version)-len(receipt):], receipt[:])
	return p.writeTombstone(recordKey, version, nil)
}

// HasReceipt implements object.Store.
func (p *Proxy) HasReceipt(recordKey string, receipt object.Receipt) (bool, error) {
	state, err := change.ReadState(executor{proxy: p}, recordKey)
	if err != nil {
		return false, classifyError(err)
	}
	return bytes.HasSuffix(state.ID.Version.ID[:], receipt[:]), nil
}

func (p *Proxy) changeRecord(recordKey string, client object.Client, change func(*change.UploadRecord) error) error {
	ticket, err := p.admitWrite(recordKey)
	if err != nil {
		return err
	}
	finishTicket := sync.OnceFunc(ticket.Finish)
	defer finishTicket()
	record := p.newUploadRecord(object.GetPlacementKey(recordKey), client, finishTicket)
	record.RecordKey = recordKey
	return classifyError(change(&record))
}

// newUploadRecord returns a record without its RecordKey. beforeSleep is called whenever the request waits for another.
func (p *Proxy) newUploadRecord(key string, client object.Client, beforeSleep func()) change.UploadRecord {
	rewrite := func(published *protocol.State) error {
		beforeSleep()
		return p.rewriteObject(key, published)
	}
	return change.UploadRecord{Executor: timedExecutor{executor{p, client}, beforeSleep}, Key: key, RewriteObject: rewrite}
}

// rewriteObject is change.UploadRecord.RewriteObject. The copy has the attributes, the headers and the tags of published.
func (p *Proxy) rewriteObject(key string, published *protocol.State) error {
	condition := &change.Condition{DependsOnMetadata: true, InheritsTags: func(*protocol.State) bool { return true }}
	condition.Check = func(current *protocol.State, _ uint64) error {
		if current.ID.Version != published.ID.Version {
			return object.ErrSourceChanged
		} else if current.Values[protocol.RegisterHeaders] != published.Values[protocol.RegisterHeaders] {
			return protocol.ErrContended
		}
		return nil
	}
	keys := &historyKeys{proxy: p, hasTakenEffect: true}
	if err := keys.CopyObject(key, published, key, condition); !errors.Is(err, object.ErrSourceChanged) {
		return keys.classifyError(err)
	}
	return nil
}

// timedExecutor implements change.TimedExecutor.
type timedExecutor struct {
	executor
	beforeSleep func()
}

func (e timedExecutor) GetTiming() protocol.Timing { return e.proxy.cluster.GetTiming() }

func (e timedExecutor) StartStopwatch() change.Stopwatch { return e.proxy.cluster.StartStopwatch() }

func (e timedExecutor) Sleep(duration time.Duration) {
	e.beforeSleep()
	time.Sleep(duration)
}

// readSource is readObject for the bytes that source describes.
func (p *Proxy) readSource(source object.Source, metadataOnly bool, result *object.Object) (*protocol.Marker, error) {
	marker := new(protocol.Marker)
	err := p.readObject(&object.GetRequest{Key: source.Key, MetadataOnly: metadataOnly, NeedsBody: source.Matches}, result, marker)
	if errors.Is(err, object.ErrNotFound) || err == nil && !source.Matches(result.Info) {
		return nil, fmt.Errorf("%w: key=%q", object.ErrSourceChanged, source.Key)
	}
	return marker, err
}

// partJoiner implements change.PartJoiner.
type partJoiner struct {
	proxy       *Proxy
	request     *object.ComposeRequest
	sources     sourceList
	marker      *protocol.Marker
	partMarkers []*protocol.Marker
	isLinkable  bool
	// readBudget, if not nil, replaces the stream budget for the downloads of the sources.
	readBudget *transfer.Budget
	// hasPlacedLinks says that links have landed: on all home slots, or else at handoffPlacements.
	hasPlacedLinks    bool
	handoffPlacements *quorum.Placements
}

func (p *Proxy) newPartJoiner(request *object.ComposeRequest) (*partJoiner, error) {
	joiner := &partJoiner{proxy: p, request: request, sources: make(sourceList, len(request.Sources))}
	markers := make([]*protocol.Marker, len(request.Sources))
	var group errgroup.Group
	group.SetLimit(maxSourceReads)
	for i, source := range request.Sources {
		group.Go(func() (err error) {
			var part object.Object
			markers[i], err = p.readSource(source, true, &part)
			joiner.sources[i] = protocol.Source{Key: source.Key, Version: part.Version}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	joiner.marker, joiner.isLinkable = joinMarkers(markers)
	joiner.marker.Attributes, joiner.partMarkers = request.Attributes, markers
	return joiner, nil
}

// joinMarkers describes the concatenation of parts. Their fragments can be linked if they share a
// seed, and if the result is inline exactly when it has one stripe.
func joinMarkers(parts []*protocol.Marker) (joined *protocol.Marker, isLinkable bool) {
	joined, isLinkable = &protocol.Marker{}, len(parts) > 0
	for i, part := range parts {
		joined.Size += part.Size
		joined.Checksum = erasure.CombineChecksums(joined.Checksum, part.Checksum, part.Size)
		joined.Seed = part.Seed
		if len(part.Parts) != 1 || part.Seed != parts[0].Seed || i > 0 && parts[i-1].Size <= erasure.MaxStripeLength {
			isLinkable = false
			continue
		}
		run := part.Parts[0]
		if last := len(joined.Parts) - 1; last >= 0 && joined.Parts[last].Size == run.Size &&
			joined.Parts[last].FirstNumber+joined.Parts[last].Count == run.FirstNumber {
			joined.Parts[last].Count += run.Count
		} else {
			joined.Parts = append(joined.Parts, run)
		}
	}
	return joined, isLinkable
}

func (j *partJoiner) CopyParts(version protocol.VersionID, completeOptions func(change.WriteOptions) (change.WriteOptions, error)) error {
	p, request := j.proxy, j.request
	reader := j.openSources(request.Sources)
	defer reader.Close()
	_, err := p.writeVersion(&object.PutRequest{
		Key: request.Key, Client: request.Client, Body: reader, Headers: request.Headers, Tags: request.Tags, DateHeaders: request.DateHeaders,
		Finish: func(checksum uint64) (string, error) {
			if checksum != j.marker.Checksum {
				return "", fmt.Errorf("%w: the copied parts have checksum %016x, expected %016x", object.ErrUnavailable, checksum, j.marker.Checksum)
			}
			return request.Attributes, nil
		},
	}, change.WriteOptions{Version: version, Marker: new(*j.marker)}, completeOptions)
	return err
}

func (j *partJoiner) writeSource(destination io.Writer, source object.Source) error {
	var part object.Object
	if _, err := j.proxy.readSource(source, false, &part); err != nil {
		return err
	}
	defer part.Close()
	if part.Body == nil {
		_, err := destination.Write(part.Bytes.GetBytes())
		return err
	}
	if download, isDownload := part.Body.(*transfer.Download); isDownload && j.readBudget != nil {
		download.SetAccount(j.readBudget.GetAccount(source.Key, admission.PriorityInteractive))
	}
	return part.Body.WriteRange(destination, 0, part.Size)
}
