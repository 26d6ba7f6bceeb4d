package bucketcopy

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ecstore/internal/protocol/feed"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/s3api/s3err"
)

// Between two ecstore clusters, each write has the stamp of the state that it copies, and the destination keeps the newest.
// A write is therefore final, and needs no comparison before or after it. See docs/design/replication.md.

// unreadableDelay separates the two reads that a key must refuse before it is replaced without its stamp.
const unreadableDelay = time.Second

var (
	errSourceIsOlder = errors.New("the destination has a newer state than the source, which has therefore lost a change; " +
		"restore the key with `ecstore copy --only-lost`, or write it again")
	errSourceHasOlderTags = fmt.Errorf("%w; if a client has changed the tags at the destination instead, run `ecstore copy --overwrite`", errSourceIsOlder)
	errNoStamp            = errors.New("the response has no stamp: the bucket is gone, or the access key may not list it or read its tags")
)

// ReadIdentity returns a name that no other bucket has had, or "" if the store does not support stamps.
func (b *Bucket) ReadIdentity(ctx context.Context) (string, error) {
	output, err := b.client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &b.name})
	// The response to HEAD has no document with the cause.
	switch {
	case err == nil:
		return getResponseHeader(output.ResultMetadata).Get(stamp.BucketHeader), nil
	case getStatusCode(err) == http.StatusForbidden && isPermanent(err):
		return "", fmt.Errorf("access key %s is unknown, revoked, expired or limited to other buckets, or its secret is wrong: %w", b.credentials.AccessKeyID, err)
	case getStatusCode(err) == http.StatusNotFound:
		return "", fmt.Errorf("bucket %q does not exist: %w", b.name, err)
	}
	return "", err
}

// ProbeIdentity is ReadIdentity with retries. Another store can refuse HeadBucket to a key that may use only a prefix.
func (b *Bucket) ProbeIdentity(ctx context.Context) (identity string, _ error) {
	err := retryAttempts(ctx, func(ctx context.Context, _ *time.Timer) (err error) {
		identity, err = b.ReadIdentity(ctx)
		return err
	})
	if isPermanent(err) {
		return "", nil
	}
	return identity, err
}

// EnableStamps must precede the use of two buckets that both have an identity.
func (j *Job) EnableStamps() {
	j.Source.(*Bucket).usesStamps, j.Destination.usesStamps = true, true
}

// parseStamps sets the stamps of d from the response to a read, which can be a 404.
func (d *description) parseStamps(header http.Header) error {
	var ownError, storedError error
	d.stamp, ownError = stamp.Parse(header.Get(stamp.Header))
	d.storedStamp, storedError = stamp.Parse(header.Get(stamp.StoredHeader))
	d.hasLocalTags = header.Get(stamp.LocalTagsHeader) != ""
	if milliseconds, err := strconv.ParseInt(header.Get(stamp.AgeHeader), 10, 64); err == nil {
		d.age = new(time.Duration(milliseconds) * time.Millisecond)
	}
	if d.stamp.IsZero() {
		return cmp.Or(ownError, errNoStamp)
	}
	return storedError
}

// describeStampedFailure returns the stamps of an absent key with errNotFound.
func describeStampedFailure(err error) (d description, _ error) {
	refusal, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	if hasResponse && refusal.HTTPStatusCode() == http.StatusNotFound {
		err = cmp.Or(d.parseStamps(refusal.Response.Header), errNotFound)
	}
	return d, err
}

// findRefusal returns the stored stamp if that has refused a write.
func findRefusal(err error) (stored stamp.Stamp, isRefused bool) {
	refusal, isResponse := errors.AsType[smithy.APIError](err)
	if !isResponse || refusal.ErrorCode() != s3err.StampRefused.Name {
		return stored, false
	}
	stored, err = stamp.Parse(refusal.ErrorMessage())
	return stored, err == nil
}

// newStampedWrite must precede the read of the source.
func (u *keyUpdate) newStampedWrite() destinationWrite {
	return destinationWrite{Bucket: u.Destination, key: u.key, runToken: u.Destination.getRunToken()}
}

func (w destinationWrite) formatStampQuery() url.Values {
	query := url.Values{}
	for name, value := range map[string]string{
		stamp.WriteParameter: w.stamp.String(), stamp.ReplacesParameter: w.replaces, stamp.ExpectedParameter: w.expected, stamp.ETagParameter: w.originalETag,
	} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if w.lostOffset != nil {
		query.Set(stamp.LostParameter, strconv.FormatInt(*w.lostOffset, 10))
	}
	if w.IsReplica {
		query.Set(stamp.UnprobedParameter, "")
	}
	return query
}

