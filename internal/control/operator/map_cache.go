package operator

import (
	"context"
	"sync"
	"sync/atomic"

	"ecstore/internal/control"
	"ecstore/internal/placement"
)

// MapCache is the cluster map of an operator command. It is safe for concurrent use.
type MapCache struct {
	database control.Database
	current  atomic.Pointer[placement.Map]
	// loadMutex admits one read of the whole map.
	loadMutex sync.Mutex
}

// LoadMapCache returns a cache with the current map.
func (o *Operator) LoadMapCache(ctx context.Context) (*MapCache, error) {
	cache := &MapCache{database: o.Database}
	return cache, cache.RefreshMap(ctx)
}

// GetMap returns the map of the last RefreshMap.
func (c *MapCache) GetMap() *placement.Map { return c.current.Load() }

// RefreshMap implements MapRefresher.
func (c *MapCache) RefreshMap(ctx context.Context) error {
	identity, err := c.database.ReadIdentity(ctx)
	if err != nil {
		return err
	}
	c.loadMutex.Lock()
	defer c.loadMutex.Unlock()
	if cached := c.GetMap(); cached != nil && cached.Version >= identity.Version {
		return nil
	}
	m, err := c.database.ReadMap(ctx)
	if err == nil {
		c.current.Store(m)
	}
	return err
}
