package health

import (
	"fmt"
	"strings"
)

// maxListedNames bounds the servers and failure domains that one message names.
const maxListedNames = 14

// domain is a zone, a rack or a host. Racks of different zones may share a name.
type domain struct{ kind, zone, name string }

// listDomains returns the failure domains of n, from the widest to the narrowest.
func (n *Node) listDomains() []domain {
	return []domain{{"zone", n.Zone, n.Zone}, {"rack", n.Zone, n.Rack}, {"host", n.Zone, n.GetHost()}}
}

// formatNames lists the nodes that match, or returns "" if none does. A failure domain whose servers all
// match stands for them, and comes first, because it points to the cause.
func (c *Cluster) formatNames(matches func(*Node) bool) string {
	var matched []*Node
	matchCounts, hasOthers := map[domain]int{}, map[domain]bool{}
	for index := range c.Nodes {
		n := &c.Nodes[index]
		isMatch := matches(n)
		if isMatch {
			matched = append(matched, n)
		}
		for _, d := range n.listDomains() {
			if isMatch {
				matchCounts[d]++
			} else if n.Condition != ConditionUnused {
				hasOthers[d] = true
			}
		}
	}
	var domainNames, nodeNames []string
	isListed := map[domain]bool{}
	for _, n := range matched {
		var whole domain
		for _, d := range n.listDomains() {
			// Of two domains with the same servers, the narrower one is the likelier cause.
			if d.name != "" && !hasOthers[d] && matchCounts[d] >= max(2, matchCounts[whole]) {
				whole = d
			}
		}
		if whole.name == "" {
			nodeNames = append(nodeNames, n.Name)
		} else if !isListed[whole] {
			isListed[whole] = true
			domainNames = append(domainNames, fmt.Sprintf("%s %s (all %d servers)", whole.kind, whole.name, matchCounts[whole]))
		}
	}
	names := append(domainNames, nodeNames...)
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}