// copyTags returns errChanged if the destination lacks the content of original, or has later tags, which may be its own.
func (u *keyUpdate) copyTags(ctx context.Context, write destinationWrite, original description) (Summary, error) {
	write = destinationWrite{Bucket: write.Bucket, key: write.key, runToken: write.runToken, stamp: original.stamp}
	err := write.putStampedTags(ctx, original.tags)
	if stored, isRefused := findRefusal(err); isRefused && stored == original.stamp {
		return Summary{Unchanged: 1}, nil
	}
	return Summary{Retagged: 1}, u.translateWriteError(ctx, err)
}

// copyObject returns errChanged if the destination has a newer state, or refuses a repair.
func (u *keyUpdate) copyObject(ctx context.Context, write destinationWrite, original description, body io.Reader) (Summary, error) {
	write.stamp = original.stamp
	err := u.transferObject(ctx, write, original, body)
	if stored, isRefused := findRefusal(err); isRefused && stored.HasSameContent(original.stamp) && write.replaces == "" {
		if stored == original.stamp {
			return Summary{Unchanged: 1}, nil
		} else if !stored.Covers(original.stamp) {
			return u.copyTags(ctx, write, original)
		}
	}
	return Summary{Copied: 1, CopiedBytes: original.size}, err
}

// transferObject gives the copy the ETag of original. Its error still has the refusal of the destination.
func (u *keyUpdate) transferObject(ctx context.Context, write destinationWrite, original description, body io.Reader) (err error) {
	// The record of a migration depends on the ETag.
	if original.sourceETag != "" {
		original.headers[sourceETagHeader], original.headers[copyETagHeader] = original.sourceETag, original.etag
	}
	write.partSizes, err = u.Source.(*Bucket).readPartSizes(ctx, u.key, original, u.timer)
	if getStatusCode(err) == http.StatusNotImplemented {
		write.partSizes, write.originalETag = write.divideIntoParts(original.size), original.etag
	} else if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	body = &timedReader{Reader: body, timer: u.timer, size: original.size}
	etag := original.etag
	if write.partSizes == nil {
		err = write.putStampedObject(ctx, original, body)
	} else {
		etag, err = write.putObject(ctx, original, body)
	}
	if err == nil && etag != original.etag {
		return fmt.Errorf("destination: the copy has the ETag %q instead of %q; upgrade the cluster", etag, original.etag)
	}
	return u.translateWriteError(ctx, err)
}

// copyDeletion returns errChanged if the destination has newer content.
func (u *keyUpdate) copyDeletion(ctx context.Context, write destinationWrite, deletion stamp.Stamp) (Summary, error) {
	write.stamp = deletion
	err := write.deleteStamped(ctx)
	if stored, isRefused := findRefusal(err); isRefused && stored.HasSameContent(deletion) {
		return Summary{Unchanged: 1}, nil
	}
	return Summary{Deleted: 1}, u.translateWriteError(ctx, err)
}

// copyChange writes the current state of the source without reading the destination. It returns errChanged if the key needs a comparison.
func (u *keyUpdate) copyChange(ctx context.Context, change Change) (_ Summary, copied stamp.Stamp, _ error) {
	write := u.newStampedWrite()
	if change.HasOnlyTags {
		original, err := u.Source.describeObject(ctx, u.key)
		if err != nil && !errors.Is(err, errNotFound) {
			return Summary{}, copied, fmt.Errorf("source: %w", err)
		}
		if err == nil && (change.Copied.IsZero() || change.Copied.HasSameContent(original.stamp)) {
			result, err := u.copyTags(ctx, write, original)
			if !errors.Is(err, errChanged) {
				return result, original.stamp, err
			}
		}
	}
	var result Summary
	original, body, err := u.Source.openObject(ctx, u.key, u.timer)
	switch {
	case err == nil:
		defer body.Close()
		result, err = u.copyObject(ctx, write, original, body)
	case !errors.Is(err, errNotFound):
		err = fmt.Errorf("source: %w", err)
	case original.stamp.HasContent():
		result, err = u.copyDeletion(ctx, write, original.stamp)
	default:
		err = errChanged // Without a tombstone, the deletion needs the stamp of the destination's object.
	}
	return result, original.stamp, err
}

