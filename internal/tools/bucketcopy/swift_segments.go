package bucketcopy

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/ncw/swift/v2"
)

// percentEscape matches what Swift decodes in X-Object-Manifest. It keeps any other percent sign, which url.PathUnescape rejects.
var percentEscape = regexp.MustCompile(`%[[:xdigit:]]{2}`)

// applySegmentListing gives the response for a dynamic large object the length and the ETag of its listed segments, and a
// body that verifies them. Swift itself computes neither if the segments fill a page of its listing.
func (c *container) applySegmentListing(ctx context.Context, manifest string, response *http.Response) error {
	manifest = percentEscape.ReplaceAllStringFunc(manifest, func(escape string) string {
		decoded, _ := url.PathUnescape(escape)
		return decoded
	})
	segmentContainer, err := c.openSegmentContainer(ctx, manifest)
	if err != nil {
		return err
	}
	verifier, digest, size := &segmentVerifier{ReadCloser: response.Body, digest: md5.New()}, md5.New(), int64(0)
	for page, err := range segmentContainer.listPages(ctx, "", listingPageSize, quorumSampleCount) {
		if err != nil {
			return fmt.Errorf("list the segments %q: %w", manifest, err)
		}
		for _, segment := range page {
			// A replica of the container has missed either the PUT or the DELETE of a segment that only some samples have.
			if segment.sampleCount < quorumSampleCount {
				if _, err := segmentContainer.readHeaders(ctx, segment.Name); err == errNotFound {
					continue
				} else if err != nil {
					return fmt.Errorf("segment %q: %w", segment.Name, err)
				}
			}
			io.WriteString(digest, segment.Hash)
			if segment.Bytes > 0 {
				verifier.segments, size = append(verifier.segments, segment.Object), size+segment.Bytes
			}
		}
	}
	etag := hex.EncodeToString(digest.Sum(nil))
	if response.Request.Method == http.MethodGet && response.ContentLength >= 0 && strings.Trim(response.Header.Get("Etag"), `"`) != etag {
		return errStaleReplica
	}
	response.Header.Set("Etag", etag)
	response.Header.Set("Content-Length", strconv.FormatInt(size, 10))
	response.Body = verifier
	return nil
}

// openSegmentContainer takes CONTAINER/PREFIX. Swift assembles a dynamic large object from any replica of that
// container, and answers with an empty object if that replica is empty.
func (c *container) openSegmentContainer(ctx context.Context, location string) (*container, error) {
	opened := &container{connection: c.connection, storageURL: c.storageURL}
	opened.name, opened.prefix, _ = strings.Cut(location, "/")
	if creationTime, found := c.segmentCreationTimes.Load(opened.name); found {
		opened.maxCreationTime = creationTime.(string)
	} else if err := opened.sampleCreationTime(ctx); err != nil {
		return nil, err
	}
	c.segmentCreationTimes.Store(opened.name, opened.maxCreationTime)
	return opened, nil
}

// segmentVerifier fails instead of returning the last bytes of a segment that differs from its listing or manifest. Swift derives
// the ETag of a dynamic large object from that listing, but reads each segment from any replica, despite X-Newest.
type segmentVerifier struct {
	io.ReadCloser
	// segments starts with the current one, whose Bytes counts those that are unread.
	segments []swift.Object
	digest   hash.Hash
}

func (v *segmentVerifier) Read(buffer []byte) (int, error) {
	if len(v.segments) == 0 {
		return 0, io.EOF
	}
	segment := &v.segments[0]
	count, err := v.ReadCloser.Read(buffer[:min(int64(len(buffer)), segment.Bytes)])
	v.digest.Write(buffer[:count])
	segment.Bytes -= int64(count)
	if segment.Bytes == 0 {
		if actual := hex.EncodeToString(v.digest.Sum(nil)); actual != segment.Hash {
			return 0, fmt.Errorf("segment %q has MD5 %s, expected %s: its replica is stale or corrupt", segment.Name, actual, segment.Hash)
		}
		v.segments = v.segments[1:]
		v.digest.Reset()
	}
	if err == io.EOF && len(v.segments) > 0 {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}
