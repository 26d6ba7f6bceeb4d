package bucketcopy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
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
	connection *swift.Connection
	// storageURL names the account. The connection replaces its own with the user's default at each authentication.
	storageURL   string
	name, prefix string
	// maxCreationTime is the X-Timestamp of the replica with the most objects. A database that a PUT of the container
	// has created later, on an empty disk, is incomplete, and keeps its own time until the replicator reaches it.
	maxCreationTime string
	// segmentCreationTimes has the maxCreationTime of each container of segments, by its name.
	segmentCreationTimes sync.Map

	mutex sync.Mutex
	// listedVersions has the version of each name in the latest two pages of the whole listing.
	listedVersions [2]map[string]headerVersion
}

// sampledEntry is the latest entry of a name in the samples of a page.
type sampledEntry struct {
	swift.Object
	version headerVersion
	// sampleCount is the number of samples that have the name.
	sampleCount int
}

// OpenContainer takes CONTAINER[/PREFIX], and authenticates with the OS_* or ST_* variables of the environment.
func OpenContainer(ctx context.Context, location string) (Source, error) {
	c := &container{connection: &swift.Connection{Transport: newTransport()}}
	c.name, c.prefix, _ = strings.Cut(location, "/")
	if c.name == "" {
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
	// The library does not read OS_PROJECT_ID either, and Keystone would select the user's default project.
	c.connection.TenantId = cmp.Or(os.Getenv("OS_PROJECT_ID"), c.connection.TenantId)
	// This authenticates only if OS_STORAGE_URL is not set.
	var err error
	if c.storageURL, err = c.connection.GetStorageUrl(ctx); err != nil {
		return nil, fmt.Errorf("authenticate at %q: %w", c.connection.AuthUrl, err)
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
		_, headers, err := c.connection.Call(ctx, c.storageURL, swift.RequestOpts{
			Operation: http.MethodHead, Container: c.name, ErrorMap: swift.ContainerErrorMap, NoResponse: true,
		})
		if err != nil {
			return fmt.Errorf("container %q: %w", c.name, err)
		}
		objectCount, err := strconv.ParseInt(headers["X-Container-Object-Count"], 10, 64)
		if err != nil {
			return fmt.Errorf("X-Container-Object-Count of container %q: %w", c.name, err)
		}
		// Timestamps have a fixed width.
		if creationTime := headers["X-Timestamp"]; objectCount > maxObjectCount || objectCount == maxObjectCount && creationTime > c.maxCreationTime {
			maxObjectCount, c.maxCreationTime = objectCount, creationTime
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
				c.saveListedVersions(page)
			}
			for _, entry := range page {
				if !yield(strings.TrimPrefix(entry.Name, c.prefix), nil) {
					return
				}
			}
		}
	}
}

