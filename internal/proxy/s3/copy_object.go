package s3

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"ecstore/internal/base/mutation"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/versionapi"
)

// copySource is a source that the caller may read.
type copySource struct {
	storeKey string
	// versionID has the meaning that it has in a request.
	versionID     *object.HistoryID
	isVersioned   bool
	preconditions conditions
	// canList permits the caller to learn that the key does not exist.
	canList bool
	// Without canReadTags, the copy does not inherit the tags.
	canReadTags bool
}

// parseCopySource parses and authorizes x-amz-copy-source.
func (s *Server) parseCopySource(r *request) (source copySource, err error) {
	header := r.Headers.Get("x-amz-copy-source")
	rawPath, versionID, hasVersion := strings.Cut(header, "?versionId=")
	// Unlike in a request path, "+" stands for a space, as it does in AWS.
	path, err := url.QueryUnescape(rawPath)
	bucketName, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || bucketName == "" || key == "" || validateKey(key) != nil {
		return source, s3err.InvalidArgument.Errorf("x-amz-copy-source %.128q is not a percent-encoded BUCKET/KEY", header)
	}
	bucket := r.bucket
	if bucketName != bucket.Name {
		if bucket, err = s.getBucket(bucketName); err != nil {
			return source, err
		}
	}
	isAllowed := func(action policy.Action) bool { return s.isAllowed(r.caller, bucket, action, key) }
	if !isAllowed(getReadAction(hasVersion)) {
		return source, errAccessDenied
	}
	source = copySource{storeKey: bucket.FormatKey(key), canList: isAllowed(policy.ListBucket), canReadTags: isAllowed(policy.GetObjectTagging), isVersioned: bucket.IsVersioned()}
	if hasVersion {
		if source.versionID, err = parseVersionID(bucket, versionID); err != nil {
			return source, err
		} else if source.versionID != nil {
			source.canReadTags = isAllowed(policy.GetObjectVersionTagging)
		}
	}
	source.canReadTags = source.canReadTags && r.isAllowedBySession(r.bucketName, policy.PutObjectTagging, r.key)
	for _, header := range r.Headers {
		if name, found := strings.CutPrefix(header.Name, "x-amz-copy-source-"); found {
			source.preconditions.addHeader(name, header.Value)
		}
	}
	return source, nil
}

// checkVersion decodes info, and fails unless it meets the preconditions.
func (c *copySource) checkVersion(info *object.Info) (version, error) {
	current, err := decodeVersion(info)
	if err == nil && c.preconditions.evaluateVersion(&current) != http.StatusOK {
		err = errPreconditionFailed
	}
	return current, err
}

// readSource calls consume with the source's version and the bytes that rangeHeader selects.
func (s *Server) readSource(r *request, source copySource, rangeHeader string, consume func(*object.Info, *version, *payload) error) error {
	result, err := s.readVersion(object.GetRequest{Key: source.storeKey, NeedsBody: source.preconditions.getBodyPredicate()}, source.versionID)
	if errors.Is(err, object.ErrNotFound) {
		return source.convertAbsence(err)
	} else if err != nil {
		return err
	}
	defer result.Close()
	current, err := source.checkVersion(&result.Info)
	if err != nil {
		return err
	}
	selected, err := parseCopyRange(rangeHeader, current.size)
	if err != nil {
		return err
	}
	// copyToOwnHistory has already started its heartbeats, and names the source of its last attempt.
	if source.isVersioned && r.heartbeat == nil {
		r.AddHeader(copySourceVersionHeader, versionapi.FormatID(current.attributes.Envelope.HistoryID))
	}
	if result.Body == nil {
		return consume(&result.Info, &current, &payload{source: bytes.NewReader(result.Bytes.GetBytes()[selected.offset:][:selected.length]), size: selected.length})
	}
	reader, writer := io.Pipe()
	var streaming sync.WaitGroup
	streaming.Go(func() {
		err := result.Body.WriteRange(writer, selected.offset, selected.length)
		if err != nil {
			// Without a code, the payload would report the failure as the client's.
			err = fmt.Errorf("%w: %w", classifyError(err), err)
		}
		writer.CloseWithError(err)
	})
	defer streaming.Wait()
	defer reader.Close()
	return consume(&result.Info, &current, &payload{source: reader, size: selected.length})
}

