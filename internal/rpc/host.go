package rpc

import (
	"context"
	"math/rand/v2"
	"sync"

	"ecstore/internal/base/format"
)

// MaxServersPerHost limits the open Servers of one Host.
const MaxServersPerHost = 255

// Host lets the Servers of one process share their connections. A connection that any of them has
// accepted reaches all of them, and outlasts each. It is safe for concurrent use.
type Host struct {
	// id is random, and tells a client that two of its connections lead to one Host.
	id          uint64
	flushers    flusherPool
	lifetime    context.Context
	endLifetime context.CancelFunc

	// mutex protects the fields below, and the MinVersion, port and channels of each Server.
	mutex       sync.Mutex
	servers     map[channelID]*Server
	lastChannel channelID
	connections map[*serverConnection]struct{}
}

// NewHost returns a Host without Servers.
func NewHost() *Host {
	lifetime, endLifetime := context.WithCancel(context.Background())
	return &Host{
		id:       rand.Uint64() | 1,
		flushers: flusherPool{stop: lifetime.Done()},
		lifetime: lifetime, endLifetime: endLifetime,
		servers: map[channelID]*Server{}, connections: map[*serverConnection]struct{}{},
	}
}

// Close closes all connections. Close the Servers first.
func (h *Host) Close() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.endLifetime()
	for connection := range h.connections {
		connection.closeLink(ErrClosed)
	}
}

// addServer assigns the channel IDs in rotation, so that a frame for a closed Server never reaches the next boot.
func (h *Host) addServer(server *Server) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for server.channelID == dialedChannel || h.servers[server.channelID] != nil {
		h.lastChannel++
		server.channelID = h.lastChannel
	}
	h.servers[server.channelID] = server
}

// listRoutes returns the Servers that listen and accept version.
func (h *Host) listRoutes(version format.Version) (routes []route) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, server := range h.servers {
		if config := &server.config; server.port != 0 && version >= config.MinVersion && len(routes) < MaxServersPerHost {
			routes = append(routes, route{routeHeader{Channel: id, Port: server.port, NodeID: config.NodeID, Incarnation: config.Incarnation}, config.Name})
		}
	}
	return routes
}

func (h *Host) addConnection(connection *serverConnection) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case connection.dialed.lifetime.Err() != nil:
		return ErrClosed
	case connection.version < connection.dialed.config.MinVersion:
		return errVersionRaised
	}
	h.connections[connection] = struct{}{}
	return nil
}

func (h *Host) removeConnection(connection *serverConnection) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.connections, connection)
	for _, entry := range connection.channels {
		delete(entry.channel.server.channels, entry.channel)
	}
}

// openChannel returns nil if the Server with id is closed or refuses the version of connection.
func (h *Host) openChannel(connection *serverConnection, id channelID) *serverChannel {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	server := h.servers[id]
	if server == nil || connection.version < server.config.MinVersion {
		return nil
	}
	channel := &serverChannel{id: id, connection: connection, server: server}
	channel.setHandler(server.handler)
	channel.blocker.initializeBlocker(&connection.link, server.config.Faults, connection.clientName)
	server.channels[channel] = struct{}{}
	return channel
}
