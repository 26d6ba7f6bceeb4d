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

	"ecstore/internal/s3/s3err"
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
	// polynomial is in reversed bit order, and 0 unless the algorithm is a CRC.
	polynomial uint64
}{
	CRC32: {"CRC32", HeaderPrefix + "crc32", 4, func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	CRC32C: {"CRC32C", HeaderPrefix + "crc32c", 4,
		func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	CRC64NVME: {"CRC64NVME", HeaderPrefix + "crc64nvme", 8, func() hash.Hash { return crc64nvme.New() }, 0x9a6c9329ac4bc9b5},
	SHA1:      {"SHA1", HeaderPrefix + "sha1", sha1.Size, sha1.New, 0},
	SHA256:    {"SHA256", HeaderPrefix + "sha256", sha256.Size, sha256.New, 0},
	SHA512:    {"SHA512", HeaderPrefix + "sha512", sha512.Size, sha512.New, 0},
	MD5:       {"MD5", HeaderPrefix + "md5", md5.Size, md5.New, 0},
	XXHash64:  {"XXHASH64", HeaderPrefix + "xxhash64", 8, func() hash.Hash { return xxhash.New() }, 0},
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
func (a Algorithm) IsCRC() bool { return algorithms[a].polynomial != 0 }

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
func FromCRC64NVME(crc uint64) Value {
	var digest [8]byte
	binary.BigEndian.PutUint64(digest[:], crc)
	return Value{CRC64NVME, string(digest[:])}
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
