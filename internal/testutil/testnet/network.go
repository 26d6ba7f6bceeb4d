// Package testnet connects the servers of a test in one process, over loopback TCP or in memory.
package testnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// firstAssignedPort is the first port that Listen assigns for port 0.
const firstAssignedPort = 32768

// Network is a network in memory. Its connections block only on channels, condition variables and timers, so
// they work in a bubble of testing/synctest. A nil Network is the TCP of the machine.
type Network struct {
	mutex        sync.Mutex
	listeners    map[netip.AddrPort]*listener
	assignedPort uint16
}

// NewNetwork returns a network in memory without listeners.
func NewNetwork() *Network {
	return &Network{listeners: map[netip.AddrPort]*listener{}, assignedPort: firstAssignedPort - 1}
}

// Listen is net.Listen for an address of the form IP:PORT.
func (n *Network) Listen(address string) (net.Listener, error) {
	if n == nil {
		return net.Listen("tcp", address)
	}
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if parsed.Port() == 0 {
		n.assignedPort++
		parsed = netip.AddrPortFrom(parsed.Addr(), n.assignedPort)
	}
	if n.listeners[parsed] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: net.TCPAddrFromAddrPort(parsed), Err: syscall.EADDRINUSE}
	}
	l := &listener{network: n, address: parsed, connections: make(chan *connection), closed: make(chan struct{})}
	n.listeners[parsed] = l
	return l, nil
}

// GetDialFunc returns the value for rpc.ClientConfig.Dial.
func (n *Network) GetDialFunc() func(ctx context.Context, address string) (net.Conn, error) {
	if n == nil {
		return nil
	}
	return n.dial
}

func (n *Network) dial(ctx context.Context, address string) (net.Conn, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	time.Sleep(2 * latency)
	n.mutex.Lock()
	l := n.listeners[parsed]
	n.mutex.Unlock()
	if l != nil {
		client, server := newConnectionPair(l.Addr())
		select {
		case l.connections <- server:
			return client, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.closed:
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(parsed), Err: syscall.ECONNREFUSED}
}

type listener struct {
	network     *Network
	address     netip.AddrPort
	connections chan *connection
	closed      chan struct{}
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.connections:
		return accepted, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *listener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.network.listeners[l.address] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.address)
	close(l.closed)
	return nil
}

// Addr implements net.Listener.
func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }
