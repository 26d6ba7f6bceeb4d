package multipart

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/object"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

const (
	// minPartSize applies to every part but the last.
	minPartSize   = 5 << 20
	maxObjectSize = 5 << 40
)

var errClaimed = s3err.ServiceUnavailable.Errorf("an earlier completion of the upload may still take effect; retry with backoff")

// PartReference is a part as the client lists it.
type PartReference struct {
	Number    int
	ETag      string
	Checksums []checksum.Value
}

// Completion is a CompleteMultipartUpload request.
type Completion struct {
	Parts []PartReference
	// ExpectedChecksum and ExpectedChecksumType are checked unless they are zero, and
	// ExpectedSize unless it is negative.
	ExpectedChecksum     checksum.Value
	ExpectedChecksumType string
	ExpectedSize         int64
	Client               object.Client
	// Condition, if not nil, applies to the object's key. The upload stays in progress if it fails.
	Condition *object.Condition
	// Envelope is that of the object.
	Envelope object.Envelope
	// Original, if not nil, has the MD5 and the part count of an object whose part sizes are unknown. The upload is a copy of it, and gets its ETag.
	Original *metadata.Attributes
	// Versioning has the meaning that it has in object.ComposeRequest.
	Versioning *object.Versioning
}

// Complete joins the parts into the object and ends the upload. A repeated request never undoes a
// change. Once the upload has ended, it succeeds for as long as the object is current or the store keeps the receipt.
func (u Upload) Complete(store object.Store, completion Completion) (metadata.Attributes, error) {
	digest, err := u.digestParts(completion.Parts)
	if err != nil {
		return metadata.Attributes{}, err
	}
	attributes, err := u.composeObject(store, completion, digest)
	if err != nil {
		// An earlier or concurrent copy of this request may have removed the record or the parts.
		published, readError := u.findPublished(store, digest)
		if readError != nil && errors.Is(err, object.ErrOverloaded) {
			return attributes, err
		} else if readError != nil {
			return attributes, reportPossibleEffect(readError)
		} else if published == nil {
			return u.repeatReplaced(store, &completion, digest, u.classifyFailure(store, err))
		}
		attributes, _ = metadata.DecodeAttributes(published.Attributes) // findPublished has decoded them.
		if err := completion.checkPublished(published, attributes); err != nil {
			return attributes, err
		} else if err := u.checkUnstoredChecksums(store, &completion, published, &attributes); err != nil {
			return attributes, err
		}
		// The current version may be a copy of the one that the completion has written.
		originalID, err := u.findReplacedID(store, completion.Versioning, digest)
		if err != nil {
			return attributes, err
		}
		attributes.Envelope.HistoryID = cmp.Or(originalID, attributes.Envelope.HistoryID)
	}
	if errors.Is(err, object.ErrUnavailable) {
		// A current version whose write was refused may lack fragments, which only a Compose lands again.
		_, err = u.composeObject(store, completion, digest)
		if errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrOverloaded) {
			return attributes, reportPossibleEffect(err)
		}
	}
	if err != nil {
		if err := store.ConfirmCompose(u.formatRecordKey()); err != nil {
			return attributes, reportPossibleEffect(err)
		}
	}
	return attributes, u.deleteParts(store, store.EndCompose(u.formatRecordKey(), completion.computeReceipt(digest)))
}

