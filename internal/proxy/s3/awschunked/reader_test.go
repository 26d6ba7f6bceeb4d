package awschunked_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"ecstore/internal/proxy/s3/awschunked"
)

// digestVerifier takes the digest itself, in hexadecimal, as the signature.
type digestVerifier struct{}

func (digestVerifier) VerifyChunk(digest []byte, signature string) error {
	if fmt.Sprintf("%x", digest) != signature {
		return errors.New("wrong signature")
	}
	return nil
}

func (v digestVerifier) VerifyTrailer(digest []byte, signature string) error {
	return v.VerifyChunk(digest, signature)
}

func encodeBody(data []byte, chunkSize int, trailerSeparator string) (body []byte) {
	for _, chunk := range append(slices.Collect(slices.Chunk(data, chunkSize)), nil) {
		body = fmt.Appendf(body, "%x;chunk-signature=%x\r\n", len(chunk), sha256.Sum256(chunk))
		if chunk != nil {
			body = append(append(body, chunk...), "\r\n"...)
		}
	}
	return fmt.Appendf(body, "name:value%sx-amz-trailer-signature:%x\r\n", trailerSeparator, sha256.Sum256([]byte("name:value\n")))
}

// FuzzRoundTrip also checks that no truncation is accepted, and no corruption changes the result.
func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte("0\r\n\r\nsome data"), uint8(4), uint16(90))
	f.Add([]byte{}, uint8(0), uint16(0))
	f.Fuzz(func(t *testing.T, data []byte, chunkSize uint8, position uint16) {
		for _, separator := range []string{"\r\n", "\n\r\n"} {
			body := encodeBody(data, int(chunkSize)+1, separator)
			reader := awschunked.NewReader(iotest.OneByteReader(bytes.NewReader(body)), digestVerifier{}, "name")
			require.NoError(t, iotest.TestReader(reader, data))
			require.Equal(t, "value", reader.GetTrailer())

			offset := int(position) % len(body)
			_, err := io.ReadAll(awschunked.NewReader(bytes.NewReader(body[:offset]), digestVerifier{}, "name"))
			require.Error(t, err)
			body[offset] ^= 1
			if decoded, err := io.ReadAll(awschunked.NewReader(bytes.NewReader(body), digestVerifier{}, "name")); err == nil {
				require.Equal(t, string(data), string(decoded))
			}
		}
	})
}

// FuzzArbitraryBody checks that the result does not depend on how the input is split into reads.
func FuzzArbitraryBody(f *testing.F) {
	f.Add("3\r\nabc\r\n0\r\nname:value\r\n\r\n")
	f.Fuzz(func(t *testing.T, body string) {
		expected, expectedError := io.ReadAll(awschunked.NewReader(strings.NewReader(body), nil, "name"))
		actual, actualError := io.ReadAll(awschunked.NewReader(iotest.OneByteReader(strings.NewReader(body)), nil, "name"))
		require.Equal(t, expectedError, actualError)
		require.Equal(t, expected, actual)
	})
}

func TestMalformedBodies(t *testing.T) {
	for body, message := range map[string]string{
		"-1\r\n":                            "hexadecimal",
		"ffffffffffffffff\r\n":              "hexadecimal",
		"1\r\nab\r\n0\r\n\r\n":              "longer than",
		"1\r\na\r\n":                        "unexpected EOF",
		"0\r\nother:1\r\n\r\n":              "not declared",
		"1;" + strings.Repeat("x", 2000):    "exceeds",
		"0\r\n" + strings.Repeat("\r\n", 9): "lines or more",
	} {
		_, err := io.ReadAll(awschunked.NewReader(strings.NewReader(body), nil, ""))
		require.ErrorContains(t, err, message)
	}
}
