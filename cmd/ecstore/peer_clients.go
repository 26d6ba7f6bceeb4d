package main

import (
	"context"
	"sync"

	"ecstore/internal/base/fault"
	"ecstore/internal/rpc"
)

// peerClients holds the RPC client that the disks of a storage host share, so that two hosts need one connection for repair
// instead of one for each disk. The client outlasts each boot. The last steps of a boot's operations may therefore
// follow its end, which for the other servers is a delay of the network.
type peerClients struct {
	mutex   sync.Mutex
	clients map[peerClientKey]peerClient
}

// peerClientKey separates the disks that must not share a client.
type peerClientKey struct{ clusterID, faultFile string }

type peerClient struct {
	*rpc.Client
	faults *fault.Injector
}

// getClient returns the client for the disk p. It has the name of the first disk that has used it.
func (c *peerClients) getClient(p *process) (*rpc.Client, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := peerClientKey{p.control.GetMap().ClusterID, p.faultFile}
	if shared, exists := c.clients[key]; exists {
		return shared.Client, nil
	}
	faults, err := fault.OpenInjector(p.faultFile)
	if err != nil {
		return nil, err
	}
	if c.clients == nil {
		c.clients = map[peerClientKey]peerClient{}
	}
	client := rpc.NewClient(rpc.ClientConfig{ClusterID: key.clusterID, Name: p.name, Credentials: p.credentials, Faults: faults})
	c.clients[key] = peerClient{client, faults}
	return client, nil
}

// closeClients follows the end of all disks.
func (c *peerClients) closeClients() {
	for _, shared := range c.clients {
		shared.Close()
		shared.faults.Close()
	}
}

// openPeerClient returns the client with which one boot reaches other servers, and the function that ends its use.
func (p *process) openPeerClient(ctx context.Context) (_ *rpc.Client, release func(), _ error) {
	if p.peerClients == nil {
		client := p.newRPCClient(ctx, rpc.ClientConfig{})
		return client, client.Close, nil
	}
	client, err := p.peerClients.getClient(p)
	if err == nil {
		go p.followBoots(ctx, client)
	}
	return client, func() {}, err
}
