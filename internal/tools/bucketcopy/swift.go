package bucketcopy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ncw/swift/v2"
	"golang.org/x/sync/errgroup"
)

// container is the objects of a Swift container whose names start with a prefix.
type container struct {
	connection   *swift.Connection
	name, prefix string
	// maxCreationTime is the X-Timestamp of the replica with the most objects. A database that a PUT of the container
	// has created later, on an empty disk, is incomplete, and keeps its own time until the replicator reaches it.
	maxCreationTime string
	// segmentCreationTimes has the maxCreationTime of each container of segments, by its name.
	segmentCreationTimes sync.Map

	mutex sync.Mutex
	// listedTimes has the last_modified of each name in the latest two pages of the whole listing.
	listedTimes [2]map[string]string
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
	if err := c.sampleCreationTime(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// sampleCreationTime sets maxCreationTime.
func (c *container) sampleCreationTime(ctx context.Context) error {
	maxObjectCount := int64(-1)
	for range replicaSampleCount {
		replica, headers, err := c.connection.Container(ctx, c.name)
		if err != nil {
			return fmt.Errorf("container %q: %w", c.name, err)
		}
		// Timestamps have a fixed width.
		if creationTime := headers["X-Timestamp"]; replica.Count > maxObjectCount || replica.Count == maxObjectCount && creationTime > c.maxCreationTime {
			maxObjectCount, c.maxCreationTime = replica.Count, creationTime
		}
	}
	return nil
}

// replicaSampleCount requests, each to a random one of three replicas, miss one with a probability below 1e-5.
const replicaSampleCount = 32

// quorumSampleCount requests miss an update that two of three replicas have with a probability below 1e-7.
const quorumSampleCount = 16

var errIncompleteReplica = errors.New("only an incomplete replica of the container answers: wait for a pass of the container replicator")

var errStaleReplica = errors.New("the replica is older than its entry in the listing: wait for a pass of the object and container replicators")

// newestReplica keeps Swift from answering from any replica, which may be stale. For a listing it would select
// the database that was created last, which is the least complete.
var newestReplica = swift.Headers{"X-Newest": "true"}

func (c *container) getPrefix() string { return c.prefix }

func (c *container) listKeys(ctx context.Context, keyPrefix string, pageSize int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		sampleCount := 1
		if keyPrefix == "" {
			sampleCount = quorumSampleCount
		}
		for page, err := range c.listPages(ctx, keyPrefix, pageSize, sampleCount) {
			if err != nil {
				yield("", err)
				return
			} else if keyPrefix == "" {
				c.saveListedTimes(page)
			}
			for _, entry := range page {
				if !yield(strings.TrimPrefix(entry.Name, c.prefix), nil) {
					return
				}
			}
		}
	}
}

func (c *container) saveListedTimes(page []swift.Object) {
	times := make(map[string]string, len(page))
	for _, entry := range page {
		times[entry.Name] = entry.ServerLastModified
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.listedTimes[0], c.listedTimes[1] = times, c.listedTimes[0]
}

// getListedTime returns the time of the last PUT or POST of key by the listing, or the zero time if that has none.
func (c *container) getListedTime(ctx context.Context, key string, sampleCount int) (time.Time, error) {
	c.mutex.Lock()
	text := cmp.Or(c.listedTimes[0][c.prefix+key], c.listedTimes[1][c.prefix+key])
	c.mutex.Unlock()
	if text == "" {
		for page, err := range c.listPages(ctx, key, 1, sampleCount) {
			if err != nil {
				return time.Time{}, err
			} else if page[0].Name == c.prefix+key {
				text = page[0].ServerLastModified
			}
			break
		}
	}
	listedTime, _ := time.Parse("2006-01-02T15:04:05", text)
	return listedTime, nil
}

// listPages ends at an empty page only: a server may return fewer names than the limit before the end.
func (c *container) listPages(ctx context.Context, keyPrefix string, pageSize, sampleCount int) iter.Seq2[[]swift.Object, error] {
	return func(yield func([]swift.Object, error) bool) {
		for query := (url.Values{"format": {"json"}, "prefix": {c.prefix + keyPrefix}, "limit": {strconv.Itoa(pageSize)}}); ; {
			var page []swift.Object
			if err := retryAttempts(ctx, func(ctx context.Context, _ *time.Timer) (err error) {
				page, err = c.samplePage(ctx, query, sampleCount)
				return err
			}); err != nil {
				yield(nil, err)
				return
			}
			if len(page) == 0 || !yield(page, nil) {
				return
			}
			query.Set("marker", page[len(page)-1].Name)
		}
	}
}

// samplePage requests one page sampleCount times. It returns the names of the first response, each with its latest
// entry in any response, because Swift sends the update of an entry to a quorum of the container's replicas only.
func (c *container) samplePage(ctx context.Context, query url.Values, sampleCount int) ([]swift.Object, error) {
	samples := make([][]swift.Object, sampleCount)
	var requests errgroup.Group
	for index := range samples {
		requests.Go(func() (err error) {
			for range replicaSampleCount {
				if samples[index], err = c.listPage(ctx, query); err != errIncompleteReplica {
					break
				}
			}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	latestEntries := map[string]swift.Object{}
	for _, entry := range slices.Concat(samples...) {
		// Times have a fixed width.
		if entry.ServerLastModified >= latestEntries[entry.Name].ServerLastModified {
			latestEntries[entry.Name] = entry
		}
	}
	for index, entry := range samples[0] {
		samples[0][index] = latestEntries[entry.Name]
	}
	return samples[0], nil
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

// requestObject asks again after the answer of a replica that has missed a POST. X-Newest compares only the times of PUTs.
func (c *container) requestObject(ctx context.Context, method, key string) (description, io.ReadCloser, error) {
	// The first pass of a run has compared each key with a sampled page. A stale HEAD afterwards only causes a GET.
	sampleCount := 1
	if method == http.MethodGet {
		sampleCount = quorumSampleCount
	}
	listedTime, err := c.getListedTime(ctx, key, sampleCount)
	if err != nil {
		return description{}, nil, err
	}
	for range replicaSampleCount {
		if d, body, err := c.requestReplica(ctx, method, key, listedTime); err != errStaleReplica {
			return d, body, err
		}
	}
	return description{}, nil, errStaleReplica
}

// isOlderThan is false for a symbolic link, whose response has the time of its target.
func isOlderThan(headers swift.Headers, listedTime time.Time) bool {
	sinceEpoch, err := time.ParseDuration(headers["X-Timestamp"] + "s")
	const resolution = 10 * time.Microsecond
	return err == nil && headers["Content-Location"] == "" && time.Unix(0, int64(sinceEpoch)).Before(listedTime.Round(resolution))
}

func (c *container) requestReplica(ctx context.Context, method, key string, listedTime time.Time) (description, io.ReadCloser, error) {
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
	if manifest := headers["X-Object-Manifest"]; isOlderThan(headers, listedTime) {
		err = errStaleReplica
	} else if manifest != "" {
		err = c.applySegmentListing(ctx, manifest, response)
	}
	var d description
	if err == nil {
		d, err = parseDescription(response.Header, "X-Object-Meta-")
	}
	if err != nil {
		response.Body.Close()
	}
	if headers.IsLargeObject() {
		d.md5 = nil // The ETag is a digest of the segments' ETags.
	}
	return d, response.Body, err
}