func (c *container) saveListedVersions(page []sampledEntry) {
	versions := make(map[string]headerVersion, len(page))
	for _, entry := range page {
		versions[entry.Name] = entry.version
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.listedVersions[0], c.listedVersions[1] = versions, c.listedVersions[0]
}

// getListedVersion returns the version of key by the listing, or the zero value if that has none.
func (c *container) getListedVersion(ctx context.Context, key string, sampleCount int) (headerVersion, error) {
	c.mutex.Lock()
	pages := c.listedVersions
	c.mutex.Unlock()
	for _, versions := range pages {
		if version, found := versions[c.prefix+key]; found {
			return version, nil
		}
	}
	for page, err := range c.listPages(ctx, key, 1, sampleCount) {
		if err != nil {
			return headerVersion{}, err
		} else if page[0].Name == c.prefix+key {
			return page[0].version, nil
		}
		break
	}
	return headerVersion{}, nil
}

// listPages ends at an empty page only: a server may return fewer names than the limit before the end.
func (c *container) listPages(ctx context.Context, keyPrefix string, pageSize, sampleCount int) iter.Seq2[[]sampledEntry, error] {
	return func(yield func([]sampledEntry, error) bool) {
		for query := (url.Values{"format": {"json"}, "prefix": {c.prefix + keyPrefix}, "limit": {strconv.Itoa(pageSize)}}); ; {
			var page []sampledEntry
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

// samplePage requests one page sampleCount times, because Swift sends the update of an entry to a quorum of the container's replicas only.
func (c *container) samplePage(ctx context.Context, query url.Values, sampleCount int) ([]sampledEntry, error) {
	samples := make([][]swift.Object, sampleCount)
	var requests errgroup.Group
	for index := range samples {
		requests.Go(func() (err error) {
			for range replicaSampleCount {
				samples[index], err = c.listPage(ctx, query)
				if err != errIncompleteReplica {
					break
				}
			}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	return mergeSamples(samples), nil
}

// mergeSamples returns the union of samples in name order. It ends with the non-empty sample that ends first, since
// the replica of that sample can have later names that the others lack.
func mergeSamples(samples [][]swift.Object) []sampledEntry {
	entries := map[string]sampledEntry{}
	for _, object := range slices.Concat(samples...) {
		entry := entries[object.Name]
		// Times have a fixed width.
		if object.ServerLastModified >= entry.ServerLastModified {
			entry.Object = object
		}
		entry.version.mergeSample(parseListedVersion(object))
		entry.sampleCount++
		entries[object.Name] = entry
	}
	page := slices.SortedFunc(maps.Values(entries), func(a, b sampledEntry) int { return strings.Compare(a.Name, b.Name) })
	for _, sample := range samples {
		if len(sample) > 0 {
			page = slices.DeleteFunc(page, func(entry sampledEntry) bool { return entry.Name > sample[len(sample)-1].Name })
		}
	}
	return page
}

// listPage does not use Connection.Objects, which returns no headers.
func (c *container) listPage(ctx context.Context, query url.Values) (page []swift.Object, _ error) {
	response, headers, err := c.connection.Call(ctx, c.storageURL, swift.RequestOpts{Operation: http.MethodGet, Container: c.name, Parameters: query})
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

func (c *container) openObject(ctx context.Context, key string, timer *time.Timer) (description, io.ReadCloser, error) {
	d, body, err := c.requestObject(ctx, http.MethodGet, key)
	if err == nil && d.isStaticLargeObject {
		body.Close()
		body, err = c.openStaticLargeObject(ctx, "/"+c.name+"/"+c.prefix+key, d.etag, timer)
	}
	return d, body, err
}

// requestObject asks again after the answer of a replica that has missed a POST. X-Newest compares only the times of PUTs.
func (c *container) requestObject(ctx context.Context, method, key string) (description, io.ReadCloser, error) {
	// The first pass of a run has compared each key with a sampled page. A stale HEAD afterwards only causes a GET.
	sampleCount := 1
	if method == http.MethodGet {
		sampleCount = quorumSampleCount
	}
	expected, err := c.getListedVersion(ctx, key, sampleCount)
	if err != nil {
		return description{}, nil, err
	}
	for attempt := range replicaSampleCount {
		if attempt == replicaSampleCount-1 {
			expected.contentType = "" // No replica serves the listed type, as when middleware rewrites Content-Type.
		}
		if d, body, err := c.requestReplica(ctx, method, key, expected); err != errStaleReplica {
			return d, body, err
		}
	}
	return description{}, nil, errStaleReplica
}

// sendObjectRequest takes the whole name of an object, and returns errNotFound for status 404.
func (c *container) sendObjectRequest(ctx context.Context, method, name string) (*http.Response, swift.Headers, error) {
	response, headers, err := c.connection.Call(ctx, c.storageURL, swift.RequestOpts{
		Operation: method, Container: c.name, ObjectName: name, Headers: newestReplica,
	})
	if refusal, ok := errors.AsType[*swift.Error](err); ok && refusal.StatusCode == http.StatusNotFound {
		err = errNotFound
	}
	return response, headers, err
}

func (c *container) readHeaders(ctx context.Context, name string) (swift.Headers, error) {
	response, headers, err := c.sendObjectRequest(ctx, http.MethodHead, name)
	if err == nil {
		response.Body.Close()
	}
	return headers, err
}

func (c *container) requestReplica(ctx context.Context, method, key string, expected headerVersion) (description, io.ReadCloser, error) {
	response, headers, err := c.sendObjectRequest(ctx, method, c.prefix+key)
	if err != nil {
		return description{}, nil, err
	}
	if deleteAt := headers["X-Delete-At"]; deleteAt != "" {
		response.Header.Set("X-Object-Meta-Swift-Delete-At", deleteAt)
	}
	err = c.checkHeaderVersion(ctx, key, headers, expected)
	if manifest := headers["X-Object-Manifest"]; err == nil && manifest != "" {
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
	d.isStaticLargeObject = headers.IsLargeObjectSLO()
	return d, response.Body, err
}
