package multipart

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/protocol/history"
	"ecstore/internal/s3api/metadata"
)

// This file answers a repeated completion whose object has been replaced. A successful request leaves its receipt, which is
// a digest of all that it has asked for, in the tombstone of the record.

const (
	// maxClockError exceeds the difference between the clock of a proxy that accepts signed requests and the servers' time.
	maxClockError   = time.Hour
	versionPageSize = 1000
)

// computeReceipt takes the result of digestParts.
func (c *Completion) computeReceipt(digest [16]byte) object.Receipt {
	hash := sha256.New()
	fmt.Fprintf(hash, "%x %d %q %d %x", digest, c.ExpectedSize, c.ExpectedChecksumType, c.ExpectedChecksum.Algorithm, c.ExpectedChecksum.Digest)
	for _, reference := range c.Parts {
		for _, value := range reference.Checksums {
			fmt.Fprintf(hash, " %d %d %x", reference.Number, value.Algorithm, value.Digest)
		}
	}
	return object.Receipt(hash.Sum(nil))
}

// repeatReplaced follows the failure of a request whose object is not current. It succeeds if an equal request has succeeded. The
// attributes then lack the checksum, which only the object has had.
func (u Upload) repeatReplaced(store object.Store, completion *Completion, digest [16]byte, failure error) (attributes metadata.Attributes, err error) {
	if !errors.Is(failure, ErrNoSuchUpload) || completion.Condition != nil {
		return attributes, failure
	}
	if hasReceipt, err := store.HasReceipt(u.formatRecordKey(), completion.computeReceipt(digest)); !hasReceipt {
		return attributes, cmp.Or(reportPossibleEffect(err), failure)
	}
	etagHash := md5.New()
	for _, reference := range completion.Parts {
		partMD5, _ := hex.DecodeString(strings.Trim(reference.ETag, `"`)) // The equal request has checked it.
		etagHash.Write(partMD5)
	}
	attributes = metadata.Attributes{MD5: [16]byte(etagHash.Sum(nil)), PartCount: len(completion.Parts)}
	attributes.Envelope.HistoryID, err = u.findReplacedID(store, completion.Versioning, digest)
	return attributes, err
}

// findReplacedID returns the ID of the oldest version with digest, since a copy of a version keeps that. It is zero if the version has been
// dropped or deleted, or has no ID. versioning may be nil.
func (u Upload) findReplacedID(store object.Store, versioning *object.Versioning, digest [16]byte) (object.HistoryID, error) {
	if versioning == nil || versioning.WritesNull {
		return object.HistoryID{}, nil
	}
	var found object.HistoryID
	request := history.ListRequest{
		ListRequest: object.ListRequest{Prefix: u.Key, StartAfter: u.Key, Limit: versionPageSize},
		AfterID:     &object.HistoryID{Nanos: math.MaxUint64},
	}
	for version, err := range history.ListVersions(store, request) {
		id := version.Info.GetEnvelope().HistoryID
		if err != nil || version.Key != u.Key || time.Unix(0, int64(id.Nanos)).Before(u.ID.GetCreationTime().Add(-maxClockError)) {
			return found, reportPossibleEffect(err)
		} else if hasUploadDigest(version.Info, digest) {
			found = id
		}
	}
	return found, nil
}

func hasUploadDigest(info object.Info, digest [16]byte) bool {
	attributes, err := metadata.DecodeAttributes(info.Attributes)
	return err == nil && attributes.UploadDigest == digest
}
