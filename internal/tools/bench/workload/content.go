package workload

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
)

// A body is a header (nonce, key, write ID) followed by blocks. Each block is a
// slice of one shared random pool, at an offset derived from the header and the
// block's index. Sending needs no copy, and verifying is one comparison.
const (
	headerSize = 16
	blockSize  = 64 << 10
	poolSize   = 2 << 20
	// firstBlockPoolSize is the part of the pool in which a body's first block starts,
	// so that small objects are sent and compared from the CPU's cache.
	firstBlockPoolSize = 64 << 10
)

var getPool = sync.OnceValue(func() []byte {
	pool := make([]byte, poolSize+blockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool) // never fails
	return pool
})

// Content is the body of one object version.
type Content struct {
	Size   int64
	seed   uint64
	header [headerSize]byte
}

// GetContent returns the body that the write with writeID stores under key.
func (d *Dataset) GetContent(key, writeID uint32) Content {
	identity := uint64(key)<<32 | uint64(writeID)
	content := Content{Size: d.LargeSize, seed: hashPair(d.Nonce, identity)}
	binary.BigEndian.PutUint64(content.header[0:], d.Nonce)
	binary.BigEndian.PutUint64(content.header[8:], identity)
	if int(key) < d.KeyCount {
		random := splitMix(content.seed)
		normal := math.Sqrt2 * math.Erfinv(2*random.drawFraction()-1)
		size := float64(d.Sizes.Median) * math.Exp(d.Sizes.Sigma*normal)
		content.Size = int64(min(max(size, float64(d.Sizes.Min)), float64(d.Sizes.Max)))
	}
	return content
}

// AppendKeyName appends the object name of key to name.
func (d *Dataset) AppendKeyName(name []byte, key uint32) []byte {
	return strconv.AppendUint(append(name, d.KeyPrefix...), uint64(key), 10)
}

// GetSegment returns at least one byte of the body, starting at offset, which
// must be below Size. The caller must not modify the result.
func (c *Content) GetSegment(offset int64) []byte {
	var segment []byte
	if offset < headerSize {
		segment = c.header[offset:]
	} else {
		blockStart := int64(hashPair(c.seed, uint64(offset/blockSize)) % poolSize)
		if offset < blockSize {
			blockStart %= firstBlockPoolSize
		}
		segment = getPool()[blockStart+offset%blockSize : blockStart+blockSize]
	}
	return segment[:min(int64(len(segment)), c.Size-offset)]
}
