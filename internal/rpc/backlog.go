package rpc

// CountUnsentBytes returns the bytes of lane that wait for room on the network. It makes a system call.
func (p *Peer) CountUnsentBytes(lane Lane) int {
	channel := p.loadChannel(lane)
	if channel == nil {
		return 0
	}
	connection := channel.connection
	connection.mutex.Lock()
	socket := connection.socket
	connection.mutex.Unlock()
	if socket == nil {
		return 0
	}
	if socket.faults.IsLinkLimited() {
		return int(connection.queuedSize.Load())
	}
	count, _ := socket.CountUnsent() // A closed socket has no backlog.
	return count
}
