package placement

import (
	"fmt"
	"strings"
)

// CheckDomainCase refuses a failure domain of node that differs only in case from that of another node in use. The two would
// count as independent, although they are probably the same.
func (m *Map) CheckDomainCase(node *Node) error {
	for index := range m.Nodes {
		other := &m.Nodes[index]
		if other.State == StateRemoved || other.State == StateDraining {
			continue
		}
		for _, domain := range [...]struct{ kind, name, otherName string }{
			{"zone", node.Zone, other.Zone}, {"rack", node.Rack, other.Rack}, {"host", node.Host, other.Host},
		} {
			if domain.name != domain.otherName && strings.EqualFold(domain.name, domain.otherName) {
				return fmt.Errorf("%s %q of node %q differs only in case from %q of node %q", domain.kind, domain.name, node.Name, domain.otherName, other.Name)
			}
		}
	}
	return nil
}
