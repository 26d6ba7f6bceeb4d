package main

import (
	"fmt"
	"net/netip"
)

// parseNetworks accepts IP addresses and networks in CIDR notation.
func parseNetworks(values []string) (networks []netip.Prefix, _ error) {
	for _, value := range values {
		network, err := netip.ParsePrefix(value)
		if address, addressError := netip.ParseAddr(value); addressError == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("%q is neither an IP address nor a network such as 10.0.3.0/24", value)
		}
		networks = append(networks, network)
	}
	return networks, nil
}
