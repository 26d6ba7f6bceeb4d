package main

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/minio/crc64nvme"

	"ecstore/internal/protocol"
	"ecstore/internal/s3api/metadata"
)

const (
	bucketName = "bulk"
	// objectSize gives fragments of 16 bytes, with their checksums.
	objectSize = 120
)

// creationTime is that of the object with index 0. Any later write has a higher timestamp.
var creationTime = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// formatObjectKey returns keys that ascend with index.
func formatObjectKey(index int) string {
	return fmt.Sprintf("satellite/17/%06d/%03d.jpg", index/1000, index%1000)
}

// generateObject returns the same version on every machine.
func generateObject(index int) (state protocol.State, body []byte) {
	random := rand.NewPCG(uint64(index), 0)
	for body = make([]byte, 0, objectSize); len(body) < objectSize; {
		body = binary.LittleEndian.AppendUint64(body, random.Uint64())
	}
	modified, attributes := creationTime.Add(time.Duration(index)*time.Millisecond), metadata.Attributes{MD5: md5.Sum(body)}
	version := &state.ID.Version
	version.Timestamp = protocol.NewDataTimestamp(uint64(modified.UnixNano()))
	binary.LittleEndian.PutUint64(version.ID[:8], random.Uint64())
	binary.LittleEndian.PutUint64(version.ID[8:], random.Uint64())
	state.Marker = &protocol.Marker{Size: objectSize, Checksum: crc64nvme.Checksum(body), Seed: random.Uint64(), Attributes: attributes.Encode()}
	state.Values[protocol.RegisterHeaders] = metadata.Headers{LastModified: modified, Lines: "Content-Type: image/jpeg\r\n"}.Encode()
	return state, body
}
