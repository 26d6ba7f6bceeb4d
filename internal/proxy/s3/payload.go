package s3

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"

	"ecstore/internal/proxy/s3/awschunked"
	"ecstore/internal/proxy/s3/sigv4"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/httpheader"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// payload is a request body without its transfer encodings. Nothing read from it may take effect
// before finish has succeeded.
type payload struct {
	source  io.Reader
	chunked *awschunked.Reader
	// size is -1 if the request does not declare it.
	size     int64
	readSize int64

	// A hash is nil if nothing needs it. The store computes CRC64NVME, so that has no hash here.
	md5Hash, sha256Hash, checksumHash hash.Hash
	algorithm                         checksum.Algorithm

	expectedMD5, expectedChecksum checksum.Value
	expectedSHA256                string
	hasTrailer                    bool
	// delegatesMD5 says that the reader of the payload writes to md5Hash.
	delegatesMD5 bool
}

// openPayload validates the headers that describe the body, and reads nothing.
func (r *request) openPayload() (*payload, error) {
	p := &r.payload
	*p = payload{source: r.Body, size: r.ContentLength}
	if encoded, found := r.Headers.Lookup("content-md5"); found {
		var err error
		if p.expectedMD5, err = checksum.Parse(checksum.MD5, encoded); err != nil {
			return nil, s3err.InvalidDigest.Errorf("Content-MD5 %.64q is not the base64 of 16 bytes", encoded)
		}
		p.md5Hash = md5.New()
	}
	if err := p.selectEncoding(r); err != nil {
		return nil, err
	}
	if p.chunked == nil && r.declaresChunkedEncoding() {
		return nil, s3err.InvalidRequest.Errorf("an aws-chunked body requires a STREAMING value of x-amz-content-sha256, not %.64q",
			r.Headers.Get("x-amz-content-sha256"))
	}
	// The checksum header of CompleteMultipartUpload describes the object, not the body.
	if r.operation.route == completeUploadRoute {
		return p, nil
	}
	return p, p.selectChecksum(r)
}

// declaresChunkedEncoding reports whether any header says that the body has aws-chunked framing.
func (r *request) declaresChunkedEncoding() bool {
	return slices.ContainsFunc(r.Headers, func(header httpheader.Field) bool {
		return header.Name == "content-encoding" && strings.Contains(strings.ToLower(header.Value), "aws-chunked") ||
			header.Name == "x-amz-decoded-content-length" && header.Value != strconv.FormatInt(r.ContentLength, 10)
	})
}

func (p *payload) selectEncoding(r *request) error {
	trailerName := strings.ToLower(r.Headers.Get("x-amz-trailer"))
	mode := r.Headers.Get("x-amz-content-sha256")
	p.hasTrailer = trailerName != ""
	if p.hasTrailer && !strings.HasSuffix(mode, "-TRAILER") {
		return s3err.InvalidRequest.Errorf("x-amz-trailer is not valid with x-amz-content-sha256 %.64q", mode)
	}
	var verifier awschunked.Verifier
	switch mode {
	case "", sigv4.UnsignedPayload:
		return nil
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		verifier = sigv4.NewChain(&r.signature, r.getSigningSecret())
	default:
		digest, err := hex.DecodeString(mode)
		if err != nil || len(digest) != sha256.Size {
			return s3err.InvalidArgument.Errorf("x-amz-content-sha256 %.80q is neither a digest nor a supported mode", mode)
		}
		p.expectedSHA256, p.sha256Hash = string(digest), sha256.New()
		return nil
	}
	size, err := strconv.ParseUint(r.Headers.Get("x-amz-decoded-content-length"), 10, 63)
	if err != nil {
		return s3err.MissingContentLength.Errorf("an aws-chunked body requires a valid x-amz-decoded-content-length")
	}
	p.chunked = awschunked.NewReader(r.Body, verifier, trailerName)
	p.source, p.size = p.chunked, int64(size)
	return nil
}

func (p *payload) selectChecksum(r *request) error {
	algorithm, encoded, err := r.findChecksumHeader()
	switch {
	case err != nil:
	case p.hasTrailer && algorithm != checksum.None:
		err = s3err.InvalidRequest.Errorf("the request has both x-amz-trailer and %s", algorithm.GetHeaderName())
	case p.hasTrailer:
		algorithm, err = checksum.ParseAlgorithm(strings.TrimPrefix(strings.ToLower(r.Headers.Get("x-amz-trailer")), checksum.HeaderPrefix))
	case algorithm != checksum.None:
		p.expectedChecksum, err = checksum.Parse(algorithm, encoded)
	}
	p.setAlgorithm(algorithm)
	return err
}

