package proxy

import (
	"math/rand/v2"
	"sync"

	"ecstore/internal/coordinator"
)

// shard is one set of connections to the storage servers. It has its own pools, so that the state of
// a call is reused by the core that already caches it.
type shard struct {
	cluster                            *coordinator.Cluster
	readCalls, writeCalls, updateCalls sync.Pool
}

func newShard(cluster *coordinator.Cluster) *shard {
	s := &shard{cluster: cluster}
	s.readCalls.New = func() any {
		call := &readCall{shard: s}
		call.run.Attacher, call.run.Recycler = call, call
		return call
	}
	s.writeCalls.New = func() any {
		call := &writeCall{shard: s}
		call.run.Attacher, call.run.Recycler = &call.encoder, call
		return call
	}
	s.updateCalls.New = func() any {
		call := &updateCall{shard: s}
		call.run.Recycler = call
		return call
	}
	return s
}

// chooseShard ignores the key, so that a hot key loads all shards evenly.
func (p *Proxy) chooseShard() *shard { return p.shards[rand.IntN(len(p.shards))] }
