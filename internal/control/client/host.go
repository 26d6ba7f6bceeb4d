package client

import (
	"ecstore/internal/control"
	"ecstore/internal/placement"
)

// Host is the one connection and the one watch through which the storage servers of a process follow the control plane.
// It only mirrors etcd. Each server still has a Client, because it must store a map on its own disk before it uses that,
// and because its cache may have changes that the control plane lacks.
type Host struct {
	mirror *Client
}

// ConnectHost does not wait for the control plane.
func ConnectHost(access control.Access) (*Host, error) {
	mirror := newClient(Options{Access: access})
	mirror.isMirror = true
	var err error
	if mirror.Database, err = control.Dial(access); err != nil {
		return nil, err
	}
	mirror.goroutines.Go(func() { mirror.synchronize(mirror.Mismatches) })
	mirror.goroutines.Go(mirror.followMembers)
	return &Host{mirror}, nil
}

// Close must follow that of every Client that uses h.
func (h *Host) Close() error { return h.mirror.Close() }

// loadAndFollowHost is LoadState and watchState for a client with Options.Host.
func (c *Client) loadAndFollowHost() (hasLoaded bool, _ error) {
	mirror := c.Options.Host.mirror
	// The subscription precedes the load, so that it covers every later change.
	changes, unsubscribe := mirror.Subscribe()
	defer unsubscribe()
	if _, err := c.LoadState(); err != nil {
		return false, err
	}
	for {
		select {
		case <-c.Lifetime.Done():
			return true, nil
		case <-c.refreshRequests:
			mirror.RequestRefresh()
		case <-changes:
			previous, next := c.State.Load(), mirror.State.Load()
			if !coversState(next, previous) {
				return true, errStateChanged
			}
			if err := c.ReplaceState(previous, next); err != nil {
				return true, err
			}
		}
	}
}

// coversState reports whether a server with local would have nothing to upload to a control plane with mirrored.
func coversState(mirrored, local *control.State) bool {
	for node, incarnation := range local.Incarnations {
		if mirrored.Incarnations[node] < incarnation {
			return false
		}
	}
	return mirrored.RequiredVersion >= local.RequiredVersion && coversMap(mirrored.ClusterMap, local.ClusterMap)
}

func coversMap(mirrored, local *placement.Map) bool {
	if mirrored == local {
		return true
	}
	if mirrored.ClusterID != local.ClusterID || local.IsExcludedBy(mirrored) {
		return false
	}
	merged := placement.MergeMaps(local, mirrored)
	return merged.Version == mirrored.Version && merged.HasSameContent(mirrored)
}
