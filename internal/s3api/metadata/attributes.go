// Package metadata encodes the three opaque strings of object.Info. They are stored data, so each
// starts with a format version, and every released version must stay readable.
package metadata

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strconv"

	"ecstore/internal/protocol"
	"ecstore/internal/s3api/checksum"
)

const (
	formatVersion = 1
	// partChecksumsVersion is the format of Attributes that have PartChecksums.
	partChecksumsVersion = 2
)

// ErrCorrupt means that stored metadata is malformed or has an unknown format version.
var ErrCorrupt = errors.New("stored metadata is malformed or has an unknown format version")

// Attributes is the immutable metadata of a version. Format 1 is:
//
//	version(1) md5(16) algorithm(1) digest(by algorithm)
//
// followed, for a multipart object only, by:
//
//	isComposite(1) partCount(2) uploadDigest(16) partSizes(rest)
//
// Format 2 adds partAlgorithm(1) partDigests(by algorithm and count) before partSizes. An envelope may precede either, and
// is all that a hidden marker has.
type Attributes struct {
	Envelope protocol.Envelope
	// MD5 is the digest of the bytes or, for a multipart object, of the parts' digests.
	MD5 [16]byte
	// Checksum is the checksum that the client chose, if any.
	Checksum checksum.Value
	// IsComposite means that Checksum covers the parts' checksums, not the bytes.
	IsComposite bool
	// PartCount is 0 unless a multipart upload created the object.
	PartCount int
	// UploadDigest identifies the CompleteMultipartUpload request that created the object.
	UploadDigest [16]byte
	// PartSizes is the result of EncodePartSizes.
	PartSizes string
	// PartChecksums is the result of JoinPartChecksums.
	PartChecksums checksum.Value
}

// Encode returns the stored form of a.
func (a *Attributes) Encode() string {
	if a.Envelope.IsHidden {
		return a.Envelope.Wrap("")
	}
	buffer := append(append(make([]byte, 0, 128), formatVersion), a.MD5[:]...)
	buffer = append(append(buffer, byte(a.Checksum.Algorithm)), a.Checksum.Digest...)
	if a.PartCount > 0 {
		var isComposite byte
		if a.IsComposite {
			isComposite = 1
		}
		buffer = binary.BigEndian.AppendUint16(append(buffer, isComposite), uint16(a.PartCount))
		buffer = append(buffer, a.UploadDigest[:]...)
		if a.PartChecksums.Algorithm != checksum.None {
			buffer = append(append(buffer, byte(a.PartChecksums.Algorithm)), a.PartChecksums.Digest...)
			buffer[0] = partChecksumsVersion
		}
		buffer = append(buffer, a.PartSizes...)
	}
	return a.Envelope.Wrap(string(buffer))
}

// DecodeAttributes reverses Encode without allocation.
func DecodeAttributes(encoded string) (Attributes, error) {
	const fixedLength, multipartLength = 18, 19
	var a Attributes
	if protocol.HasEnvelope(encoded) {
		a.Envelope, encoded = protocol.SplitEnvelope(encoded)
		if a.Envelope.IsHidden {
			return a, nil
		}
	}
	if len(encoded) < fixedLength || encoded[0] != formatVersion && encoded[0] != partChecksumsVersion {
		return a, ErrCorrupt
	}
	copy(a.MD5[:], encoded[1:])
	rest, err := cutChecksums(encoded[fixedLength-1:], 1, &a.Checksum)
	if err != nil || rest == "" && encoded[0] == formatVersion {
		return a, err
	}
	if len(rest) < multipartLength {
		return a, ErrCorrupt
	}
	a.IsComposite, a.PartCount = rest[0] == 1, int(binary.BigEndian.Uint16([]byte(rest[1:3])))
	copy(a.UploadDigest[:], rest[3:])
	a.PartSizes = rest[multipartLength:]
	if encoded[0] == partChecksumsVersion {
		a.PartSizes, err = cutChecksums(a.PartSizes, a.PartCount, &a.PartChecksums)
	}
	return a, err
}

// cutChecksums sets value to the algorithm and the count digests at the start of encoded.
func cutChecksums(encoded string, count int, value *checksum.Value) (rest string, err error) {
	if encoded == "" {
		return "", ErrCorrupt
	}
	algorithm, rest := checksum.Algorithm(encoded[0]), encoded[1:]
	if !algorithm.IsValid() || len(rest) < count*algorithm.GetSize() {
		return "", ErrCorrupt
	}
	*value = checksum.Value{Algorithm: algorithm, Digest: rest[:count*algorithm.GetSize()]}
	return rest[len(value.Digest):], nil
}

// AppendETag appends the quoted entity tag.
func (a *Attributes) AppendETag(buffer []byte) []byte {
	buffer = hex.AppendEncode(append(buffer, '"'), a.MD5[:])
	if a.PartCount > 0 {
		buffer = strconv.AppendInt(append(buffer, '-'), int64(a.PartCount), 10)
	}
	return append(buffer, '"')
}

// FormatETag returns the quoted entity tag.
func (a *Attributes) FormatETag() string { return string(a.AppendETag(make([]byte, 0, 48))) }

// FormatChecksum returns Checksum as clients see it.
func (a *Attributes) FormatChecksum() string {
	if a.IsComposite {
		return a.Checksum.String() + "-" + strconv.Itoa(a.PartCount)
	}
	return a.Checksum.String()
}

// GetChecksumType returns the value of x-amz-checksum-type.
func (a *Attributes) GetChecksumType() string { return FormatChecksumType(a.IsComposite) }

// FormatChecksumType returns the name of a checksum type.
func FormatChecksumType(isComposite bool) string {
	if isComposite {
		return "COMPOSITE"
	}
	return "FULL_OBJECT"
}
