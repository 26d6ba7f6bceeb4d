package proxy

import (
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"ecstore/internal/protocol"
)

// Tags that a copy has merged keep the timestamp of their source. The writer of every other update ends with a checksum of the
// cluster and the key, which tells a change at the destination of a copy from an update that its source has lost.

// tagWriterChecksumMask leaves 44 random bits to order two updates of one key with the same nanosecond.
const tagWriterChecksumMask = 1<<20 - 1

func (p *Proxy) computeTagWriterChecksum(key string) uint64 {
	return (xxhash.Sum64String(p.cluster.GetMap().ClusterID) ^ xxhash.Sum64String(key)) & tagWriterChecksumMask
}

func (p *Proxy) generateTagWriter(key string) uint64 {
	return rand.Uint64()&^tagWriterChecksumMask | p.computeTagWriterChecksum(key)
}

func (p *Proxy) hasLocalTags(key string, id *protocol.StateID) bool {
	return id.Metadata[protocol.RegisterTags].Writer()&tagWriterChecksumMask == p.computeTagWriterChecksum(key)
}
