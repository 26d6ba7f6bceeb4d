package main

import (
	"cmp"
	"errors"
	"fmt"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func readNodesFile(path string) ([]placement.Node, error) {
	var listed placement.Map
	isListed := map[string]bool{}
	// hasZone is by rack. A node that lacks its rack's zone would count as a rack apart.
	hasZone := map[string]bool{}
	return readArrayFile(path, "node", placement.Node{Weight: placement.DefaultWeight}, func(node *placement.Node) error {
		switch expected, isKnown := hasZone[node.Rack]; {
		case isListed[node.Name]:
			return fmt.Errorf("name %q is used twice", node.Name)
		case isKnown && node.Rack != "" && expected != (node.Zone != ""):
			return fmt.Errorf("rack %q has nodes with and without a zone", node.Rack)
		case node.State != placement.StateActive || node.IsInMaintenance():
			return errors.New("state and maintenance_end are set by `ecstore node` commands, not by this file")
		}
		isListed[node.Name], hasZone[node.Rack] = true, node.Zone != ""
		// ValidateNode skips the node of the map that has the same ID.
		numbered := *node
		numbered.ID = protocol.NodeID(len(listed.Nodes) + 1)
		listed.Nodes = append(listed.Nodes, numbered)
		return cmp.Or(validateWeight(node.Weight), listed.ValidateNode(&numbered), listed.CheckDomainCase(node))
	})
}

func validateWeight(weight uint32) error {
	if weight == 0 {
		return errors.New("weight must be at least 1; to empty a server, drain it")
	}
	return nil
}