// findPublished returns the current object if it has digest, and otherwise nil. It opens the bytes of such an object, because
// the marker of a write that has failed for lost fragments can be current too.
func (u Upload) findPublished(store object.Store, digest [16]byte) (*object.Info, error) {
	hasDigest := func(info object.Info) bool { return hasUploadDigest(info, digest) }
	current, err := store.Get(object.GetRequest{Key: u.Key, NeedsBody: hasDigest})
	if errors.Is(err, object.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer current.Close()
	if !hasDigest(current.Info) {
		return nil, nil
	}
	return &current.Info, nil
}

// classifyFailure converts the error of a completion whose object is not current.
func (u Upload) classifyFailure(store object.Store, err error) error {
	if errors.Is(err, object.ErrSuperseded) {
		return cmp.Or[error](u.deleteUpload(store), ErrNoSuchUpload)
	}
	// Parts are missing for another reason if a concurrent request has ended the upload.
	switch _, recordError := u.GetRecord(store); {
	case errors.Is(err, object.ErrNotFound) && !errors.Is(err, object.ErrKeyAbsent), errors.Is(recordError, ErrNoSuchUpload):
		return ErrNoSuchUpload
	case errors.Is(err, object.ErrSourceChanged):
		return s3err.InvalidPart.Errorf("a part was replaced by other bytes during the request")
	case errors.Is(err, object.ErrOtherCompletion):
		return s3err.InvalidPart.Errorf("an earlier request has completed the upload with other parts or checksums")
	case errors.Is(err, object.ErrClaimed):
		return errClaimed
	}
	return err
}

// digestParts validates the order of references and returns Attributes.UploadDigest.
func (u Upload) digestParts(references []PartReference) (digest [16]byte, err error) {
	if len(references) == 0 {
		return digest, s3err.MalformedXML.Errorf("the request lists no Part")
	}
	hash := sha256.New()
	hash.Write(u.ID[:])
	for index, reference := range references {
		if reference.Number < 1 || reference.Number > MaxPartNumber {
			return digest, s3err.InvalidPart.Errorf("PartNumber %d is not between 1 and %d", reference.Number, MaxPartNumber)
		}
		if index > 0 && reference.Number <= references[index-1].Number {
			return digest, s3err.InvalidPartOrder.Errorf("PartNumber %d follows %d", reference.Number, references[index-1].Number)
		}
		fmt.Fprintf(hash, "%d%q", reference.Number, strings.Trim(reference.ETag, `"`))
	}
	return [16]byte(hash.Sum(nil)), nil
}

func (u Upload) composeObject(store object.Store, completion Completion, digest [16]byte) (attributes metadata.Attributes, err error) {
	record, err := u.GetRecord(store)
	if err != nil {
		return attributes, err
	}
	parts, err := u.getParts(store, completion.Parts)
	if err != nil {
		return attributes, err
	}
	if err := checkSizes(parts, &completion); err != nil {
		return attributes, err
	}
	if attributes, err = buildAttributes(record, parts, completion); err != nil {
		return attributes, err
	}
	attributes.UploadDigest, attributes.Envelope = digest, completion.Envelope
	attributes.PartChecksums = cmp.Or(joinChecksums(parts, parts[0].Attributes.Checksum.Algorithm), joinChecksums(parts, checksum.CRC64NVME))
	if original := completion.Original; original != nil {
		if attributes.IsComposite {
			return attributes, s3err.InvalidRequest.Errorf("a copy with the ETag of other parts cannot have a composite checksum")
		}
		attributes.MD5, attributes.PartCount, attributes.PartSizes, attributes.PartChecksums = original.MD5, original.PartCount, "", checksum.Value{}
	}
	request := object.ComposeRequest{
		Key: u.Key, Client: completion.Client, Condition: completion.Condition, RecordKey: u.formatRecordKey(),
		Attributes: attributes.Encode(), Headers: record.Headers.Encode(), Tags: record.Tags, DateHeaders: metadata.DateHeaders, GetDate: metadata.GetDate,
	}
	for _, part := range parts {
		request.Sources = append(request.Sources, object.Source{Key: u.formatPartKey(part.Number), Size: part.Size, Checksum: part.crc64NVME})
	}
	isReported := false
	request.Versioning, request.ReportID = completion.Versioning, func(id object.HistoryID) { attributes.Envelope.HistoryID, isReported = id, true }
	err = store.Compose(request)
	if err == nil && !isReported {
		attributes.Envelope.HistoryID, err = u.findReplacedID(store, completion.Versioning, digest)
	}
	return attributes, err
}

// getParts reads each part's metadata, which involves only the object's own servers.
func (u Upload) getParts(store object.Store, references []PartReference) ([]Part, error) {
	parts := make([]Part, len(references))
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrency)
	for index := 0; index < len(references) && ctx.Err() == nil; index++ {
		group.Go(func() (err error) {
			parts[index], err = u.getPart(store, references[index])
			return err
		})
	}
	return parts, group.Wait()
}

