package s3

import (
	"encoding/xml"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/proxy/s3/cors"
)

// FuzzXMLDocuments checks that a bad document never becomes an internal error.
func FuzzXMLDocuments(f *testing.F) {
	f.Add("<Delete><Quiet>true</Quiet><Object><Key>a</Key><VersionId>null</VersionId></Object></Delete>")
	f.Add("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>a</ETag><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part></CompleteMultipartUpload>")
	f.Add("<CORSConfiguration><CORSRule><AllowedOrigin>a*b</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
	f.Fuzz(func(t *testing.T, body string) {
		_, deleteError := parseDeleteDocument([]byte(body))
		_, partsError := parsePartReferences([]byte(body))
		configuration, corsError := cors.Parse(body)
		for _, err := range []error{deleteError, partsError, corsError} {
			if err != nil {
				require.Contains(t, []int{http.StatusBadRequest, http.StatusNotImplemented}, classifyError(err).Code.Status)
			}
		}
		if corsError == nil {
			rule := configuration.Rules[0]
			require.NotNil(t, configuration.FindRule(strings.Replace(rule.AllowedOrigins[0], "*", "x", 1), rule.AllowedMethods[0], ""))
		}
	})
}

// FuzzXMLText checks that a key either survives a listing or makes the client's parser fail.
func FuzzXMLText(f *testing.F) {
	f.Add("a\r\n<b>&amp;]]>\"é")
	f.Fuzz(func(t *testing.T, key string) {
		encoded, err := xml.Marshal(prefixElement{newXMLText(key)})
		require.NoError(t, err)
		var decoded struct{ Prefix string }
		if validateKey(key) == nil && xml.Unmarshal(encoded, &decoded) == nil {
			require.Equal(t, key, decoded.Prefix)
		}
	})
}

func FuzzRanges(f *testing.F) {
	f.Add("bytes=1-9223372036854775807", uint32(5))
	f.Add("bytes=-3", uint32(0))
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		for _, parse := range []func(string, int64) (byteRange, error){parseRange, parseCopyRange} {
			if selected, err := parse(header, int64(size)); err == nil {
				require.True(t, selected.offset >= 0 && selected.length >= min(int64(size), 1) && selected.length <= int64(size)-selected.offset)
			}
		}
	})
}
