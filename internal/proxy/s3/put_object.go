package s3

import (
	"crypto/md5"
	"net/http"

	"ecstore/internal/object"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

const (
	// maxPutSize bounds one PutObject, UploadPart or copy.
	maxPutSize = 5 << 30
	// minDelegatedHashSize is the size from which the store computes the MD5, the slowest step of an upload,
	// concurrently with the other steps.
	minDelegatedHashSize = 640 << 10
)

func (s *Server) putObject(r *request) error {
	headers, tags, err := r.extractRegisters()
	if err != nil {
		return err
	}
	body, err := r.openUpload()
	if err == nil && r.hasBodyTags() {
		tags, err = r.readBodyTags(body)
	}
	if err != nil {
		return err
	}
	info, err := s.storePayload(r, body, object.PutRequest{Key: r.getStoreKey(), Headers: headers.Encode(), Tags: tags, MayBeSuperseded: true, Versioning: s.getWriteVersioning(r, false)})
	if err != nil {
		return err
	}
	r.addWrittenVersionID(info.GetEnvelope().HistoryID)
	if r.bucket.Lifecycle != "" {
		headers.LastModified = metadata.GetDate(info.Headers)
		decodedTags, _ := metadata.DecodeTags(tags) // extractRegisters has encoded them.
		s.addExpirationHeader(r, &version{size: info.Size, headers: headers, tags: decodedTags})
	}
	return r.sendStored(&info)
}

func (r *request) sendStored(info *object.Info) error {
	attributes, err := metadata.DecodeAttributes(info.Attributes)
	if err != nil {
		return err
	}
	r.EndHeader(attributes.AppendETag(r.BeginHeader("ETag")))
	r.addChecksumHeaders(&attributes)
	r.RecordVersion(info.Version)
	return r.sendStatus(http.StatusOK)
}

// extractRegisters returns the headers and the encoded tags that the request gives a new object.
func (r *request) extractRegisters() (metadata.Headers, string, error) {
	headers, err := metadata.ExtractHeaders(r.Headers, r.now)
	if err != nil {
		return headers, "", err
	}
	tags, err := metadata.ParseTaggingHeader(r.Headers.Get("x-amz-tagging"))
	return headers, tags, err
}

// openUpload opens a body of object data, whose size must be declared.
func (r *request) openUpload() (*payload, error) {
	body, err := r.openPayload()
	if err != nil {
		return nil, err
	}
	if _, hasLength := r.Headers.Lookup("content-length"); body.chunked == nil && (body.size < 0 || !hasLength) {
		return nil, s3err.MissingContentLength.Errorf("the Content-Length header is required")
	}
	return body, nil
}

// storePayload completes put with body, and stores it only if body passes every check.
func (s *Server) storePayload(r *request, body *payload, put object.PutRequest) (object.Info, error) {
	if body.size > maxPutSize {
		return object.Info{}, s3err.EntityTooLarge.Errorf("size %d exceeds the limit of %d bytes; use a multipart upload",
			body.size, int64(maxPutSize))
	}
	body.md5Hash, body.delegatesMD5 = md5.New(), body.size >= minDelegatedHashSize
	if body.delegatesMD5 {
		put.Digest = body.md5Hash
	}
	put.Client, put.Condition, put.Body, put.Size, put.DateHeaders = r.getWriteClient(), r.condition, confirmedBody{body, r}, body.size, metadata.DateHeaders
	put.Finish = func(crc uint64) (string, error) {
		attributes, err := body.finish(crc)
		if err == nil && body.size == 0 {
			r.waitForLateFIN()
		}
		if err == nil {
			// The bucket may have been deleted while the body arrived.
			err = s.retainBucket(r.bucket)
		}
		if err == nil {
			_, err = s.readExpectedState(r)
		}
		attributes.Envelope = r.getEnvelope()
		return attributes.Encode(), err
	}
	info, err := s.config.Store.Put(put)
	if err == nil {
		r.storedSize = body.size
		err = s.retainBucket(r.bucket)
	}
	return info, err
}

func (r *request) addChecksumHeaders(attributes *metadata.Attributes) {
	if algorithm := attributes.Checksum.Algorithm; algorithm != checksum.None {
		r.AddHeader(algorithm.GetHeaderName(), attributes.FormatChecksum())
		r.AddHeader("x-amz-checksum-type", attributes.GetChecksumType())
	}
}
