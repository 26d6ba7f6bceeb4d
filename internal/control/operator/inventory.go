package operator

import (
	"fmt"
	"slices"

	"ecstore/internal/control/health"
	"ecstore/internal/placement"
)

// The actions of a PlanStep. They are part of the JSON output.
const (
	StepAdd         = "add"
	StepUpdate      = "update"
	StepCancelDrain = "cancel-drain"
	StepDrain       = "drain"
)

// PlanStep is one line of a Plan.
type PlanStep struct {
	Action  string   `json:"action"`
	Name    string   `json:"name"`
	Details []string `json:"details,omitempty"`
}

// Plan is the difference between an inventory, which lists every server that a cluster should have, and its map.
type Plan struct {
	Steps []PlanStep `json:"steps"`
	// Unlisted names the servers that the inventory lacks, and that stay in the cluster.
	Unlisted []string    `json:"unlisted"`
	Changes  NodeChanges `json:"-"`
}

// PlanInventory returns the changes that make m match inventory, or the error with which they would fail. It drains the
// servers that inventory lacks only with drainsUnlisted.
func PlanInventory(m *placement.Map, inventory []placement.Node, drainsUnlisted bool) (*Plan, error) {
	plan, isListed := &Plan{Steps: []PlanStep{}, Unlisted: []string{}}, map[string]bool{}
	for _, listed := range inventory {
		isListed[listed.Name] = true
		plan.addListedNode(listed, m.FindNode(listed.Name))
	}
	for _, node := range health.ListNodes(m) {
		successorIndex := slices.IndexFunc(plan.Changes.Add, func(added placement.Node) bool { return added.Address == node.Address })
		switch {
		case successorIndex >= 0 && node.State == placement.StateRemoved && !node.SafeToDestroy:
			// Even a server that is down may return with its disk, and a file that was not edited says nothing about that.
			return nil, fmt.Errorf("the file lists the address %s of the removed server %q, whose fragments are still needed: remove it from the file until `ecstore node safe-to-destroy %[2]s` succeeds, "+
				"or add its successor with `ecstore node add` if its disk is lost", node.Address, node.Name)
		case isListed[node.Name] || node.State == placement.StateRemoved:
		case successorIndex >= 0 && !(drainsUnlisted && node.State == placement.StateDead):
			return nil, fmt.Errorf("node %q has the address %s of node %q, which the file lacks: a server cannot be renamed, so keep its name, or remove it first and empty its disk",
				plan.Changes.Add[successorIndex].Name, node.Address, node.Name)
		case node.State == placement.StateDraining:
		case drainsUnlisted:
			plan.Steps = append(plan.Steps, PlanStep{Action: StepDrain, Name: node.Name})
			plan.Changes.Drain = append(plan.Changes.Drain, node.Name)
		default:
			plan.Unlisted = append(plan.Unlisted, node.Name)
		}
	}
	if err := validateAdminAddresses(plan.Changes.Add); err != nil {
		return nil, err
	}
	return plan, plan.Changes.ApplyToMap(m.Clone())
}

// addListedNode takes the node of the map with the name of listed, or nil.
func (p *Plan) addListedNode(listed placement.Node, current *placement.Node) {
	if current == nil || current.State == placement.StateRemoved {
		step := PlanStep{Action: StepAdd, Name: listed.Name, Details: []string{"address " + listed.Address}}
		if current != nil {
			step.Details = append(step.Details, "needs an empty disk, because a server of this name was removed")
		}
		p.Steps, p.Changes.Add = append(p.Steps, step), append(p.Changes.Add, listed)
		return
	}
	if current.State == placement.StateDraining {
		p.Steps = append(p.Steps, PlanStep{Action: StepCancelDrain, Name: listed.Name})
		p.Changes.CancelDrain = append(p.Changes.CancelDrain, listed.Name)
	}
	step := PlanStep{Action: StepUpdate, Name: listed.Name}
	for _, field := range NodeFields {
		if before, after := field.getValue(current), field.getValue(&listed); before != after {
			step.Details = append(step.Details, fmt.Sprintf("%s %#v -> %#v", field.Name, before, after))
		}
	}
	if len(step.Details) > 0 {
		p.Steps = append(p.Steps, step)
		p.Changes.Update = append(p.Changes.Update, NodeUpdate{Name: listed.Name, Apply: func(node *placement.Node) {
			for _, field := range NodeFields {
				field.CopyValue(node, &listed)
			}
		}})
	}
}

// NodeField is a property of a node that an operator can change.
type NodeField struct {
	// Name is also that of its flag.
	Name      string
	CopyValue func(node, source *placement.Node)
	getValue  func(*placement.Node) any
}

// NodeFields lists every NodeField.
var NodeFields = []NodeField{
	{"address", func(n, source *placement.Node) { n.Address = source.Address }, func(n *placement.Node) any { return n.Address }},
	{"admin-address", func(n, source *placement.Node) { n.AdminAddress = source.AdminAddress }, func(n *placement.Node) any { return n.AdminAddress }},
	{"zone", func(n, source *placement.Node) { n.Zone = source.Zone }, func(n *placement.Node) any { return n.Zone }},
	{"rack", func(n, source *placement.Node) { n.Rack = source.Rack }, func(n *placement.Node) any { return n.Rack }},
	{"host", func(n, source *placement.Node) { n.Host = source.Host }, func(n *placement.Node) any { return n.GetHost() }},
	{"weight", func(n, source *placement.Node) { n.Weight = source.Weight }, func(n *placement.Node) any { return int64(n.Weight) }},
}
