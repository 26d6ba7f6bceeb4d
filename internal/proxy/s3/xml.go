package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"strings"
	"time"

	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/xmlinput"
)

const (
	xmlNamespace   = "http://s3.amazonaws.com/doc/2006-03-01/"
	xmlContentType = "Content-Type: application/xml\r\n"
)

func decodeXML(body []byte, document any) error {
	return xmlinput.Decode(bytes.NewReader(body), document)
}

const xmlTimeLayout = "2006-01-02T15:04:05.000Z"

// formatXMLTime drops the fraction of the second, so that a listing agrees with Last-Modified.
func formatXMLTime(timestamp time.Time) string {
	return timestamp.UTC().Truncate(time.Second).Format(xmlTimeLayout)
}

// xmlText is the content of an element that holds a key. encoding/xml would replace the control
// characters that XML 1.0 forbids, and so report another key. Like AWS, xmlText writes character
// references, which make a strict client retry with encoding-type=url.
type xmlText struct {
	Escaped string `xml:",innerxml"`
}

func newXMLText(text string) xmlText {
	needsEscape := func(c rune) bool { return c < ' ' || c == '<' || c == '>' || c == '&' || c == 0xfffe || c == 0xffff }
	if !strings.ContainsFunc(text, needsEscape) {
		return xmlText{text}
	}
	var escaped strings.Builder
	for _, character := range text {
		if needsEscape(character) {
			fmt.Fprintf(&escaped, "&#x%X;", character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return xmlText{escaped.String()}
}

// namedElement is an element whose name is not fixed, for a field with the tag ",any".
type namedElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// formatChecksumElements returns ChecksumALGORITHM and optionally ChecksumType, or nothing.
func formatChecksumElements(attributes *metadata.Attributes, includeType bool) []namedElement {
	if attributes.Checksum.Algorithm == checksum.None {
		return nil
	}
	elements := []namedElement{{xml.Name{Space: xmlNamespace, Local: "Checksum" + attributes.Checksum.Algorithm.String()}, attributes.FormatChecksum()}}
	if includeType {
		elements = append(elements, namedElement{xml.Name{Space: xmlNamespace, Local: "ChecksumType"}, attributes.GetChecksumType()})
	}
	return elements
}
