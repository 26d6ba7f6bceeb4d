// Package xmlinput decodes the XML documents that clients send, with limits that apply while it parses.
package xmlinput

import (
	"bufio"
	"encoding/xml"
	"fmt"
	"io"

	"golang.org/x/net/html/charset"

	"ecstore/internal/s3api/s3err"
)

const (
	// maxDepth is above the 5 levels of an ACL, the deepest document of S3.
	maxDepth = 8
	// maxTokenLength covers a key of which every byte is a character reference.
	maxTokenLength = 16 << 10
	// maxNodeCount covers 10,000 parts with an element for every checksum algorithm.
	maxNodeCount = 140_000
	// maxChildCount bounds the child elements of one element. It is the limit on the parts of an upload.
	maxChildCount = 10_000
)

// Decode is xml.Unmarshal for the document in source, in the encoding that it declares. Every error is MalformedXML.
func Decode(source io.Reader, document any) error {
	tokens := &limitedTokens{source: io.LimitedReader{R: source}}
	tokens.decoder = xml.NewDecoder(bufio.NewReaderSize(&tokens.source, 1024))
	tokens.decoder.CharsetReader = charset.NewReaderLabel
	if err := xml.NewTokenDecoder(tokens).Decode(document); err != nil {
		return s3err.MalformedXML.Errorf("invalid XML document: %.200v", err)
	}
	return nil
}

// limitedTokens is an xml.TokenReader that fails at the first token beyond a limit.
type limitedTokens struct {
	decoder *xml.Decoder
	source  io.LimitedReader
	// nodeCount counts elements, attributes, comments and instructions.
	nodeCount, depth int
	childCounts      [maxDepth + 2]int
}

func (t *limitedTokens) Token() (xml.Token, error) {
	t.source.N = maxTokenLength
	token, err := t.decoder.RawToken()
	switch token := token.(type) {
	case xml.StartElement:
		t.childCounts[t.depth]++
		if t.childCounts[t.depth] > maxChildCount {
			return nil, fmt.Errorf("an element has more than %d child elements", maxChildCount)
		}
		t.depth++
		t.childCounts[t.depth] = 0
		t.nodeCount += 1 + len(token.Attr)
	case xml.EndElement:
		t.depth = max(t.depth-1, 0)
	case xml.Comment, xml.ProcInst, xml.Directive:
		t.nodeCount++
	}
	switch {
	case t.source.N == 0:
		return nil, fmt.Errorf("a tag or text exceeds %d bytes", maxTokenLength)
	case t.depth > maxDepth:
		return nil, fmt.Errorf("elements are nested more than %d deep", maxDepth)
	case t.nodeCount > maxNodeCount:
		return nil, fmt.Errorf("the document has more than %d nodes", maxNodeCount)
	}
	return token, err
}