// describePresent reads the destination. A key that it refuses twice counts as an object that differs from every other.
func (u *keyUpdate) describePresent(ctx context.Context) (present description, isUnreadable bool, err error) {
	for attempt := range 2 {
		time.Sleep(time.Duration(attempt) * unreadableDelay)
		present, err = u.Destination.describeObject(ctx, u.key)
		if getStatusCode(err) != http.StatusServiceUnavailable {
			return present, false, err
		}
	}
	return description{size: -1}, true, nil
}

// compareStamped is applyDifference with stamps. It also corrects an object that was changed at the destination.
func (u *keyUpdate) compareStamped(ctx context.Context) (result Summary, _ error) {
	present, isUnreadable, err := u.describePresent(ctx)
	exists := err == nil
	if !exists && !errors.Is(err, errNotFound) {
		return result, fmt.Errorf("destination: %w", err)
	}
	write := u.newStampedWrite()
	original, body, isCopy, err := u.readOriginal(ctx, present, exists)
	if body != nil {
		defer body.Close()
	}
	// The record of the source is its object or its tombstone.
	isAbsent, hasRecord := errors.Is(err, errNotFound), original.stamp.HasContent()
	hasNewerTags := present.storedStamp.HasSameContent(original.stamp) && !present.storedStamp.Covers(original.stamp)
	lacksStamp := u.requiresStamp && !u.IsDryRun && hasRecord && !present.storedStamp.Covers(original.stamp)
	switch {
	case err != nil && !isAbsent:
		return result, err
	case isAbsent && !exists && !lacksStamp:
		return result, nil
	case isAbsent && !u.permitsDeletion(present, original) && !(u.copiesTombstones && hasRecord):
		return Summary{Extra: 1}, nil
	case isCopy && maps.Equal(present.tags, original.tags) && !lacksStamp:
		return Summary{Unchanged: 1}, nil
	case !isAbsent && (u.RestoresOnlyLost || u.protectsClients() && mayRevert(original, present)):
		return u.restoreKey(ctx, write, present, exists, original, body)
	case !isAbsent && !u.Overwrites && hasLostTags(original, present):
		return result, errSourceHasOlderTags
	case hasRecord && present.storedStamp.HasNewerContent(original.stamp):
		if isRolledBack, err := u.isRolledBack(ctx, u.Source.(*Bucket), original, u.Destination, present); err != nil || isRolledBack {
			return result, cmp.Or(err, errSourceIsOlder)
		}
		write.expected = present.stamp.String()
	}
	if u.IsDryRun {
		return planWrite(isAbsent, isCopy && hasNewerTags, original), nil
	}
	write.replaces = present.storedStamp.String()
	if isUnreadable {
		write.replaces, write.expected = stamp.Unreadable, stamp.Unreadable
	} else if u.protectsClients() && original.storedStamp.Origin == present.stamp.Origin {
		write.expected = present.stamp.String() // The destination is the origin of the source, and so has clients.
	}
	switch {
	case isAbsent && !hasRecord && present.storedStamp.HasNewerContent(original.stamp):
		result, err = u.copyDeletion(ctx, write, present.storedStamp)
	case isAbsent:
		result, err = u.copyDeletion(ctx, write, original.stamp)
	case isCopy && hasNewerTags:
		result, err = u.copyTags(ctx, write, original)
	case isCopy:
		// A plain update of the tags could reach a version that a replicator writes meanwhile.
		original, body, err = u.Source.openObject(ctx, u.key, u.timer)
		if err != nil {
			return result, fmt.Errorf("source: %w", err)
		}
		defer body.Close()
		fallthrough
	default:
		result, err = u.copyObject(ctx, write, original, body)
	}
	if isUnreadable && err == nil {
		u.writeCount++ // That write had no condition, so it may have undone a newer one.
	}
	return result, err
}

// permitsDeletion reports whether present may be deleted although the source has no tombstone. The source has then either reclaimed
// that, or lost the key. Only the event of a deletion that follows present tells the two apart.
func (u *keyUpdate) permitsDeletion(present, original description) bool {
	var sequencer feed.Sequencer
	if present.storedStamp.Origin == original.stamp.Origin {
		sequencer = present.storedStamp.GetSequencer()
	}
	return u.mayDelete || u.removalSequencer > hex.EncodeToString(sequencer[:])
}
