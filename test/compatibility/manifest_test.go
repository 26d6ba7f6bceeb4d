package compatibility

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	bucket = "atlas"
	// manifestFileName is the manifest inside an archive.
	manifestFileName = "manifest.json"
	publicPrefix     = "public/"
)

// manifest is what the cluster of an archive must serve. It is a stored format too: only add fields.
type manifest struct {
	Objects     map[string]*expectedObject
	DeletedKeys []string
	Policy      string
	// The storage servers have a fence of deletedBucket, and a revocation of RevokedKeyID.
	DeletedBucketCreated time.Time
	RevokedKeyID         string
	// OpenUpload has one part, with the body of generateBody(Key, Size).
	OpenUpload struct {
		Key, ID, PartETag string
		Size              int
	}
	// LifecycleRules and ConditionalKeys, which were written with a precondition, exist from version 2.
	LifecycleRules  []types.LifecycleRule
	ConditionalKeys []string
	// CopyRunToken is that of the newest copy run, from version 4.
	CopyRunToken string
	// FeedCursor is stored as feedCursorName in the feed of the bucket, from version 4. The archive of version 5 is the first with a state.
	FeedCursor, FeedCursorState string
	// Versioned exists from version 4.
	Versioned *versionedManifest
}

// expectedObject has the body of generateBody(Seed, Size).
type expectedObject struct {
	Seed                    string
	Size                    int
	ETag, ContentType, Tags string
	LastModifiedUnixSeconds int64
	// IsDateAmbiguous says that If-Modified-Since with that date does not get 304.
	IsDateAmbiguous bool
}

// generateBody returns bytes whose parity compresses well too. They have a short period, except
// that each block begins with its offset, so that a misplaced chunk shows. It must never change.
func generateBody(seed string, size int) []byte {
	const blockSize, period = 32 << 10, 16
	body, pattern := make([]byte, size), crc32.ChecksumIEEE([]byte(seed))
	for offset := range body {
		body[offset] = byte(pattern>>(offset%4*8)) + byte(offset%period)
	}
	for offset := 0; offset+4 <= size; offset += blockSize {
		binary.BigEndian.PutUint32(body[offset:], pattern+uint32(offset))
	}
	return body
}