// parseCopyRange is stricter than parseRange: both ends are required, and neither is clamped.
func parseCopyRange(header string, size int64) (byteRange, error) {
	if header == "" {
		return byteRange{length: size}, nil
	}
	specification, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, _ := strings.Cut(specification, "-")
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	if !hasUnit || !hasFirst || !hasLast || last < first {
		return byteRange{}, s3err.InvalidArgument.Errorf("x-amz-copy-source-range %.64q does not have the form bytes=FIRST-LAST", header)
	}
	if last >= size {
		return byteRange{}, s3err.InvalidRange.Errorf("x-amz-copy-source-range %.64q exceeds the source's %d bytes", header, size)
	}
	return byteRange{offset: first, length: last - first + 1}, nil
}

// copyOptions is what CopyObject changes.
type copyOptions struct {
	replacesHeaders, replacesTags bool
	headers                       metadata.Headers
	tags                          string
	algorithm                     checksum.Algorithm
}

func (r *request) parseCopyOptions() (options copyOptions, err error) {
	if _, found := r.Headers.Lookup("x-amz-copy-source-range"); found {
		return options, s3err.InvalidArgument.Errorf("x-amz-copy-source-range is valid only in UploadPartCopy")
	}
	if options.replacesHeaders, err = r.parseDirective("x-amz-metadata-directive"); err != nil {
		return options, err
	}
	if options.replacesTags, err = r.parseDirective("x-amz-tagging-directive"); err != nil {
		return options, err
	}
	if options.algorithm, err = r.getChecksumAlgorithm(); err != nil {
		return options, err
	}
	options.headers, options.tags, err = r.extractRegisters()
	return options, err
}

func (r *request) parseDirective(name string) (isReplace bool, err error) {
	value := r.Headers.Get(name)
	if value != "" && value != "COPY" && value != "REPLACE" {
		return false, s3err.InvalidArgument.Errorf("%s %.64q is neither COPY nor REPLACE", name, value)
	}
	return value == "REPLACE", nil
}

func (s *Server) copyObject(r *request) error {
	source, err := s.parseCopySource(r)
	if err != nil {
		return err
	}
	options, err := r.parseCopyOptions()
	if err != nil {
		return err
	}
	if source.storeKey == r.getStoreKey() && r.bucket.IsVersioned() {
		return s.copyToOwnHistory(r, source, options)
	} else if source.storeKey == r.getStoreKey() && !mutation.IsDisabled("self-copy writes no version") {
		return s.copyToSelf(r, source, options)
	}
	return s.copyBytes(r, source, options)
}

// copyBytes writes a new version.
func (s *Server) copyBytes(r *request, source copySource, options copyOptions) error {
	return s.readSource(r, source, "", func(info *object.Info, current *version, body *payload) error {
		if !options.replacesHeaders {
			options.headers.Lines = current.headers.Lines
		}
		if !options.replacesTags && source.canReadTags {
			options.tags = info.Tags
		} else if !options.replacesTags {
			options.tags = ""
		}
		r.startHeartbeat(s.config.HeartbeatInterval)
		body.setAlgorithm(cmp.Or(options.algorithm, current.attributes.Checksum.Algorithm))
		stored, err := s.storePayload(r, body, object.PutRequest{
			Key: r.getStoreKey(), Headers: options.headers.Encode(), Tags: options.tags, Versioning: r.bucket.GetWriteVersioning(source.versionID != nil),
		})
		if err != nil {
			return err
		}
		r.addWrittenVersionID(stored.GetEnvelope().HistoryID)
		return r.sendCopyResult("CopyObjectResult", &stored)
	})
}

func (s *Server) uploadPartCopy(r *request) error {
	number, err := r.parsePartNumber()
	if err != nil {
		return err
	}
	source, err := s.parseCopySource(r)
	if err != nil {
		return err
	}
	upload, record, err := s.getUpload(r)
	if err != nil {
		return err
	}
	return s.readSource(r, source, r.Headers.Get("x-amz-copy-source-range"), func(_ *object.Info, _ *version, body *payload) error {
		r.startHeartbeat(s.config.HeartbeatInterval)
		body.setAlgorithm(record.Algorithm)
		stored, err := s.storePayload(r, body, upload.NewPartRequest(record, number, r.now))
		if err != nil {
			return err
		}
		return r.sendCopyResult("CopyPartResult", &stored)
	})
}

func (r *request) sendCopyResult(rootName string, info *object.Info) error {
	stored, err := decodeVersion(info)
	if err != nil {
		return err
	}
	return r.sendDocument(rootName, struct {
		LastModified, ETag string
		Checksums          []namedElement `xml:",any"`
	}{formatXMLTime(stored.headers.LastModified), stored.attributes.FormatETag(), formatChecksumElements(&stored.attributes, rootName == "CopyObjectResult")})
}