func (u Upload) getPart(store object.Store, reference PartReference) (Part, error) {
	result, err := store.Get(object.GetRequest{Key: u.formatPartKey(reference.Number), MetadataOnly: true})
	if errors.Is(err, object.ErrNotFound) {
		return Part{}, s3err.InvalidPart.Errorf("part %d was not uploaded", reference.Number)
	} else if err != nil {
		return Part{}, err
	}
	part, err := decodePart(reference.Number, result.Info)
	if err != nil {
		return part, err
	}
	if etag := part.Attributes.FormatETag(); strings.Trim(reference.ETag, `"`) != strings.Trim(etag, `"`) {
		return part, s3err.InvalidPart.Errorf("part %d has ETag %s, not %.64q", part.Number, etag, reference.ETag)
	}
	for _, expected := range reference.Checksums {
		if part.getChecksum(expected.Algorithm) != expected {
			return part, newPartChecksumError(part.Number, expected)
		}
	}
	return part, nil
}

// getChecksum returns a value of another algorithm if the part has none of the requested one.
func (p *Part) getChecksum(algorithm checksum.Algorithm) checksum.Value {
	if algorithm == checksum.CRC64NVME {
		return checksum.FromCRC64NVME(p.crc64NVME)
	}
	return p.Attributes.Checksum
}

func joinChecksums(parts []Part, algorithm checksum.Algorithm) checksum.Value {
	checksums := make([]checksum.Value, len(parts))
	for index := range parts {
		checksums[index] = parts[index].getChecksum(algorithm)
	}
	return metadata.JoinPartChecksums(checksums)
}

func checkSizes(parts []Part, completion *Completion) error {
	var size int64
	for index, part := range parts {
		size += part.Size
		if part.Size < minPartSize && index < len(parts)-1 {
			return s3err.EntityTooSmall.Errorf("part %d has %d bytes; the minimum is %d", part.Number, part.Size, minPartSize)
		}
	}
	if size > maxObjectSize {
		return s3err.EntityTooLarge.Errorf("object size %d exceeds the limit of %d bytes", size, int64(maxObjectSize))
	}
	return completion.checkSize(size)
}

func buildAttributes(record Record, parts []Part, completion Completion) (metadata.Attributes, error) {
	etagHash, sizes := md5.New(), make([]int64, len(parts))
	for index, part := range parts {
		etagHash.Write(part.Attributes.MD5[:])
		sizes[index] = part.Size
	}
	attributes := metadata.Attributes{MD5: [16]byte(etagHash.Sum(nil)), PartCount: len(parts), PartSizes: metadata.EncodePartSizes(sizes)}
	expected := completion.ExpectedChecksum
	if record.Algorithm == checksum.None {
		record.Algorithm = expected.Algorithm
		if record.Algorithm == checksum.None {
			return attributes, nil
		}
		record.IsComposite = !record.Algorithm.IsCRC() || completion.ExpectedChecksumType == metadata.FormatChecksumType(true)
	}
	var err error
	attributes.IsComposite = record.IsComposite
	attributes.Checksum, err = combineChecksums(record, parts)
	if err != nil {
		return attributes, err
	}
	return attributes, completion.checkChecksum(&attributes)
}

func combineChecksums(record Record, parts []Part) (combined checksum.Value, err error) {
	compositeHash := record.Algorithm.NewHash()
	for _, part := range parts {
		switch value := part.getChecksum(record.Algorithm); {
		case value.Algorithm != record.Algorithm:
			return combined, s3err.InvalidRequest.Errorf("part %d has no %s checksum", part.Number, record.Algorithm)
		case record.IsComposite:
			compositeHash.Write([]byte(value.Digest))
		default:
			combined = checksum.Combine(combined, value, part.Size)
		}
	}
	if record.IsComposite {
		combined = checksum.Value{Algorithm: record.Algorithm, Digest: string(compositeHash.Sum(nil))}
	}
	return combined, nil
}
