package s3

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/httpserver"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// errSuspended is the result of a handler whose request continues in ContinueRequest.
var errSuspended = errors.New("the request waits for the store")

// getObject serves GetObject and HeadObject.
func (s *Server) getObject(r *request) error {
	r.preconditions, r.verifiesBody = r.parseConditions(), r.isVerification()
	get := object.GetRequest{
		Key: r.getStoreKey(), MetadataOnly: r.Method == "HEAD", NeedsBody: r.preconditions.getBodyPredicate(), SelectRange: r.getRangeSelector(),
		BypassesCache: r.verifiesBody,
	}
	if s.getStarter == nil || r.versionID != nil {
		result, err := s.readVersion(get, r.versionID)
		return s.answerGet(r, &result, err)
	}
	r.pendingGet = s.getStarter.NewGet(get, r.Exchange)
	return s.advanceGet(r)
}

// ContinueRequest implements httpserver.Continuation.
func (r *request) ContinueRequest() { r.server.endHandler(r, r.server.advanceGet(r)) }

func (s *Server) advanceGet(r *request) error {
	isDone, err := r.pendingGet.Advance(&r.result)
	if !isDone {
		r.Suspend(r)
		return errSuspended
	}
	return s.answerGet(r, &r.result, err)
}

// answerGet sends the result of the read of getObject.
func (s *Server) answerGet(r *request, result *object.Object, err error) error {
	if err := s.reportRead(r, result, err); err != nil {
		return err
	}
	defer result.Close()
	r.RecordVersion(result.Version)
	current, err := decodeVersion(&result.Info)
	if err != nil {
		return err
	}
	if isAnswered, err := r.answerConditions(r.preconditions, &current); isAnswered {
		return err
	}
	selected, err := r.selectRange(&current)
	if err != nil {
		return err
	}
	if r.verifiesBody {
		return r.verifyRange(result, selected)
	}
	headerOffset := r.MarkHeaders()
	if r.versionID == nil {
		s.addExpirationHeader(r, &current)
	}
	if err = r.sendObject(result, &current, selected); err != nil {
		// An error document must not carry the object's validators, encoding or cache lifetime.
		r.TruncateHeaders(headerOffset)
	}
	return err
}

func (r *request) parseConditions() (preconditions conditions) {
	for _, header := range r.Headers {
		preconditions.addHeader(header.Name, header.Value)
	}
	return preconditions
}

// answerConditions ends a read with 304 or 412 unless v meets preconditions.
func (r *request) answerConditions(preconditions conditions, v *version) (isAnswered bool, err error) {
	switch preconditions.evaluateVersion(v) {
	case http.StatusPreconditionFailed:
		return true, errPreconditionFailed
	case http.StatusNotModified:
		return true, r.sendNotModified(v)
	}
	return false, nil
}

// getBodyPredicate returns the value of object.GetRequest.NeedsBody.
func (c conditions) getBodyPredicate() func(object.Info) bool {
	if c == (conditions{}) {
		return nil
	}
	captured := c
	return func(info object.Info) bool {
		candidate, err := decodeVersion(&info)
		return err == nil && captured.evaluateVersion(&candidate) == http.StatusOK
	}
}

// readObject reads the object that r addresses.
func (s *Server) readObject(r *request, get object.GetRequest) (object.Object, error) {
	result, err := s.readVersion(get, r.versionID)
	return result, s.reportRead(r, &result, err)
}

// reportRead reports the cost of a read even if it has failed with err, and returns the error for the client.
func (s *Server) reportRead(r *request, result *object.Object, err error) error {
	r.AddIntegerHeader("X-Ecstore-Backend-Requests", int64(result.BackendRequests))
	// Only a caller who may list the key learns that it does not exist.
	if errors.Is(err, object.ErrNotFound) && !s.isAllowed(r.caller, r.bucket, policy.ListBucket, r.key) {
		return errAccessDenied
	}
	if r.bucket.IsVersioned() {
		return r.describeRead(result, err)
	}
	return err
}

// getRangeSelector returns the value of object.GetRequest.SelectRange.
func (r *request) getRangeSelector() func(object.Info) (offset, length int64) {
	if _, hasPartNumber := r.query.Lookup("partNumber"); !hasPartNumber && r.Headers.Get("range") == "" {
		return nil
	}
	return func(info object.Info) (offset, length int64) {
		defer r.TruncateHeaders(r.MarkHeaders())
		if candidate, err := decodeVersion(&info); err == nil {
			if selected, err := r.selectRange(&candidate); err == nil {
				return selected.offset, selected.length
			}
		}
		return 0, 0
	}
}

func (r *request) selectRange(v *version) (byteRange, error) {
	rangeHeader := r.Headers.Get("range")
	if _, hasPartNumber := r.query.Lookup("partNumber"); hasPartNumber {
		if rangeHeader != "" {
			return byteRange{}, s3err.InvalidRequest.Errorf("the request has both Range and partNumber")
		}
		return r.selectPart(v)
	}
	// Only an entity tag validates If-Range: a date could join the bytes of two versions.
	if validator, found := r.Headers.Lookup("if-range"); found && validator != v.attributes.FormatETag() {
		rangeHeader = ""
	}
	selected, err := parseRange(rangeHeader, v.size)
	if err != nil {
		r.AddHeader("Content-Range", fmt.Sprintf("bytes */%d", v.size))
	}
	return selected, err
}

