package bucketcopy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/ncw/swift/v2"
)

// container is the objects of a Swift container whose names start with a prefix.
type container struct {
	connection   *swift.Connection
	name, prefix string
	// maxCreationTime is the X-Timestamp of the replica with the most objects. A database that a PUT of the container
	// has created later, on an empty disk, is incomplete, and keeps its own time until the replicator reaches it.
	maxCreationTime string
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
	// An openrc may name the version of Keystone only in this variable, which the library does not read.
	if os.Getenv("OS_IDENTITY_API_VERSION") == "3" && c.connection.AuthUrl != "" && !strings.Contains(c.connection.AuthUrl, "/v3") {
		c.connection.AuthUrl = strings.TrimSuffix(c.connection.AuthUrl, "/") + "/v3"
	}
	maxObjectCount := int64(-1)
	for range replicaSampleCount {
		replica, headers, err := c.connection.Container(ctx, c.name)
		if err != nil {
			return nil, fmt.Errorf("container %q: %w", c.name, err)
		}
		// Timestamps have a fixed width.
		if creationTime := headers["X-Timestamp"]; replica.Count > maxObjectCount || replica.Count == maxObjectCount && creationTime > c.maxCreationTime {
			maxObjectCount, c.maxCreationTime = replica.Count, creationTime
		}
	}
	return c, nil
}

// replicaSampleCount requests, each to a random one of three replicas, miss one with a probability below 1e-5.
const replicaSampleCount = 32

var errIncompleteReplica = errors.New("only an incomplete replica of the container answers: wait for a pass of the container replicator")

// newestReplica keeps Swift from answering from any replica, which may be stale. For a listing it would select
// the database that was created last, which is the least complete.
var newestReplica = swift.Headers{"X-Newest": "true"}

func (c *container) getPrefix() string { return c.prefix }

// listKeys ends at an empty page only: a server may return fewer names than the limit before the end.
func (c *container) listKeys(ctx context.Context, keyPrefix string, pageSize int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for query := (url.Values{"format": {"json"}, "prefix": {c.prefix + keyPrefix}, "limit": {strconv.Itoa(pageSize)}}); ; {
			var page []swift.Object
			if err := retryAttempts(ctx, func(ctx context.Context, _ *time.Timer) (err error) {
				for range replicaSampleCount {
					if page, err = c.listPage(ctx, query); err != errIncompleteReplica {
						break
					}
				}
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
				query.Set("marker", entry.Name)
			}
		}
	}
}

// listPage does not use Connection.Objects, which returns no headers.
func (c *container) listPage(ctx context.Context, query url.Values) (page []swift.Object, _ error) {
	storageURL, err := c.connection.GetStorageUrl(ctx)
	if err != nil {
		return nil, err
	}
	response, headers, err := c.connection.Call(ctx, storageURL, swift.RequestOpts{Operation: http.MethodGet, Container: c.name, Parameters: query})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if headers["X-Timestamp"] > c.maxCreationTime {
		return nil, errIncompleteReplica
	} else if response.StatusCode != http.StatusNoContent {
		err = json.NewDecoder(response.Body).Decode(&page)
	}
	return page, err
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
