package metadata

import (
	"cmp"
	"encoding/binary"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"ecstore/internal/object"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/httpheader"
	"ecstore/internal/s3api/s3err"
)

const (
	userPrefix = "x-amz-meta-"
	// maxUserLength bounds the names (without userPrefix) and values of user metadata together.
	maxUserLength = 2 << 10
	// maxLinesLength bounds Headers.Lines.
	maxLinesLength = 8 << 10
	// The first maxExemptLength bytes of the lines that start with exemptPrefix count toward neither limit, so that
	// `ecstore copy` can annotate every valid object.
	exemptPrefix    = userPrefix + "ecstore-"
	maxExemptLength = 256
)

// standardHeaders lists the stored headers other than user metadata, by request and response name.
var standardHeaders = [...]struct{ requestName, responseName string }{
	{"content-type", "Content-Type"},
	{"cache-control", "Cache-Control"},
	{"expires", "Expires"},
	{"content-encoding", "Content-Encoding"},
	{"content-disposition", "Content-Disposition"},
	{"content-language", "Content-Language"},
}

// GetResponseName returns the spelling in Headers.Lines of the stored standard header with the
// lower-case requestName, or "" if there is no such header.
func GetResponseName(requestName string) string {
	for _, header := range standardHeaders {
		if header.requestName == requestName {
			return header.responseName
		}
	}
	return ""
}

// Headers is the headers register. Format 1 is: version(1) ambiguousSeconds(1) unixMilliseconds(7) lines(rest).
type Headers struct {
	LastModified time.Time
	// AmbiguousSeconds has the meaning that it has in object.Modification.
	AmbiguousSeconds uint8
	// Lines holds validated "Name: value\r\n" lines, which a response includes as they are.
	Lines string
	// Checksum, if a self-copy has set it, replaces Attributes.Checksum.
	Checksum checksum.Value
}

// checksumLinePrefix starts the first stored line if that holds Headers.Checksum. A program that does
// not know it sends the line as a harmless header.
const checksumLinePrefix = "X-Ecstore-Checksum: "

// Encode returns the stored form of h.
func (h Headers) Encode() string {
	prefix := [9]byte{formatVersion}
	binary.BigEndian.PutUint64(prefix[1:], uint64(h.LastModified.UnixMilli()))
	prefix[1] = h.AmbiguousSeconds
	if h.Checksum.Algorithm != checksum.None {
		h.Lines = checksumLinePrefix + EncodeChecksum(h.Checksum) + "\r\n" + h.Lines
	}
	return string(prefix[:]) + h.Lines
}

// EncodeChecksum returns the stored form of Headers.Checksum, for its line and for object.MetadataRequest.ChecksumRegister.
func EncodeChecksum(value checksum.Value) string {
	return value.Algorithm.String() + " " + value.String()
}

// DecodeHeaders reverses Encode, and applies the checksum register and the date that follow the encoded headers. It allocates only for a Checksum.
func DecodeHeaders(encoded string) (Headers, error) {
	if len(encoded) < 9 || encoded[0] != formatVersion {
		return Headers{}, ErrCorrupt
	}
	milliseconds := int64(binary.BigEndian.Uint64([]byte(encoded[1:9])) << 8 >> 8)
	h := Headers{LastModified: time.UnixMilli(milliseconds).UTC(), AmbiguousSeconds: encoded[1], Lines: encoded[9:]}
	var checksumRegister string
	h.Lines, checksumRegister, _ = strings.Cut(h.Lines, object.ChecksumSeparator)
	if checksumRegister != "" {
		var date time.Time
		checksumRegister, date = object.SplitDate(checksumRegister)
		h = h.replaceModification(h.GetModification().AdvanceTo(date.Truncate(time.Millisecond).UTC()))
	}
	line, hasChecksum := strings.CutPrefix(h.Lines, checksumLinePrefix)
	if hasChecksum {
		line, h.Lines, _ = strings.Cut(line, "\r\n")
	} else if checksumRegister == "" {
		return h, nil
	}
	name, digest, _ := strings.Cut(cmp.Or(checksumRegister, line), " ")
	algorithm, err := checksum.ParseAlgorithm(name)
	if err == nil {
		h.Checksum, err = checksum.Parse(algorithm, digest)
	}
	if err != nil {
		return Headers{}, ErrCorrupt
	}
	return h, nil
}

// ExtractHeaders selects and validates the request headers that are stored with an object.
func ExtractHeaders(headers httpheader.List, now time.Time) (Headers, error) {
	lines := make([]byte, 0, 512)
	userLength, exemptLength, hasContentType := 0, 0, false
	for index, header := range headers {
		name := GetResponseName(header.Name)
		isUser := strings.HasPrefix(header.Name, userPrefix)
		if _, isRepeated := headers[:index].Lookup(header.Name); isRepeated || name == "" && !isUser {
			continue
		}
		value := joinValues(header, headers[index+1:])
		if isUser {
			name = header.Name
			if length := len(name) + len(value) + len(": \r\n"); strings.HasPrefix(name, exemptPrefix) && exemptLength+length <= maxExemptLength {
				exemptLength += length
			} else {
				userLength += len(name) - len(userPrefix) + len(value)
			}
		} else if name == "Content-Encoding" {
			value = removeChunkedEncoding(value)
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return Headers{}, s3err.InvalidArgument.Errorf("header %.64q contains an invalid character", name)
		}
		if value != "" || isUser {
			hasContentType = hasContentType || name == "Content-Type"
			lines = append(append(append(append(lines, name...), ": "...), value...), "\r\n"...)
		}
	}
	if !hasContentType {
		lines = append(lines, "Content-Type: binary/octet-stream\r\n"...)
	}
	if userLength > maxUserLength || len(lines)-exemptLength > maxLinesLength {
		return Headers{}, s3err.MetadataTooLarge.Errorf("user metadata has %d bytes (limit %d), and all stored headers %d (limit %d)",
			userLength, maxUserLength, len(lines), maxLinesLength)
	}
	return Headers{LastModified: now, Lines: string(lines)}, nil
}

func joinValues(first httpheader.Field, following httpheader.List) string {
	for _, header := range following {
		if header.Name == first.Name {
			first.Value += "," + header.Value
		}
	}
	return first.Value
}

// removeChunkedEncoding drops aws-chunked, which describes the upload and not the object.
func removeChunkedEncoding(encodings string) string {
	var kept []string
	for encoding := range strings.SplitSeq(encodings, ",") {
		if !strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked") {
			kept = append(kept, encoding)
		}
	}
	return strings.TrimSpace(strings.Join(kept, ","))
}
