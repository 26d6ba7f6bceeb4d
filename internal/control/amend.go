package control

import (
	"maps"
	"slices"

	"ecstore/internal/control/catalog"
)

// ListEntries implements mirror.Replica.
func (c *Client) ListEntries() (buckets []*catalog.Bucket, accessKeyIDs []string) {
	current := c.state.Load()
	return slices.Collect(maps.Values(current.buckets)), slices.Collect(maps.Keys(current.accessKeys))
}

// RemoveAccessKey implements mirror.Replica.
func (c *Client) RemoveAccessKey(id string) {
	current := c.state.Load()
	next := current.clone()
	delete(next.accessKeys, id)
	c.amendState(current, next)
}

// RemoveBucket implements mirror.Replica.
func (c *Client) RemoveBucket(bucket *catalog.Bucket) {
	if current := c.state.Load(); current.buckets[bucket.Name] == bucket {
		next := current.clone()
		delete(next.buckets, bucket.Name)
		c.amendState(current, next)
	}
}

// ApplyConfiguration implements mirror.Replica.
func (c *Client) ApplyConfiguration(source *catalog.Bucket) {
	current := c.state.Load()
	known := current.buckets[source.Name]
	if known == nil || !known.Created.Equal(source.Created) || known.ConfigurationVersion >= source.ConfigurationVersion {
		return
	}
	next, amended := current.clone(), *source
	amended.DeletionToken, amended.DeletionCount = known.DeletionToken, known.DeletionCount
	next.buckets[source.Name] = &amended
	c.amendState(current, next)
}

// amendState yields to a concurrent change from the control plane, and lasts until that answers again.
func (c *Client) amendState(current, next *state) {
	if c.state.CompareAndSwap(current, next) {
		c.notifySubscribers()
		c.RequestRefresh()
	}
}
