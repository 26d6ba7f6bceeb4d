package bucketcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"ecstore/internal/protocol/stamp"
)

// A restore copies objects back to the keys from which they were copied. Clients have changed those since, and still do.

// ageTolerance exceeds the time by which a state can be dated after its write.
const ageTolerance = 3 * time.Second

var errDestinationIsNewer = errors.New("the source has a copy of an older state of this key; " +
	"pass --only-lost to restore only the objects that the destination has lost, or --overwrite to undo its later changes")

var errUnknownAge = errors.New("the original's cluster has lost a change of this key, and a proxy of an earlier release cannot tell whether " +
	"the key was written after that; upgrade the proxies of both clusters")

func (j *Job) protectsClients() bool { return !j.Overwrites && !j.Destination.IsReplica }

// hasLostTags reports whether copied has received later tags for the content of state than state has.
func hasLostTags(state, copied description) bool {
	return copied.storedStamp.HasSameContent(state.stamp) && !state.stamp.Covers(copied.storedStamp) && !copied.hasLocalTags
}

// mayRevert reports whether original was copied from the key of present, which has changed since.
func mayRevert(original, present description) bool {
	copied := original.storedStamp
	if copied.IsZero() || copied.Origin != present.stamp.Origin {
		return false
	}
	isUnchanged := copied.HasSameContent(present.stamp) && copied.Covers(present.stamp)
	// After a failback, each side can have a stamp of the other.
	isCopyOfOriginal := present.storedStamp.HasSameVersion(original.stamp) && original.stamp.Covers(present.storedStamp)
	return !isUnchanged && !isCopyOfOriginal
}

// restoreKey writes original, which differs from present, only if the destination has lost the key. body may be nil.
func (u *keyUpdate) restoreKey(ctx context.Context, write destinationWrite, present description, exists bool, original description, body io.Reader) (result Summary, err error) {
	isLost := !present.stamp.HasContent() || hasLostTags(present, original)
	if !isLost && original.storedStamp.HasNewerContent(present.stamp) {
		isLost, err = u.isRolledBack(ctx, u.Destination, present, u.Source.(*Bucket), original)
	}
	// Of an object that has lost only its bytes, the headers and tags are current.
	keepsMetadata := !isLost
	if err == nil && exists && !present.stamp.IsZero() {
		err = u.verifyPresent(ctx, present)
	}
	switch isLost = isLost || u.lostOffset != nil; {
	case err != nil:
		return result, err
	case !isLost && u.RestoresOnlyLost:
		return Summary{Kept: 1}, nil
	case !isLost:
		return result, errDestinationIsNewer
	case u.IsDryRun:
		return planWrite(false, false, original), nil
	}
	if body == nil {
		reopened, reopenedBody, err := u.Source.openObject(ctx, u.key, u.timer)
		if err != nil {
			return result, fmt.Errorf("source: %w", err)
		}
		defer reopenedBody.Close()
		original, body = reopened, reopenedBody
	}
	if keepsMetadata && present.etag == original.etag {
		original.headers, original.tags = present.headers, present.tags
	}
	// The write has no stamp, because the restored object is an original again.
	write.presentETag, write.expected, write.lostOffset = present.etag, cmp.Or(present.stamp.String(), stamp.Unreadable), u.lostOffset
	return Summary{Copied: 1, CopiedBytes: original.size}, u.transferObject(ctx, write, original, body)
}

// isRolledBack takes a state of origin whose stamp is lower than the one from which copied was written. origin has then lost a
// change, and its sequencers for the key have begun again. The state is a survivor from before that change, unless it was written
// after copied. Each cluster measures the age of its own state, so their clocks need not agree.
func (u *keyUpdate) isRolledBack(ctx context.Context, origin *Bucket, state description, replica *Bucket, copied description) (bool, error) {
	// In this order, a delay between the reads makes state look older.
	copyAge, err := replica.readAge(ctx, u.key, copied)
	if err != nil {
		return false, err
	}
	stateAge, err := origin.readAge(ctx, u.key, state)
	return stateAge+ageTolerance >= copyAge, err
}

func (b *Bucket) readAge(ctx context.Context, key string, expected description) (time.Duration, error) {
	current, _, err := b.readStamped(ctx, http.MethodHead, key, stamp.ReadAge)
	if err != nil && !errors.Is(err, errNotFound) {
		return 0, fmt.Errorf("read the age of the key: %w", err)
	} else if !current.stamp.HasSameContent(expected.stamp) {
		return 0, errChanged
	} else if current.age == nil {
		return 0, errUnknownAge
	}
	return *current.age, nil
}
