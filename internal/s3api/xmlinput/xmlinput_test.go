package xmlinput

import (
	"encoding/xml"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type keyList struct {
	XMLName xml.Name `xml:"List"`
	Key     []string
}

func TestDeclaredEncodingsAreDecoded(t *testing.T) {
	for text, expected := range map[string]string{
		`<?xml version="1.0" encoding="US-ASCII"?><List><Key>Z&#252;rich</Key></List>`:             "Zürich",
		"<?xml version='1.0' encoding='ISO-8859-1'?><List><Key>Z\xfcrich</Key></List>":             "Zürich",
		"\ufeff<?xml version='1.0' encoding='utf-8'?>\r\n<List xmlns='urn:a'><Key>東京</Key></List>": "東京",
		"<s:List xmlns:s='urn:a'><s:Key>" + strings.Repeat("&#x0022;", 1024) + "</s:Key></s:List>": strings.Repeat(`"`, 1024),
	} {
		var list keyList
		require.NoError(t, Decode(strings.NewReader(text), &list))
		require.Equal(t, []string{expected}, list.Key)
	}
}

func TestLimitsEndTheParseEarly(t *testing.T) {
	for _, test := range []struct{ prefix, unit, message string }{
		{"<List>", "<a>", "nested more than 8 deep"},
		{"<List>", "<Key/>", "more than 10000 child elements"},
		{"<List ", `a="" `, "exceeds 16384 bytes"},
		{"<List><Key>", "a", "exceeds 16384 bytes"},
		{"<List>", "<?a?>b", "more than 140000 nodes"},
	} {
		source := strings.NewReader(test.prefix + strings.Repeat(test.unit, 4<<20/len(test.unit)))
		require.ErrorContains(t, Decode(source, &keyList{}), test.message)
		require.Greater(t, source.Len(), 2<<20, test.message)
	}
}

func FuzzDecodeAgreesWithUnmarshal(f *testing.F) {
	f.Add("<List xmlns='a'><Key>a<![CDATA[b]]></Key><!-- c --><x:Key/></List>")
	f.Add("</a></a><List><Key></List></Key>")
	f.Fuzz(func(t *testing.T, text string) {
		var actual, expected keyList
		if Decode(strings.NewReader(text), &actual) == nil && !strings.Contains(text, "encoding") {
			require.NoError(t, xml.Unmarshal([]byte(text), &expected))
			require.Equal(t, expected, actual)
		}
	})
}
