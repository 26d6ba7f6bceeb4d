// Package checksum implements the x-amz-checksum-* algorithms.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"

	"ecstore/internal/base/crc"
	"ecstore/internal/s3api/s3err"
)

// HeaderPrefix starts the name of every checksum header.
const HeaderPrefix = "x-amz-checksum-"

// Algorithm identifies a checksum algorithm. Its values are stored: never renumber them.
type Algorithm uint8

// The algorithms.
const (
	None Algorithm = iota
	CRC32
	CRC32C
	CRC64NVME
	SHA1
	SHA256
	SHA512
	MD5
	XXHash64
)

var algorithms = [...]struct {
	name, header string
	size         int
	newHash      func() hash.Hash
	// polynomial is nil unless the algorithm is a CRC.
	polynomial *crc.Polynomial
}{
	CRC32: {"CRC32", HeaderPrefix + "crc32", 4, func() hash.Hash { return crc32.NewIEEE() }, crc.IEEE},
	CRC32C: {"CRC32C", HeaderPrefix + "crc32c", 4,
		func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc.Castagnoli},
	CRC64NVME: {"CRC64NVME", HeaderPrefix + "crc64nvme", 8, func() hash.Hash { return crc64nvme.New() }, crc.NVME},
	SHA1:      {"SHA1", HeaderPrefix + "sha1", sha1.Size, sha1.New, nil},
	SHA256:    {"SHA256", HeaderPrefix + "sha256", sha256.Size, sha256.New, nil},
	SHA512:    {"SHA512", HeaderPrefix + "sha512", sha512.Size, sha512.New, nil},
	MD5:       {"MD5", HeaderPrefix + "md5", md5.Size, md5.New, nil},
	XXHash64:  {"XXHASH64", HeaderPrefix + "xxhash64", 8, func() hash.Hash { return xxhash.New() }, nil},
}

// ParseAlgorithm accepts the name of an algorithm in any case.
func ParseAlgorithm(name string) (Algorithm, error) {
	for algorithm := CRC32; algorithm.IsValid(); algorithm++ {
		if strings.EqualFold(name, algorithm.String()) {
			return algorithm, nil
		}
	}
	return None, s3err.NotImplemented.Errorf("checksum algorithm %.64q is not supported", name)
}

// IsValid reports whether a is None or a known algorithm.
func (a Algorithm) IsValid() bool { return int(a) < len(algorithms) }

// IsCRC reports whether checksums of parts combine into the checksum of their concatenation.
func (a Algorithm) IsCRC() bool { return algorithms[a].polynomial != nil }

func (a Algorithm) String() string { return algorithms[a].name }

// GetHeaderName returns the name of the header that carries a checksum of this algorithm.
func (a Algorithm) GetHeaderName() string { return algorithms[a].header }

// GetSize returns the length of a digest in bytes.
func (a Algorithm) GetSize() int { return algorithms[a].size }

// NewHash returns a hash whose Sum is the big-endian digest.
func (a Algorithm) NewHash() hash.Hash { return algorithms[a].newHash() }

// Value is one checksum. The zero Value means that there is none.
type Value struct {
	Algorithm Algorithm
	Digest    string
}

// Parse decodes the base64 form of a digest.
func Parse(algorithm Algorithm, encoded string) (Value, error) {
	digest, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(digest) != algorithm.GetSize() {
		return Value{}, s3err.InvalidRequest.Errorf("%s value %.100q is not the base64 of %d bytes",
			algorithm.GetHeaderName(), encoded, algorithm.GetSize())
	}
	return Value{algorithm, string(digest)}, nil
}

// FromCRC64NVME returns the Value of a checksum that the store computed.
func FromCRC64NVME(value uint64) Value { return fromInteger(CRC64NVME, value) }

func fromInteger(algorithm Algorithm, value uint64) Value {
	var digest [8]byte
	binary.BigEndian.PutUint64(digest[:], value)
	return Value{algorithm, string(digest[8-algorithm.GetSize():])}
}

func (v Value) getInteger() uint64 {
	var padded [8]byte
	copy(padded[8-len(v.Digest):], v.Digest)
	return binary.BigEndian.Uint64(padded[:])
}

// Combine returns the CRC of a concatenation from the CRCs of its two pieces, which have the same
// algorithm, and the size of the second. The zero Value stands for an empty first piece.
func Combine(first, second Value, secondSize int64) Value {
	polynomial := algorithms[second.Algorithm].polynomial
	return fromInteger(second.Algorithm, polynomial.Combine(first.getInteger(), second.getInteger(), secondSize))
}

// String returns the base64 form of the digest.
func (v Value) String() string { return base64.StdEncoding.EncodeToString([]byte(v.Digest)) }

// Verify returns a BadDigest error unless v equals the client's value.
func (v Value) Verify(expected Value) error {
	if v != expected {
		return s3err.BadDigest.Errorf("the %s checksum of the data is %s, but the request has %s checksum %s",
			v.Algorithm, v, expected.Algorithm, expected)
	}
	return nil
}
