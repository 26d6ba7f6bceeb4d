package rpc

// A copy of a server's directory can serve its address for a while, as after the failover of a virtual
// machine. The original then lacks acknowledged writes, but has not restarted, so it would go on voting.
// Incarnations order the boots of one server: a client refuses any but the newest that it has heard of,
// and its hello tells an older one so.

var errSupersededChannel = wrapConnectionError(ErrSuperseded)

// ObserveIncarnation records a boot of server id, and closes the channels to its earlier boots.
func (c *Client) ObserveIncarnation(id uint32, incarnation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observeIncarnationLocked(id, incarnation)
}

func (c *Client) observeIncarnationLocked(id uint32, incarnation uint64) {
	if incarnation <= c.incarnations[id] {
		return
	}
	c.incarnations[id] = incarnation
	for connection := range c.connections {
		c.closeChannelsLocked(connection, errSupersededChannel, func(channel *clientChannel) bool {
			return channel.peer.id == id && isSuperseded(channel.incarnation, incarnation)
		})
	}
}

// isSuperseded is false for incarnation 0, which a channel has before its handshake.
func isSuperseded(incarnation, newest uint64) bool { return incarnation != 0 && incarnation < newest }

func (c *Client) getIncarnation(id uint32) uint64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.incarnations[id]
}
