package proxy

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// maxSourceReads bounds the concurrent metadata reads of one Compose.
const maxSourceReads = 64

// sourceList is the coordinator.Attacher of a Write that links existing fragments.
type sourceList []protocol.Source

// Attach implements coordinator.Attacher.
func (s sourceList) Attach(request *protocol.Request) {
	if request.Kind == protocol.RequestLand {
		request.Fragment.Sources = s
	}
}

// Compose implements object.Store. Each server links the fragments that it has of the parts, so no
// bytes move. If too few servers have all of theirs, as when the parts were handed off to different
// servers, the proxy encodes the object again.
func (p *Proxy) Compose(request object.ComposeRequest) (object.Info, error) {
	if err := p.writeAdmission.acquire(); err != nil {
		return object.Info{}, err
	}
	defer p.writeAdmission.release()
	markers, err := p.readSourceMarkers(request.Sources)
	if err != nil {
		return object.Info{}, err
	}
	marker, isLinkable := joinMarkers(markers)
	if marker.Attributes, err = request.Finish(marker.Checksum); err != nil {
		return object.Info{}, err
	}
	if isLinkable {
		// Nothing is visible after ErrNotLanded, so the write may start again.
		if info, err := p.linkSources(&request, marker); !errors.Is(err, protocol.ErrNotLanded) {
			return info, err
		}
	}
	return p.copySources(&request, marker)
}

// readSource is readObject for one exact version.
func (p *Proxy) readSource(source object.Source, metadataOnly bool, result *object.Object) (*protocol.Marker, error) {
	isExpected := func(info object.Info) bool { return info.Version == source.Version }
	marker, err := p.readObject(&object.GetRequest{Key: source.Key, MetadataOnly: metadataOnly, NeedsBody: isExpected}, nil, result)
	if errors.Is(err, object.ErrNotFound) || err == nil && !isExpected(result.Info) {
		return nil, fmt.Errorf("%w: key=%q", object.ErrSourceChanged, source.Key)
	}
	return marker, err
}

func (p *Proxy) readSourceMarkers(sources []object.Source) ([]*protocol.Marker, error) {
	markers := make([]*protocol.Marker, len(sources))
	var group errgroup.Group
	group.SetLimit(maxSourceReads)
	for i, source := range sources {
		group.Go(func() (err error) {
			markers[i], err = p.readSource(source, true, &object.Object{})
			return err
		})
	}
	return markers, group.Wait()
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

func (p *Proxy) linkSources(request *object.ComposeRequest, marker *protocol.Marker) (object.Info, error) {
	sources := make(sourceList, len(request.Sources))
	for i, source := range request.Sources {
		sources[i] = protocol.Source{Key: source.Key, Version: source.Version}
	}
	options := protocol.WriteOptions{Version: generateVersionID(), Marker: marker, DateHeaders: request.DateHeaders, WallNanos: p.getWallNanos()}
	options.Values[protocol.RegisterHeaders], options.Values[protocol.RegisterTags] = request.Headers, request.Tags
	run, write := &coordinator.Run{Attacher: sources}, &protocol.Write{}
	write.Init(run.Prepare(p.cluster, request.Key, rpc.LaneBulk, coordinator.PurposeWrite), options)
	if err := run.Execute(write); err != nil {
		return object.Info{}, classifyError(err)
	}
	return buildInfo(write.Result()), nil
}

func (p *Proxy) copySources(request *object.ComposeRequest, marker *protocol.Marker) (object.Info, error) {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		var err error
		for i := 0; i < len(request.Sources) && err == nil; i++ {
			err = p.writeSource(writer, request.Sources[i])
		}
		writer.CloseWithError(err)
	}()
	return p.Put(object.PutRequest{
		Key: request.Key, Body: reader, Size: marker.Size, Headers: request.Headers, Tags: request.Tags, DateHeaders: request.DateHeaders,
		Finish: func(checksum uint64) (string, error) {
			if checksum != marker.Checksum {
				return "", fmt.Errorf("%w: the copied parts have checksum %016x, expected %016x", object.ErrUnavailable, checksum, marker.Checksum)
			}
			return marker.Attributes, nil
		},
	})
}

func (p *Proxy) writeSource(destination io.Writer, source object.Source) error {
	var part object.Object
	if _, err := p.readSource(source, false, &part); err != nil {
		return err
	}
	defer part.Close()
	if part.Body == nil {
		_, err := destination.Write(part.Bytes.GetBytes())
		return err
	}
	return part.Body.WriteRange(destination, 0, part.Size)
}
