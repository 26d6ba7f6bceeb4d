package metadata

import "ecstore/internal/s3api/checksum"

// RemovePartLists returns encoded Attributes without the sizes and checksums of the parts, which can take hundreds of
// kilobytes. The result has the same ETag. Malformed attributes become empty.
func RemovePartLists(encoded string) string {
	attributes, err := DecodeAttributes(encoded)
	switch {
	case err != nil:
		return ""
	case attributes.PartCount == 0:
		return encoded
	}
	attributes.PartSizes, attributes.PartChecksums = "", checksum.Value{}
	return attributes.Encode()
}
