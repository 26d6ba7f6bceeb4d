package control

import (
	"context"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// memberPollInterval equals the time for which etcd refuses a removal after a member has joined.
const memberPollInterval = 5 * time.Second

// followMembers adds the members that join the control plane to the client's endpoints, until Close. It omits those of
// its first list, which the configured endpoints may reach by other addresses.
func (c *Client) followMembers() {
	var initialAddresses []string
	for isRunning := true; isRunning; isRunning = sleep(c.lifetime, memberPollInterval) {
		initialAddresses = c.updateEndpoints(initialAddresses)
	}
}

// updateEndpoints returns initialAddresses or, if that is nil, the client addresses of the members.
func (c *Client) updateEndpoints(initialAddresses []string) []string {
	ctx, cancel := context.WithTimeout(c.lifetime, requestTimeout)
	defer cancel()
	response, err := c.etcd.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		return initialAddresses
	}
	var addresses []string
	for _, member := range response.Members {
		for _, url := range member.ClientURLs {
			addresses = append(addresses, strings.TrimPrefix(url, peerScheme))
		}
	}
	if initialAddresses == nil {
		return addresses
	}
	// No endpoint is removed, because the list may be that of an outdated member.
	for _, address := range addresses {
		if endpoints := c.etcd.Endpoints(); !slices.Contains(initialAddresses, address) && !slices.Contains(endpoints, address) {
			c.etcd.SetEndpoints(append(endpoints, address)...)
		}
	}
	return initialAddresses
}
