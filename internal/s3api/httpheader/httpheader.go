// Package httpheader has the header fields of an HTTP request, for the packages that parse them without the HTTP server.
package httpheader

// Field is one request header. Name is in lower case.
type Field struct{ Name, Value string }

// List is the list of request headers, including Host and Content-Length.
type List []Field

// Lookup returns the first value of the header with the lower-case name.
func (h List) Lookup(name string) (value string, found bool) {
	for index := range h {
		if h[index].Name == name {
			return h[index].Value, true
		}
	}
	return "", false
}

// Get returns the first value of the header with the lower-case name, or "".
func (h List) Get(name string) string {
	value, _ := h.Lookup(name)
	return value
}