// findChecksumHeader returns the one x-amz-checksum-ALGORITHM header, or checksum.None.
func (r *request) findChecksumHeader() (algorithm checksum.Algorithm, encoded string, err error) {
	for _, header := range r.Headers {
		name, found := strings.CutPrefix(header.Name, checksum.HeaderPrefix)
		if !found || name == "algorithm" || name == "type" || name == "mode" {
			continue
		}
		if algorithm != checksum.None {
			return checksum.None, "", s3err.InvalidRequest.Errorf("the request has more than one %s* header", checksum.HeaderPrefix)
		}
		if algorithm, err = checksum.ParseAlgorithm(name); err != nil {
			break
		}
		encoded = header.Value
	}
	return algorithm, encoded, err
}

// setAlgorithm selects the checksum that finish returns. It must precede the first Read.
func (p *payload) setAlgorithm(algorithm checksum.Algorithm) {
	p.algorithm, p.checksumHash = algorithm, nil
	if algorithm != checksum.None && algorithm != checksum.CRC64NVME {
		p.checksumHash = algorithm.NewHash()
	}
}

// Read returns io.EOF only after the declared size, and otherwise only *s3err.Error.
func (p *payload) Read(destination []byte) (int, error) {
	count, err := p.source.Read(destination)
	p.readSize += int64(count)
	digests := [...]hash.Hash{p.md5Hash, p.sha256Hash, p.checksumHash}
	if p.delegatesMD5 {
		digests[0] = nil
	}
	for _, digest := range digests {
		if digest != nil {
			digest.Write(destination[:count])
		}
	}
	if err == nil || err == io.EOF && p.readSize >= p.size {
		return count, err
	}
	if _, found := errors.AsType[*s3err.Error](err); found {
		return count, err
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return count, s3err.RequestTimeout.Errorf("the body stalled after %d of %d bytes", p.readSize, p.size)
	}
	return count, s3err.IncompleteBody.Errorf("the body ended or was malformed after %d of %d bytes", p.readSize, p.size)
}

// readEnd reads what follows the declared size, such as a trailer. It may be called again.
func (p *payload) readEnd() error {
	var excess [1]byte
	if _, err := io.ReadFull(p, excess[:]); err == nil || p.size >= 0 && p.readSize > p.size {
		return s3err.IncompleteBody.Errorf("the body is longer than its declared size of %d bytes", p.size)
	} else if err != io.EOF {
		return err
	}
	p.source = http.NoBody
	return nil
}

// confirmedBody is a payload whose last Read includes the remaining waits for the client: for the end of the body, and for a
// late FIN. The store counts its memory as held by a slow client only during a Read.
type confirmedBody struct {
	*payload
	request *request
}

func (b confirmedBody) Read(destination []byte) (int, error) {
	count, err := b.payload.Read(destination)
	if count == 0 || b.readSize < b.size || err != nil && err != io.EOF {
		return count, err
	}
	if err := b.readEnd(); err != nil {
		return 0, err // io.ReadFull would drop an error that accompanies the last byte.
	}
	b.request.waitForLateFIN()
	return count, nil
}

// finish checks that the body ends here and matches every digest that the client declared.
// crc is the CRC64NVME of the bytes read.
func (p *payload) finish(crc uint64) (attributes metadata.Attributes, err error) {
	if err := p.readEnd(); err != nil {
		return attributes, err
	}
	if p.sha256Hash != nil && string(p.sha256Hash.Sum(nil)) != p.expectedSHA256 {
		return attributes, s3err.XAmzContentSHA256Mismatch.Errorf("the SHA-256 of the body is %x, but x-amz-content-sha256 is %x",
			p.sha256Hash.Sum(nil), p.expectedSHA256)
	}
	if p.md5Hash != nil {
		attributes.MD5 = [md5.Size]byte(p.md5Hash.Sum(nil))
	}
	if p.expectedMD5.Algorithm != checksum.None {
		if err := (checksum.Value{Algorithm: checksum.MD5, Digest: string(attributes.MD5[:])}).Verify(p.expectedMD5); err != nil {
			return attributes, err
		}
	}
	attributes.Checksum, err = p.verifyChecksum(crc)
	return attributes, err
}

func (p *payload) verifyChecksum(crc uint64) (actual checksum.Value, err error) {
	switch p.algorithm {
	case checksum.None:
		return actual, nil
	case checksum.CRC64NVME:
		actual = checksum.FromCRC64NVME(crc)
	default:
		actual = checksum.Value{Algorithm: p.algorithm, Digest: string(p.checksumHash.Sum(nil))}
	}
	if p.hasTrailer {
		if p.expectedChecksum, err = checksum.Parse(p.algorithm, p.chunked.GetTrailer()); err != nil {
			return actual, err
		}
	}
	if p.expectedChecksum.Algorithm == checksum.None {
		return actual, nil
	}
	return actual, actual.Verify(p.expectedChecksum)
}
