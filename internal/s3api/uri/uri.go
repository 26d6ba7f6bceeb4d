// Package uri implements the percent-encoding of S3: everything but the unreserved characters of
// RFC 3986 is escaped, in upper-case hexadecimal.
package uri

import (
	"net/url"
	"strings"
)

// Parameter is one decoded query parameter.
type Parameter struct{ Name, Value string }

// Query is a query string in its original order.
type Query []Parameter

// AppendQuery decodes rawQuery and appends its parameters to query. It does not allocate for
// parameters without escapes.
func AppendQuery(query Query, rawQuery string) (Query, error) {
	for rawQuery != "" {
		var pair string
		pair, rawQuery, _ = strings.Cut(rawQuery, "&")
		if pair == "" {
			continue
		}
		rawName, rawValue, _ := strings.Cut(pair, "=")
		name, err := url.QueryUnescape(rawName)
		if err != nil {
			return query, err
		}
		value, err := url.QueryUnescape(rawValue)
		if err != nil {
			return query, err
		}
		query = append(query, Parameter{name, value})
	}
	return query, nil
}

// Lookup returns the first value of the parameter called name.
func (q Query) Lookup(name string) (value string, found bool) {
	for _, parameter := range q {
		if parameter.Name == name {
			return parameter.Value, true
		}
	}
	return "", false
}

// Get returns the first value of the parameter called name, or "".
func (q Query) Get(name string) string {
	value, _ := q.Lookup(name)
	return value
}

// AppendEscaped appends the encoding of a query name or value.
func AppendEscaped(buffer []byte, text string) []byte { return appendEscaped(buffer, text, false) }

// AppendEscapedPath is like AppendEscaped, but keeps slashes.
func AppendEscapedPath(buffer []byte, path string) []byte { return appendEscaped(buffer, path, true) }

func appendEscaped(buffer []byte, text string, keepSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for index := range len(text) {
		switch c := text[index]; {
		case 'a' <= c && c <= 'z', '0' <= c && c <= '9', 'A' <= c && c <= 'Z',
			c == '-', c == '_', c == '.', c == '~', c == '/' && keepSlash:
			buffer = append(buffer, c)
		default:
			buffer = append(buffer, '%', digits[c>>4], digits[c&15])
		}
	}
	return buffer
}
