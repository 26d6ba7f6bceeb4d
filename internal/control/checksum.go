package control

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"ecstore/internal/base/format"
)

// From cluster version 3 on, the JSON objects that hold the catalog end with a member "checksum". It is the CRC-32 of the
// etcd key, if any, and of the object without that member. A reader takes a damaged member name for an unknown field.
const (
	ChecksumPrefix       = `,"checksum":"`
	checksumSuffixLength = len(ChecksumPrefix + `01234567"}`)
)

var errChecksumMismatch = errors.New("the content does not match its checksum")

func formatChecksumSuffix(key, content []byte) string {
	return fmt.Sprintf(`%s%08x"}`, ChecksumPrefix, crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, content))
}

// EncodeWithChecksum requires that value encodes as an object with at least one member.
func EncodeWithChecksum(key string, value any, clusterVersion format.Version) string {
	content := EncodeJSON(value)
	if clusterVersion < format.Version3 {
		return content
	}
	return content[:len(content)-1] + formatChecksumSuffix([]byte(key), []byte(content))
}

// removeChecksum verifies the checksum of data, if it has one, and returns the rest.
func removeChecksum(key, data []byte) ([]byte, error) {
	offset := len(data) - checksumSuffixLength
	if offset < 0 || !bytes.HasPrefix(data[offset:], []byte(ChecksumPrefix)) {
		return data, nil
	}
	content := append(slices.Clip(data[:offset]), '}')
	if string(data[offset:]) != formatChecksumSuffix(key, content) {
		return nil, errChecksumMismatch
	}
	return content, nil
}
