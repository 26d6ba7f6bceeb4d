package lifecycle

import (
	"encoding/xml"
	"slices"
	"strconv"
	"strings"

	"ecstore/internal/s3api/s3err"
)

// element is any XML element. Decoding into typed structs would skip unknown elements, stray text and
// repeated elements, and a filter that loses a predicate deletes more than its author has asked for.
type element struct {
	XMLName  xml.Name
	Text     string    `xml:",chardata"`
	Children []element `xml:",any"`
}

// parser keeps the first error. After one, its methods return arbitrary values.
type parser struct{ err error }

func (p *parser) fail(code s3err.Code, format string, arguments ...any) {
	if p.err == nil {
		p.err = code.Errorf(format, arguments...)
	}
}

// checkChildren requires that e has no text, and only children with these names.
func (p *parser) checkChildren(e *element, names ...string) {
	if strings.TrimSpace(e.Text) != "" {
		p.fail(s3err.MalformedXML, "%s must not contain the text %.64q", e.XMLName.Local, e.Text)
	}
	for _, child := range e.Children {
		if !slices.Contains(names, child.XMLName.Local) {
			p.fail(s3err.MalformedXML, "%s must not contain the element %.64q", e.XMLName.Local, child.XMLName.Local)
		}
	}
}

// findChild returns the only child of e with name, or nil.
func (p *parser) findChild(e *element, name string) (found *element) {
	for index := range e.Children {
		if e.Children[index].XMLName.Local != name {
			continue
		} else if found != nil {
			p.fail(s3err.MalformedXML, "%s has more than one %s", e.XMLName.Local, name)
		}
		found = &e.Children[index]
	}
	return found
}

// findText returns the text of the only child of e with name, or nil.
func (p *parser) findText(e *element, name string) *string {
	child := p.findChild(e, name)
	if child == nil {
		return nil
	} else if len(child.Children) > 0 {
		p.fail(s3err.MalformedXML, "%s must contain only text", name)
	}
	return &child.Text
}

// getText returns "" for a missing child.
func (p *parser) getText(e *element, name string) string {
	if text := p.findText(e, name); text != nil {
		return *text
	}
	return ""
}

func (p *parser) findInteger(e *element, name string, bitSize int, minimum int64) *int64 {
	text := p.findText(e, name)
	if text == nil {
		return nil
	}
	value, err := strconv.ParseInt(strings.TrimSpace(*text), 10, bitSize)
	if err != nil {
		p.fail(s3err.MalformedXML, "%s %.64q is not an integer of %d bits", name, *text, bitSize)
	} else if value < minimum {
		p.fail(s3err.InvalidArgument, "%s must be at least %d, got %d", name, minimum, value)
	}
	return &value
}
