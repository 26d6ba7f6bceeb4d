package placement

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"ecstore/internal/protocol"
)

// domainLevel is a kind of failure domain. Each domain lies within one domain of every lower level.
type domainLevel int

const (
	zoneLevel domainLevel = iota
	rackLevel
	hostLevel
	levelCount
)

var levelNames = [levelCount]string{"zone", "rack", "host"}

// GetHost returns Host or, if that is empty, the host of Address.
func (n *Node) GetHost() string {
	if n.Host != "" {
		return n.Host
	}
	parsed, _ := parseAddress(n.Address)
	return parsed.host
}

// address is HOST:PORT in a form in which two spellings of it are equal.
type address struct {
	host       string
	port       uint64
	isLoopback bool
}

func parseAddress(text string) (address, error) {
	host, portText, err := net.SplitHostPort(text)
	port, portError := strconv.ParseUint(portText, 10, 16)
	if err != nil || portError != nil {
		return address{}, fmt.Errorf("address %q is not HOST:PORT", text)
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return address{ip.Unmap().String(), port, ip.IsLoopback()}, nil
	}
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	return address{host, port, host == "localhost"}, nil
}

// IsLoopback reports whether the address of a node is on the caller's machine.
func IsLoopback(nodeAddress string) bool {
	parsed, _ := parseAddress(nodeAddress)
	return parsed.isLoopback
}

// ValidateNode checks a new or changed node against the other nodes of the map.
func (m *Map) ValidateNode(node *Node) error {
	if node.Name == "" {
		return fmt.Errorf("node with address %q has no name", node.Address)
	}
	for _, value := range []string{node.Name, node.Address, node.AdminAddress, node.Zone, node.Rack, node.Host} {
		if err := ValidateSpelling(value); err != nil {
			return fmt.Errorf("node %q: %w", node.Name, err)
		}
	}
	rpcAddress, err := parseAddress(node.Address)
	if err != nil {
		return fmt.Errorf("node %q: %w", node.Name, err)
	}
	adminAddress, err := parseAddress(node.AdminAddress)
	if err != nil && node.AdminAddress != "" {
		return fmt.Errorf("node %q: admin %w", node.Name, err)
	} else if adminAddress == rpcAddress {
		return fmt.Errorf("node %q has %s as both its address and its admin address", node.Name, node.Address)
	}
	host := node.GetHost()
	for index := range m.Nodes {
		other := &m.Nodes[index]
		if other.State == StateRemoved || other.ID == node.ID {
			continue
		}
		for _, text := range []string{other.Address, other.AdminAddress} {
			if used, err := parseAddress(text); other.Name == node.Name || err == nil && (used == rpcAddress || used == adminAddress) {
				return fmt.Errorf("node %q at %s repeats the name or address of node %q at %s", node.Name, node.Address, other.Name, text)
			}
		}
		// A cluster on loopback may imitate racks.
		if (node.Host != "" || !rpcAddress.isLoopback) && (other.Zone != node.Zone || other.Rack != node.Rack) && other.GetHost() == host {
			return fmt.Errorf("host %q is in zone %q, rack %q for node %q, but in zone %q, rack %q for node %q",
				host, node.Zone, node.Rack, node.Name, other.Zone, other.Rack, other.Name)
		}
	}
	return nil
}

// DomainTolerance says how many failure domains of one level the cluster can lose at once.
type DomainTolerance struct {
	// Level is "zone", "rack" or "host".
	Level string `json:"level"`
	// MaxSlots is the most slots that one partition has in one such domain.
	MaxSlots int `json:"max_slots"`
	// ToleratedLosses is the number of domains, chosen in any way, without which every partition keeps 10 slots.
	ToleratedLosses int `json:"tolerated_losses"`
}

// DomainTolerances has one element for each level.
type DomainTolerances []DomainTolerance

// String returns a text such as "no zone (14 of a partition's slots in one), 1 rack, 4 hosts".
func (tolerances DomainTolerances) String() string {
	texts := make([]string, len(tolerances))
	for index, t := range tolerances {
		switch t.ToleratedLosses {
		case 0:
			texts[index] = fmt.Sprintf("no %s (%d of a partition's slots in one)", t.Level, t.MaxSlots)
		case 1:
			texts[index] = "1 " + t.Level
		default:
			texts[index] = fmt.Sprintf("%d %ss", t.ToleratedLosses, t.Level)
		}
	}
	return strings.Join(texts, ", ")
}

// GetDomainTolerances evaluates the present holders of the slots.
func (m *Map) GetDomainTolerances() (tolerances DomainTolerances) {
	members := newMembers(m.Nodes)
	for level := range levelCount {
		tolerance := DomainTolerance{Level: levelNames[level], ToleratedLosses: protocol.MaxUnavailableSlots}
		for index := range m.Partitions {
			maxSlots, lossCount := measureTolerance(members, &m.Partitions[index].Nodes, level)
			tolerance.MaxSlots, tolerance.ToleratedLosses = max(tolerance.MaxSlots, maxSlots), min(tolerance.ToleratedLosses, lossCount)
		}
		tolerances = append(tolerances, tolerance)
	}
	return tolerances
}

// measureTolerance returns DomainTolerance.MaxSlots and ToleratedLosses for one partition.
func measureTolerance(members []*member, holders *[protocol.SlotCount]protocol.NodeID, level domainLevel) (maxSlots, lossCount int) {
	return countSlotsByDomain(members, holders[:], level).getTolerance()
}
