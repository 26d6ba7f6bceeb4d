package audit

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
)

// partSize is the size of every part of a multipart Content but the last, and the minimum of S3.
const partSize = 5 << 20

// Content describes a body, any range of which can be generated again.
type Content struct {
	Seed        uint64
	Size        int64
	IsMultipart bool `json:",omitempty"`
}

// generateBytes returns the selected bytes. Each 8-byte word depends on the seed and on its offset.
func (c Content) generateBytes(selected Range) []byte {
	data := make([]byte, 0, selected.Length+16)
	for offset := selected.Offset &^ 7; offset < selected.Offset+selected.Length; offset += 8 {
		data = binary.LittleEndian.AppendUint64(data, rand.NewPCG(c.Seed, uint64(offset)).Uint64())
	}
	return data[min(selected.Offset&7, int64(len(data))):][:selected.Length]
}

func (c Content) generateBody() []byte { return c.generateBytes(Range{Length: c.Size}) }

// computeETag returns the ETag that S3 defines for the content.
func (c Content) computeETag() string {
	body := c.generateBody()
	if !c.IsMultipart {
		return fmt.Sprintf(`"%x"`, md5.Sum(body))
	}
	var digests []byte
	for part := range slices.Chunk(body, partSize) {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	return fmt.Sprintf(`"%x-%d"`, md5.Sum(digests), len(digests)/md5.Size)
}
