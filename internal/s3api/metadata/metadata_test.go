package metadata

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/checksum"
)

func TestHeadersTakeTheLaterDateAndTheChecksumRegister(t *testing.T) {
	value := checksum.FromCRC64NVME(7)
	stored, checksumRegister := Headers{LastModified: time.Unix(100, 0), Lines: "A: b\r\n"}.Encode(), "\x00"+EncodeChecksum(value)
	for suffix, expected := range map[string]Headers{
		checksumRegister:                       {LastModified: time.Unix(100, 0).UTC(), Checksum: value},
		"\x00@99000000000":                     {LastModified: time.Unix(100, 0).UTC()},
		"\x00@102000000000":                    {LastModified: time.Unix(102, 0).UTC()},
		checksumRegister + "\x00@102000000000": {LastModified: time.Unix(102, 0).UTC(), Checksum: value},
	} {
		expected.Lines = "A: b\r\n"
		actual, err := DecodeHeaders(stored + suffix)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

// Every release must read these encodings.
func TestStoredFormats(t *testing.T) {
	const md5, uploadDigest = "0123456789abcdef", "fedcba9876543210"
	for encoded, expected := range map[string]Attributes{
		"\x01" + md5 + "\x00": {MD5: [16]byte([]byte(md5))},
		"\x01" + md5 + "\x02wxyz\x01\x00\x03" + uploadDigest + "\x02\x80\x01\x01\x05": {
			MD5: [16]byte([]byte(md5)), Checksum: checksum.Value{Algorithm: checksum.CRC32C, Digest: "wxyz"}, IsComposite: true,
			PartCount: 3, UploadDigest: [16]byte([]byte(uploadDigest)), PartSizes: EncodePartSizes([]int64{128, 128, 5}),
		},
		"\x02" + md5 + "\x00\x00\x00\x02" + uploadDigest + "\x01abcdefgh\x02\x05": {
			MD5: [16]byte([]byte(md5)), PartCount: 2, UploadDigest: [16]byte([]byte(uploadDigest)),
			PartSizes: EncodePartSizes([]int64{5, 5}), PartChecksums: checksum.Value{Algorithm: checksum.CRC32, Digest: "abcdefgh"},
		},
	} {
		actual, err := DecodeAttributes(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, encoded, expected.Encode())
	}
	headers, err := DecodeHeaders("\x01\x00\x00\x00\x00\x00\x00\x03\xe9A: b\r\n")
	require.NoError(t, err)
	require.Equal(t, Headers{LastModified: time.UnixMilli(1001).UTC(), Lines: "A: b\r\n"}, headers)
	headers.AmbiguousSeconds = 2
	require.Equal(t, "\x01\x02\x00\x00\x00\x00\x00\x03\xe9A: b\r\n", headers.Encode())
	tags, err := DecodeTags("\x01\x02a=1&b=")
	require.NoError(t, err)
	require.Equal(t, Tags{2, "a=1&b="}, tags)
}

func FuzzDecodeStoredMetadata(f *testing.F) {
	f.Add("\x010123456789abcdef\x00\x00\x00\x03fedcba9876543210\x02\x80\x01\x01\x05", uint16(2))
	f.Add("\x020123456789abcdef\x00", uint16(0))
	f.Fuzz(func(t *testing.T, encoded string, partIndex uint16) {
		const objectSize = 261
		_, headersError := DecodeHeaders(encoded)
		_, tagsError := DecodeTags(encoded)
		attributes, attributesError := DecodeAttributes(encoded)
		if encoded != "" && encoded[0] != formatVersion {
			require.Equal(t, []error{ErrCorrupt, ErrCorrupt}, []error{headersError, tagsError})
			require.True(t, encoded[0] == partChecksumsVersion || attributesError == ErrCorrupt)
		}
		if attributesError == nil && int(partIndex) < attributes.PartCount {
			part := attributes.GetPartChecksum(int(partIndex) + 1)
			require.Len(t, part.Digest, part.Algorithm.GetSize())
		}
		if offset, length, err := attributes.LocatePart(int(partIndex)+1, objectSize); err == nil {
			require.True(t, offset >= 0 && length >= 0 && length <= objectSize-offset)
		}
	})
}

func TestPartSizesStayCompact(t *testing.T) {
	equalSizes := append(slices.Repeat([]int64{8 << 20}, 9999), 17)
	irregularSizes := slices.Repeat([]int64{5 << 30, 5 << 20}, maxPartSizeRuns/2)
	for _, sizes := range [][]int64{equalSizes, irregularSizes} {
		attributes := Attributes{PartCount: len(sizes), PartSizes: EncodePartSizes(sizes)}
		require.Less(t, len(attributes.Encode()), 1024)
		var expectedOffset int64
		for index, size := range sizes {
			offset, length, err := attributes.LocatePart(index+1, 1<<40)
			require.NoError(t, err)
			require.Equal(t, [2]int64{expectedOffset, size}, [2]int64{offset, length})
			expectedOffset += size
		}
	}
	attributes := Attributes{PartCount: maxPartSizeRuns + 1, PartSizes: EncodePartSizes(append(irregularSizes, 1))}
	_, _, err := attributes.LocatePart(1, 1<<40)
	require.ErrorContains(t, err, "NotImplemented")
}

const plainDocument = `<Tagging xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><TagSet><Tag><Key>k</Key><Value>v w</Value></Tag></TagSet></Tagging>`

func TestEquivalentTaggingDocuments(t *testing.T) {
	_, isPlain := scanPlainTagging(nil, plainDocument)
	require.True(t, isPlain)
	for _, document := range []string{
		plainDocument,
		"\ufeff<?xml version='1.0' encoding='utf-8'?>\n" + strings.ReplaceAll(plainDocument, "><", ">\n  <"),
		`<s:Tagging xmlns:s="x"><!-- c --><s:TagSet><s:Tag><s:Value><![CDATA[v ]]>w</s:Value><s:Key>&#107;</s:Key></s:Tag></s:TagSet></s:Tagging>`,
	} {
		tags, err := ParseTaggingDocument([]byte(document))
		require.NoError(t, err)
		require.Equal(t, "\x01\x01k=v%20w", tags)
	}
}

// FuzzParseTaggingDocument compares the scanner with encoding/xml.
func FuzzParseTaggingDocument(f *testing.F) {
	f.Add([]byte(plainDocument))
	f.Add([]byte(`<?xml version="1.0" encoding="UTF-8"?> <Tagging><TagSet><Tag><Key>é]]</Key><Value>&lt;</Value></Tag></TagSet></Tagging>`))
	f.Fuzz(func(t *testing.T, body []byte) {
		expected, expectedError := unmarshalTagging(body)
		actual, actualError := ParseTaggingDocument(body)
		require.Equal(t, expectedError == nil, actualError == nil)
		require.Equal(t, expected, actual)
		tags, err := DecodeTags(actual)
		require.NoError(t, err)
		fromHeader, err := ParseTaggingHeader(tags.Query)
		require.NoError(t, err)
		require.Equal(t, actual, fromHeader)
	})
}
