package operator

import (
	"fmt"
	"slices"
	"strings"

	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// A cluster ID has one history of maps, because a restore reads the map from a majority of the storage servers, and a change
// of membership succeeds only once a majority has stored it. Any two majorities have a server in common.

// maxNamedServers bounds the list of names in an error.
const maxNamedServers = 20

// majority decides whether enough servers have taken part in a command.
type majority struct {
	// maps has the map before a change, and the one after it. Each needs a majority of its own holders, because a later
	// restore may know either.
	maps []*placement.Map
	// confirmLoss is Operator.ConfirmMajorityLoss.
	confirmLoss func(serverNames []string) error
	// excused has the servers whose loss the operator has confirmed. They no longer count as holders.
	excused nodeSet
}

type nodeSet map[protocol.NodeID]bool

// isReached reports whether counted has more than half of the holders of each map.
func (q *majority) isReached(counted nodeSet) bool { return q.findShortfall(counted, q.excused) == nil }

// findShortfall returns an error if counted lacks the majority of the holders that are not in ignored.
func (q *majority) findShortfall(counted, ignored nodeSet) error {
	for _, m := range q.maps {
		holders := slices.DeleteFunc(m.ListHolders(), func(node placement.Node) bool { return ignored[node.ID] })
		var missingNames []string
		for _, node := range holders {
			if !counted[node.ID] {
				missingNames = append(missingNames, node.Name)
			}
		}
		if len(holders) > 0 && 2*len(missingNames) >= len(holders) {
			return fmt.Errorf("only %d of the %d servers that hold slots count, expected more than half; the others are %s",
				len(holders)-len(missingNames), len(holders), formatServerNames(missingNames))
		}
	}
	return nil
}

// require returns nil if counted is a majority. Otherwise it lets the operator excuse the servers of failures, which are
// silent or cannot write, if the rest then has a majority. The caller must have had a reply from at least one holder.
func (q *majority) require(counted nodeSet, failures map[protocol.NodeID]error) error {
	shortfall := q.findShortfall(counted, q.excused)
	if shortfall == nil {
		return nil
	}
	failed := nodeSet{}
	var failedNames []string
	var firstFailure error
	for _, node := range q.listHolders() {
		failed[node.ID] = q.excused[node.ID] || failures[node.ID] != nil
		if failures[node.ID] == nil || q.excused[node.ID] {
			continue
		}
		failedNames = append(failedNames, node.Name)
		if firstFailure == nil {
			firstFailure = fmt.Errorf("%s: %w", node.Name, failures[node.ID])
		}
	}
	if q.findShortfall(counted, failed) != nil {
		return fmt.Errorf("%w. Running servers do not follow this control plane: check their --control, and repeat the command once they have reconnected", shortfall)
	}
	if q.confirmLoss == nil {
		return fmt.Errorf("%w (%w). Start or repair them, or pass --majority-lost if their disks are lost or cannot be written", shortfall, firstFailure)
	}
	if err := q.confirmLoss(failedNames); err != nil {
		return err
	}
	q.excused = failed
	return nil
}

// listHolders returns the servers that are holders in any of the maps, once each.
func (q *majority) listHolders() (holders []placement.Node) {
	isListed := nodeSet{}
	for _, m := range q.maps {
		for _, node := range m.ListHolders() {
			if !isListed[node.ID] {
				isListed[node.ID] = true
				holders = append(holders, node)
			}
		}
	}
	return holders
}

// hasHolder reports whether nodes has at least one holder.
func (q *majority) hasHolder(nodes nodeSet) bool {
	return slices.ContainsFunc(q.listHolders(), func(node placement.Node) bool { return nodes[node.ID] })
}

func formatServerNames(names []string) string {
	if len(names) > maxNamedServers {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedServers], " "), len(names)-maxNamedServers)
	}
	return strings.Join(names, " ")
}

// HasRepliesOfMajority reports whether a majority of the holders of m has sent a health report.
func HasRepliesOfMajority(m *placement.Map, nodes []health.Node) bool {
	replied := nodeSet{}
	for index := range nodes {
		replied[nodes[index].ID] = nodes[index].MapVersion != 0
	}
	return (&majority{maps: []*placement.Map{m}}).isReached(replied)
}
