package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"time"

	"github.com/ncw/swift/v2"
)

// container is the objects of a Swift container whose names start with a prefix.
type container struct {
	connection   *swift.Connection
	name, prefix string
}

// OpenContainer takes CONTAINER[/PREFIX], and authenticates with the OS_* or ST_* variables of the environment.
func OpenContainer(ctx context.Context, location string) (Source, error) {
	c := &container{connection: &swift.Connection{Transport: newTransport()}}
	if c.name, c.prefix, _ = strings.Cut(location, "/"); c.name == "" {
		return nil, fmt.Errorf("%q is not of the form swift:CONTAINER[/PREFIX]", "swift:"+location)
	}
	if err := c.connection.ApplyEnvironment(); err != nil {
		return nil, err
	}
	if c.connection.AuthUrl == "" && !c.connection.Authenticated() {
		return nil, errors.New("set OS_AUTH_URL and its credentials, ST_AUTH, ST_USER and ST_KEY, or OS_STORAGE_URL and OS_AUTH_TOKEN")
	}
	if _, _, err := c.connection.Container(ctx, c.name); err != nil {
		return nil, fmt.Errorf("container %q: %w", c.name, err)
	}
	return c, nil
}

// newestReplica keeps Swift from answering from any replica, which may be stale.
var newestReplica = swift.Headers{"X-Newest": "true"}

func (c *container) getPrefix() string { return c.prefix }

// listKeys ends at an empty page only: a server may return fewer names than the limit before the end.
func (c *container) listKeys(ctx context.Context, keyPrefix string, pageSize int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for options := (swift.ObjectsOpts{Prefix: c.prefix + keyPrefix, Limit: pageSize, Headers: newestReplica}); ; {
			var page []swift.Object
			if err := retryAttempts(ctx, func(ctx context.Context, _ *time.Timer) (err error) {
				page, err = c.connection.Objects(ctx, c.name, &options)
				return err
			}); err != nil {
				yield("", err)
				return
			}
			if len(page) == 0 {
				return
			}
			for _, entry := range page {
				if !yield(strings.TrimPrefix(entry.Name, c.prefix), nil) {
					return
				}
				options.Marker = entry.Name
			}
		}
	}
}

func (c *container) describeObject(ctx context.Context, key string) (description, error) {
	d, body, err := c.requestObject(ctx, http.MethodHead, key)
	if err == nil {
		body.Close()
	}
	return d, err
}

func (c *container) openObject(ctx context.Context, key string) (description, io.ReadCloser, error) {
	return c.requestObject(ctx, http.MethodGet, key)
}

func (c *container) requestObject(ctx context.Context, method, key string) (description, io.ReadCloser, error) {
	storageURL, err := c.connection.GetStorageUrl(ctx)
	if err != nil {
		return description{}, nil, err
	}
	response, headers, err := c.connection.Call(ctx, storageURL, swift.RequestOpts{
		Operation: method, Container: c.name, ObjectName: c.prefix + key, Headers: newestReplica,
	})
	if refusal, ok := errors.AsType[*swift.Error](err); ok && refusal.StatusCode == http.StatusNotFound {
		err = errNotFound
	}
	if err != nil {
		return description{}, nil, err
	}
	if deleteAt := headers["X-Delete-At"]; deleteAt != "" {
		response.Header.Set("X-Object-Meta-Swift-Delete-At", deleteAt)
	}
	d, err := parseDescription(response.Header, "X-Object-Meta-")
	if err != nil {
		response.Body.Close()
	}
	if headers.IsLargeObject() {
		d.md5 = nil // The ETag is a digest of the segments' ETags.
	}
	return d, response.Body, err
}
