package client

import (
	"context"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
)

// memberPollInterval equals the time for which etcd refuses a removal after a member has joined.
const memberPollInterval = 5 * time.Second

// followMembers adds the members that join the control plane to the client's endpoints, until Close. It omits those of
// its first list, which the configured endpoints may reach by other addresses.
func (c *Client) followMembers() {
	var initialAddresses []string
	for isRunning := true; isRunning; isRunning = interruptible.Sleep(c.Lifetime, memberPollInterval) {
		initialAddresses = c.UpdateEndpoints(initialAddresses)
	}
}

// UpdateEndpoints returns initialAddresses or, if that is nil, the client addresses of the members.
func (c *Client) UpdateEndpoints(initialAddresses []string) []string {
	ctx, cancel := context.WithTimeout(c.Lifetime, control.RequestTimeout)
	defer cancel()
	response, err := c.Etcd.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		return initialAddresses
	}
	var addresses []string
	for _, member := range response.Members {
		for _, url := range member.ClientURLs {
			addresses = append(addresses, strings.TrimPrefix(url, control.PeerScheme))
		}
	}
	if initialAddresses == nil {
		return addresses
	}
	// No endpoint is removed, because the list may be that of an outdated member.
	for _, address := range addresses {
		if endpoints := c.Etcd.Endpoints(); !slices.Contains(initialAddresses, address) && !slices.Contains(endpoints, address) {
			c.Etcd.SetEndpoints(append(endpoints, address)...)
		}
	}
	return initialAddresses
}
