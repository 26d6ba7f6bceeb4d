package bucketcopy

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const probeName = "ecstore-copy-probe-"

// checkOverlap refuses locations to both of which a key can belong. One store has many endpoints, so for equal or nested
// prefixes of one bucket name it writes an empty object to the destination, and looks for it in the source, if mayProbe is set.
func checkOverlap(ctx context.Context, source, destination *Bucket, isSameBucket, mayProbe bool) error {
	innerPrefix := max(source.prefix, destination.prefix)
	if source.name != destination.name || !strings.HasPrefix(innerPrefix, min(source.prefix, destination.prefix)) {
		return nil
	}
	overlaps := source.endpoints.endpoints[0].bucketURL == destination.endpoints.endpoints[0].bucketURL || isSameBucket
	if !overlaps && mayProbe {
		key := innerPrefix + probeName + rand.Text()
		if err := retryAttempts(ctx, func(ctx context.Context, _ *time.Timer) (err error) {
			overlaps, err = probeOverlap(ctx, source, destination, key)
			// A full destination takes no probe, and only a run can free its space. With equal prefixes that deletes no source key.
			if getStatusCode(err) == http.StatusInsufficientStorage && (source.prefix == destination.prefix || hasExclusiveKey(ctx, source, destination, innerPrefix)) {
				return nil
			}
			return err
		}); err != nil {
			return fmt.Errorf("check with key %q that the source and the destination are different stores: %w", key, err)
		}
	}
	if overlaps {
		return fmt.Errorf("the prefixes %q and %q of bucket %q overlap", source.prefix, destination.prefix, source.name)
	}
	return nil
}

func probeOverlap(ctx context.Context, source, destination *Bucket, key string) (overlaps bool, _ error) {
	if _, err := destination.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &destination.name, Key: &key}); err != nil {
		return false, err
	}
	_, readError := source.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &source.name, Key: &key})
	overlaps = readError == nil
	if translateNotFound(readError) == errNotFound {
		readError = nil
	}
	_, err := destination.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &destination.name, Key: &key})
	return overlaps, errors.Join(readError, err)
}

// hasExclusiveKey reports whether one version of the destination's first key under prefix existed before and after the source's 404 for it.
func hasExclusiveKey(ctx context.Context, source, destination *Bucket, prefix string) bool {
	for key, err := range destination.listKeys(ctx, strings.TrimPrefix(prefix, destination.prefix), 1) {
		if err != nil {
			return false
		}
		input := &s3.HeadObjectInput{Bucket: &destination.name, Key: destination.formatKey(key)}
		present, err := destination.client.HeadObject(ctx, input)
		if err != nil {
			return false
		}
		_, err = source.client.HeadObject(ctx, input)
		return translateNotFound(err) == errNotFound && destination.requireSameVersion(ctx, key, getResponseHeader(present.ResultMetadata)) == nil
	}
	return false
}