func (r *request) selectPart(v *version) (byteRange, error) {
	number, err := r.parsePartNumber()
	if err != nil {
		return byteRange{}, err
	}
	offset, length, err := v.attributes.LocatePart(number, v.size)
	if v.attributes.PartCount > 0 {
		r.AddIntegerHeader("x-amz-mp-parts-count", int64(v.attributes.PartCount))
	}
	return byteRange{offset: offset, length: length, isPartial: true, partNumber: number}, err
}

// addVersionHeaders adds the headers that 200, 206 and 304 have in common.
func (r *request) addVersionHeaders(v *version) {
	r.EndHeader(v.attributes.AppendETag(r.BeginHeader("ETag")))
	r.addLastModified(v)
}

func (r *request) addLastModified(v *version) {
	lastModified := v.headers.LastModified
	// RFC 9110 section 8.8.2.1 forbids a date in the future, which a writer's clock can produce.
	if lastModified.After(r.now) {
		lastModified = r.now
	}
	r.EndHeader(httpserver.AppendDate(r.BeginHeader("Last-Modified"), lastModified))
}

// sendNotModified includes the metadata that can change while the entity tag stays, so that a
// cache refreshes its copy of it.
func (r *request) sendNotModified(v *version) error {
	lines, err := r.applyOverrides(v.headers.Lines)
	if err != nil {
		return err
	}
	r.addVersionHeaders(v)
	r.AddHeaderLines(lines)
	r.addTagHeaders(v.tags)
	return r.sendStatus(http.StatusNotModified)
}

func (r *request) sendObject(result *object.Object, v *version, selected byteRange) error {
	lines, err := r.applyOverrides(v.headers.Lines)
	if err != nil {
		return err
	}
	r.addVersionHeaders(v)
	r.AddHeaderLines(lines)
	r.AddHeaderLines("Accept-Ranges: bytes\r\n")
	status := http.StatusOK
	// Content-Range cannot describe an empty part.
	if selected.isPartial && selected.length > 0 {
		status = http.StatusPartialContent
		r.EndHeader(fmt.Appendf(r.BeginHeader("Content-Range"), "bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, v.size))
	}
	if strings.EqualFold(r.Headers.Get("x-amz-checksum-mode"), "ENABLED") {
		r.addRangeChecksum(v.attributes, result.Checksum, selected)
	}
	r.addTagHeaders(v.tags)
	switch {
	case r.Method == "HEAD":
		r.SendHead(status, selected.length)
	case selected.length == 0:
		r.Send(status, nil)
	case result.Body != nil && r.config.PaceDownload != nil:
		return r.streamRange(status, r.config.PaceDownload(r.bucketName, result.Body), selected)
	case result.Body != nil:
		return r.streamRange(status, result.Body, selected)
	case int64(len(result.Bytes.GetBytes())) != v.size:
		return fmt.Errorf("the store returned %d bytes of an object of %d", len(result.Bytes.GetBytes()), v.size)
	default:
		r.Send(status, result.Bytes.GetBytes()[selected.offset:][:selected.length])
	}
	return nil
}

// addRangeChecksum adds the checksum of selected, if that is the object or one of its parts. crc is the
// CRC64NVME of the object.
func (r *request) addRangeChecksum(attributes metadata.Attributes, crc uint64, selected byteRange) {
	switch {
	case selected.isPartial && selected.partNumber == 0:
		return
	case selected.isPartial && attributes.PartCount > 0:
		if part := attributes.GetPartChecksum(selected.partNumber); part.Algorithm != checksum.None {
			r.AddHeader(part.Algorithm.GetHeaderName(), part.String())
			r.AddHeader("x-amz-checksum-type", attributes.GetChecksumType())
		}
		return
	}
	attributes = addDefaultChecksum(attributes, crc)
	r.addChecksumHeaders(&attributes)
}

// applyOverrides replaces the stored header lines that response-* parameters name.
func (r *request) applyOverrides(lines string) (string, error) {
	for _, parameter := range r.query {
		requestName, found := strings.CutPrefix(parameter.Name, "response-")
		name := metadata.GetResponseName(requestName)
		switch {
		case !found || name == "":
			continue
		case r.accessKey == nil:
			return "", s3err.InvalidRequest.Errorf("parameter %s requires a signed request", parameter.Name)
		case !httpguts.ValidHeaderFieldValue(parameter.Value):
			return "", s3err.InvalidArgument.Errorf("parameter %s contains a control character", parameter.Name)
		}
		kept := slices.DeleteFunc(slices.Collect(strings.Lines(lines)), func(line string) bool { return strings.HasPrefix(line, name+":") })
		lines = strings.Join(kept, "") + name + ": " + parameter.Value + "\r\n"
	}
	return lines, nil
}
