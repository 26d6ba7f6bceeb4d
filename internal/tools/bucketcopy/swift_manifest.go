package bucketcopy

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/ncw/swift/v2"
)

// manifestEntry is an element of the manifest of a static large object: either inline Data, or the object /CONTAINER/OBJECT in Name.
type manifestEntry struct {
	Data []byte
	Name string
	// Hash and Bytes describe the whole object, even if the entry has a Range, which is FIRST-LAST.
	Hash, Range string
	Bytes       int64
	IsManifest  bool `json:"sub_slo"`
}

// openStaticLargeObject returns a body that is verified against the manifest with etag. Swift compares the MD5 of a segment
// only after it has sent the bytes, and never that of a range. The GET comes last, because Swift closes an idle response.
func (c *container) openStaticLargeObject(ctx context.Context, path, etag string, timer *time.Timer) (io.ReadCloser, error) {
	segments, err := c.resolveManifest(ctx, path, etag, timer)
	if err != nil {
		return nil, err
	}
	return c.openVerifiedPath(ctx, path, segments)
}

// openPath takes /CONTAINER/OBJECT. It never returns errNotFound, because a missing segment does not make its large object absent.
func (c *container) openPath(ctx context.Context, path string, query url.Values) (io.ReadCloser, error) {
	request := swift.RequestOpts{Operation: http.MethodGet, Parameters: query, Headers: newestReplica}
	request.Container, request.ObjectName, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	response, _, err := c.connection.Call(ctx, c.storageURL, request)
	if err != nil {
		return nil, fmt.Errorf("GET %q: %w", path, err)
	}
	return response.Body, nil
}

func (c *container) openVerifiedPath(ctx context.Context, path string, segments []swift.Object) (io.ReadCloser, error) {
	body, err := c.openPath(ctx, path, nil)
	if err != nil {
		return nil, err
	}
	return &segmentVerifier{ReadCloser: body, segments: segments, digest: md5.New()}, nil
}

// readManifest fails unless the entries yield etag, the ETag of the large object.
func (c *container) readManifest(ctx context.Context, path, etag string) (entries []manifestEntry, _ error) {
	body, err := c.openPath(ctx, path, url.Values{"multipart-manifest": {"get"}})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if err := json.NewDecoder(body).Decode(&entries); err != nil {
		return nil, fmt.Errorf("manifest %q: %w", path, err)
	}
	digest := md5.New()
	for index := range entries {
		entry := &entries[index]
		if entry.Data != nil {
			entry.Name, entry.Hash, entry.Bytes = path, fmt.Sprintf("%x", md5.Sum(entry.Data)), int64(len(entry.Data))
		}
		io.WriteString(digest, entry.Hash)
		if entry.Range != "" {
			fmt.Fprintf(digest, ":%s;", entry.Range)
		}
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != etag {
		return nil, fmt.Errorf("manifest %q yields ETag %s, expected %s: it was replaced or is corrupt", path, actual, etag)
	}
	return entries, nil
}

// resolveManifest returns the lengths and MD5s of consecutive non-empty byte ranges that cover the large object at path.
func (c *container) resolveManifest(ctx context.Context, path, etag string, timer *time.Timer) (segments []swift.Object, _ error) {
	entries, err := c.readManifest(ctx, path, etag)
	if err != nil {
		return nil, err
	}
	timer.Reset(requestTimeout)
	// All ranges of one object are hashed in one read of it.
	digests, pendingWriters := make([]rangeDigest, len(entries)), map[string][]io.Writer{}
	for index, entry := range entries {
		if digest := &digests[index]; entry.Range != "" {
			if _, err := fmt.Sscanf(entry.Range, "%d-%d", &digest.firstOffset, &digest.lastOffset); err != nil {
				return nil, fmt.Errorf("manifest %q: range %q: %w", path, entry.Range, err)
			}
			digest.md5, pendingWriters[entry.Name] = md5.New(), append(pendingWriters[entry.Name], digest)
		}
	}
	for index, entry := range entries {
		if entry.Range == "" {
			entrySegments, err := c.resolveEntry(ctx, entry, timer)
			if err != nil {
				return nil, err
			}
			segments = append(segments, entrySegments...)
			continue
		}
		if writers, isPending := pendingWriters[entry.Name]; isPending {
			if err := c.downloadEntry(ctx, entry, io.MultiWriter(writers...), timer); err != nil {
				return nil, err
			}
			delete(pendingWriters, entry.Name)
		}
		digest := digests[index]
		segments = append(segments, swift.Object{Name: entry.Name, Hash: hex.EncodeToString(digest.md5.Sum(nil)), Bytes: digest.lastOffset + 1 - digest.firstOffset})
	}
	return segments, nil
}

// resolveEntry is resolveManifest for the whole object of entry.
func (c *container) resolveEntry(ctx context.Context, entry manifestEntry, timer *time.Timer) ([]swift.Object, error) {
	if entry.IsManifest {
		return c.resolveManifest(ctx, entry.Name, entry.Hash, timer)
	} else if entry.Bytes <= 0 {
		return nil, nil
	}
	return []swift.Object{{Name: entry.Name, Hash: entry.Hash, Bytes: entry.Bytes}}, nil
}

// downloadEntry writes the whole object of entry to output, and verifies it.
func (c *container) downloadEntry(ctx context.Context, entry manifestEntry, output io.Writer, timer *time.Timer) error {
	segments, err := c.resolveEntry(ctx, entry, timer)
	if err != nil {
		return err
	}
	body, err := c.openVerifiedPath(ctx, entry.Name, segments)
	if err != nil {
		return err
	}
	defer body.Close()
	defer timer.Reset(requestTimeout)
	_, err = io.Copy(output, &timedReader{Reader: body, timer: timer, size: entry.Bytes})
	return err
}

// rangeDigest hashes the bytes of a stream from firstOffset to lastOffset, inclusive.
type rangeDigest struct {
	md5                                  hash.Hash
	firstOffset, lastOffset, writtenSize int64
}

func (d *rangeDigest) Write(buffer []byte) (int, error) {
	length := int64(len(buffer))
	if start, end := max(d.firstOffset-d.writtenSize, 0), min(d.lastOffset+1-d.writtenSize, length); start < end {
		d.md5.Write(buffer[start:end])
	}
	d.writtenSize += length
	return len(buffer), nil
}
