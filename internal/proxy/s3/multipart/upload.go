// Package multipart keeps multipart uploads in an object.Store, so that any proxy can continue one.
//
// An upload is one empty record, which holds the headers and tags of the future object, and one
// object per part. The record is written before any part and deleted before the parts, so a part
// without a record is garbage at any age. The store gives the record to one completion or to an abort.
package multipart

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// MaxPartNumber is the highest part number; the lowest is 1.
const MaxPartNumber = 10000

// ErrNoSuchUpload is returned for an upload that was never created, or has ended.
var ErrNoSuchUpload = s3err.NoSuchUpload.Errorf("the upload does not exist; it may have been completed, aborted or expired")

// ID is the creation time in Unix milliseconds, followed by 8 random bytes.
type ID [16]byte

// ParseID reverses ID.String.
func ParseID(text string) (ID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ID{}) {
		return ID{}, ErrNoSuchUpload
	}
	return ID(decoded), nil
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// GetCreationTime returns the time at which the upload was created.
func (id ID) GetCreationTime() time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:])))
}

// formatSuffix spells each half-byte as a UTF-8 continuation byte. That keeps the order, and the
// delimiter of a listing, which is valid UTF-8, cannot match inside it.
func (id ID) formatSuffix() string {
	suffix := make([]byte, 0, 2*len(id))
	for _, value := range id {
		suffix = append(suffix, 0x80|value>>4, 0x80|value&15)
	}
	return string(suffix)
}

// Upload identifies one upload.
type Upload struct {
	// Key is the store key of the object.
	Key string
	ID  ID
}

func (u Upload) formatRecordKey() string { return object.FormatUploadKey(u.Key, u.ID.formatSuffix()) }

func (u Upload) formatPartPrefix() string { return object.FormatPartKey(u.Key, u.ID.formatSuffix()) }

func (u Upload) formatPartKey(number int) string {
	return fmt.Sprintf("%s%05d", u.formatPartPrefix(), number)
}

// parseKey returns the upload of a record key or a part key.
func parseKey(key string) (upload Upload, err error) {
	objectKey, suffix, _ := strings.Cut(key[1:], object.SuffixSeparator)
	if len(suffix) < 2*len(upload.ID) {
		return upload, fmt.Errorf("key %q has no upload ID", key)
	}
	for index := range upload.ID {
		upload.ID[index] = suffix[2*index]<<4 | suffix[2*index+1]&15
	}
	upload.Key = objectKey
	return upload, nil
}

// NewPartRequest returns the key and identity under which a part is stored.
func (u Upload) NewPartRequest(record Record, number int, now time.Time) object.PutRequest {
	return object.PutRequest{
		Key: u.formatPartKey(number), Headers: metadata.Headers{LastModified: now}.Encode(),
		Part: object.PartIdentity{UploadSeed: binary.BigEndian.Uint64(u.ID[8:]), Number: number, HasBlocks: record.hasBlocks},
	}
}

// Record is what CreateMultipartUpload specified.
type Record struct {
	Headers metadata.Headers
	// Tags is the encoded tags register.
	Tags        string
	Algorithm   checksum.Algorithm
	IsComposite bool
	// hasBlocks is fixed at the creation, because the attempts to complete an upload share one version, and so one layout.
	hasBlocks bool
}

// GetChecksumType returns the value of x-amz-checksum-type.
func (r Record) GetChecksumType() string { return metadata.FormatChecksumType(r.IsComposite) }

// The attributes of a record are: version(1) algorithm(1) isComposite(1). The parts of an upload with
// blockRecordVersion have blocks, which needs cluster version 4.
const (
	recordVersion = 1 + iota
	blockRecordVersion
)

// CreateUpload starts an upload to the store key objectKey.
func CreateUpload(store object.Store, objectKey string, record Record) (Upload, error) {
	upload := Upload{Key: objectKey}
	binary.BigEndian.PutUint64(upload.ID[:], uint64(record.Headers.LastModified.UnixMilli()))
	rand.Read(upload.ID[8:])
	attributes := []byte{recordVersion, byte(record.Algorithm), 0}
	if store.GetClusterVersion() >= format.Version4 {
		attributes[0] = blockRecordVersion
	}
	if record.IsComposite {
		attributes[2] = 1
	}
	_, err := store.Put(object.PutRequest{
		Key: upload.formatRecordKey(), Body: strings.NewReader(""), Headers: record.Headers.Encode(), Tags: record.Tags, DateHeaders: metadata.DateHeaders,
		Finish: func(uint64) (string, error) { return string(attributes), nil },
	})
	return upload, err
}

// GetRecord returns ErrNoSuchUpload if the upload has ended.
func (u Upload) GetRecord(store object.Store) (Record, error) {
	result, err := store.Get(object.GetRequest{Key: u.formatRecordKey(), MetadataOnly: true})
	if errors.Is(err, object.ErrNotFound) {
		return Record{}, ErrNoSuchUpload
	} else if err != nil {
		return Record{}, err
	}
	attributes := result.Attributes
	if len(attributes) != 3 || attributes[0] < recordVersion || attributes[0] > blockRecordVersion || !checksum.Algorithm(attributes[1]).IsValid() {
		return Record{}, metadata.ErrCorrupt
	}
	headers, err := metadata.DecodeHeaders(result.Headers)
	return Record{
		Headers: headers, Tags: object.GetRecordTags(result.Info), Algorithm: checksum.Algorithm(attributes[1]), IsComposite: attributes[2] == 1,
		hasBlocks: attributes[0] == blockRecordVersion,
	}, err
}
