package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ncw/swift/v2"
)

var errContentTypeConflict = errors.New("replicas with the same timestamp differ in Content-Type: wait for a pass of the object and container replicators")

// headerVersion identifies the headers of a Swift object. Content-Type has a timestamp of its own, which clients cannot
// read, so a replica that has the last POST can still lack the type that an earlier POST has set.
type headerVersion struct {
	// modificationTime is that of the last PUT or POST, or zero if it is unknown.
	modificationTime time.Time
	// contentType has no spaces, because a listing can omit those between parameters.
	contentType string
	// hasConflict is true if samples with modificationTime differ in contentType.
	hasConflict bool
}

func parseListedVersion(entry swift.Object) headerVersion {
	const resolution = 10 * time.Microsecond
	listedTime, _ := time.Parse("2006-01-02T15:04:05", entry.ServerLastModified)
	return headerVersion{modificationTime: listedTime.Round(resolution), contentType: strings.ReplaceAll(entry.ContentType, " ", "")}
}

func parseResponseVersion(headers swift.Headers) headerVersion {
	version := headerVersion{contentType: strings.ReplaceAll(headers["Content-Type"], " ", "")}
	if sinceEpoch, err := time.ParseDuration(headers["X-Timestamp"] + "s"); err == nil {
		version.modificationTime = time.Unix(0, int64(sinceEpoch))
	}
	return version
}

// mergeSample sets v to the later of v and sample.
func (v *headerVersion) mergeSample(sample headerVersion) {
	if v.modificationTime.IsZero() || sample.modificationTime.After(v.modificationTime) {
		*v = sample
	} else if sample.modificationTime.Equal(v.modificationTime) && sample.contentType != v.contentType {
		v.hasConflict = true
	}
}

// checkHeaderVersion returns errStaleReplica if headers, of a response for key, are older than expected, its listed version.
func (c *container) checkHeaderVersion(ctx context.Context, key string, headers swift.Headers, expected headerVersion) error {
	actual := parseResponseVersion(headers)
	if actual.modificationTime.IsZero() {
		return nil
	}
	// The listing does not describe the target of a symbolic link, and each object of a versioned container is such a link.
	if headers["Content-Location"] != "" {
		expected = actual
		for range quorumSampleCount {
			sample, err := c.readHeaders(ctx, c.prefix+key)
			if err != nil {
				return fmt.Errorf("sample the target of the symbolic link: %w", err)
			}
			expected.mergeSample(parseResponseVersion(sample))
		}
	}
	switch order := actual.modificationTime.Compare(expected.modificationTime); {
	case order == 0 && expected.hasConflict:
		return errContentTypeConflict
	case order < 0, order == 0 && expected.contentType != "" && actual.contentType != expected.contentType:
		return errStaleReplica
	}
	return nil
}
