package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// NodeChanges is one atomic change of the node list. The controller then moves the slots.
type NodeChanges struct {
	Add []placement.Node
	// Drain names nodes whose slots are copied away before they are removed.
	Drain []string
	// Remove names nodes whose slots are rebuilt elsewhere at once, without their help.
	Remove []string
	// CancelDrain names draining nodes that become active again.
	CancelDrain []string
	Update      []NodeUpdate
}

// ListNames returns the names of all nodes that c changes.
func (c NodeChanges) ListNames() []string {
	names := slices.Concat(c.Drain, c.Remove, c.CancelDrain)
	for _, update := range c.Update {
		names = append(names, update.Name)
	}
	for _, node := range c.Add {
		names = append(names, node.Name)
	}
	return names
}

// NodeUpdate changes the addresses, failure domains or weight of a node, which keeps its identity and its data.
type NodeUpdate struct {
	Name  string
	Apply func(*placement.Node)
}

// ChangeNodes applies changes, unless fewer than protocol.SlotCount nodes would remain in service. It returns once a majority
// of the storage servers has stored the new map.
func (o *Operator) ChangeNodes(ctx context.Context, changes NodeChanges) (*placement.Map, error) {
	if err := validateAdminAddresses(changes.Add); err != nil {
		return nil, err
	}
	return o.changeNodeList(ctx, changes.Add, changes.ApplyToMap)
}

// changeNodeList applies change, which adds addedNodes, on a majority of the storage servers.
func (o *Operator) changeNodeList(ctx context.Context, addedNodes []placement.Node, change func(*placement.Map) error) (*placement.Map, error) {
	preview := func(m *placement.Map) error {
		before := m.Clone()
		if err := cmp.Or(o.checkMembershipIsResumed(ctx), change(m)); err != nil {
			return err
		}
		return o.checkReusedAddresses(ctx, before, m)
	}
	return o.ChangeMembership(ctx, preview, func(c *MembershipChange) (*placement.Map, error) {
		if len(addedNodes) == 0 {
			return o.UpdateNodes(ctx, change)
		}
		firstID, err := c.reserveNodeIDs(ctx, addedNodes)
		if err != nil {
			return nil, err
		}
		return o.UpdateNodes(ctx, func(m *placement.Map) error {
			if err := m.SkipToNodeID(firstID); err != nil {
				return err
			}
			return change(m)
		})
	})
}

// checkReusedAddresses fails if changed gives a node the address of a removed server that still runs, and that a partition still
// lists. That server would stop serving its fragments. One that does not answer may have lost its disk, and must not block its successor.
func (o *Operator) checkReusedAddresses(ctx context.Context, before, changed *placement.Map) error {
	isNewAddress := map[string]bool{}
	for _, node := range changed.Nodes {
		if previous := before.GetNode(node.ID); node.State != placement.StateRemoved && (previous == nil || previous.Address != node.Address) {
			isNewAddress[node.Address] = true
		}
	}
	var probes errgroup.Group
	for _, removed := range health.ListNodes(changed) {
		if removed.State != placement.StateRemoved || removed.SafeToDestroy || !isNewAddress[removed.Address] {
			continue
		}
		probes.Go(func() error {
			prober := NewOperatorProber(o.credentials)
			defer prober.Close()
			if _, err := fetchReport(ctx, prober.GetClient(changed.ClusterID), changed, &removed.Node); err != nil {
				return ctx.Err()
			}
			return fmt.Errorf("address %s is that of the removed server %q, which still runs and keeps needed fragments: wait until `ecstore node safe-to-destroy %[2]s` succeeds, or stop it if its disk is lost",
				removed.Address, removed.Name)
		})
	}
	return probes.Wait()
}

func (c NodeChanges) ApplyToMap(m *placement.Map) error {
	err := errors.Join(setNodeStates(m, c.Drain, placement.StateDraining), setNodeStates(m, c.Remove, placement.StateRemoved))
	if err = errors.Join(err, cancelDrains(m, c.CancelDrain), applyNodeUpdates(m, c.Update), m.AddNodes(c.Add)); err != nil {
		return err
	}
	changedNames := NodeChanges{Add: c.Add, Update: c.Update}.ListNames()
	for _, name := range changedNames {
		if err := m.CheckDomainCase(m.FindNode(name)); err != nil {
			return err
		}
	}
	remainingCount := 0
	for _, node := range m.Nodes {
		if node.State == placement.StateActive {
			remainingCount++
		}
	}
	if remainingCount < protocol.SlotCount && len(c.Drain)+len(c.Remove) > len(c.Add) {
		return fmt.Errorf("%d active nodes would remain and a partition needs %d: add a node first", remainingCount, protocol.SlotCount)
	}
	return nil
}

func setNodeStates(m *placement.Map, names []string, state placement.NodeState) error {
	for _, name := range names {
		node, err := findCurrentNode(m, name)
		if err != nil {
			return err
		}
		if node.State == placement.StateDead {
			node.State = placement.StateRemoved
		} else {
			node.State = state
		}
	}
	return nil
}

func findCurrentNode(m *placement.Map, name string) (*placement.Node, error) {
	node := m.FindNode(name)
	if node == nil || node.State == placement.StateRemoved {
		return nil, fmt.Errorf("node %q does not exist or is already removed", name)
	}
	return node, nil
}

// cancelDrains also deletes the pending moves away from the nodes.
func cancelDrains(m *placement.Map, names []string) error {
	for _, name := range names {
		node, err := findCurrentNode(m, name)
		if err != nil {
			return err
		} else if node.State != placement.StateDraining {
			return fmt.Errorf("node %q is %s, not draining", name, node.State)
		}
		node.State = placement.StateActive
		m.Moves = slices.DeleteFunc(m.Moves, func(move placement.Move) bool { return m.Partitions[move.Partition].Nodes[move.Slot] == node.ID })
	}
	return nil
}

// applyNodeUpdates validates only the final state, so that nodes can exchange addresses or change a rack together.
func applyNodeUpdates(m *placement.Map, updates []NodeUpdate) error {
	var updated []placement.Node
	for _, update := range updates {
		node, err := findCurrentNode(m, update.Name)
		if err = cmp.Or(err, m.ClusterVersion.Require(format.Version2, "updating a node")); err != nil {
			return err
		}
		update.Apply(node)
		updated = append(updated, *node)
	}
	for _, node := range updated {
		if err := m.ValidateNode(&node); err != nil {
			return err
		}
	}
	return validateAdminAddresses(updated)
}

// SetMaintenance keeps the selected nodes from being replaced automatically until end, or with a zero end allows
// that again. It skips dead and removed nodes, and returns the names of the others.
func (o *Operator) SetMaintenance(ctx context.Context, selection health.Selection, end time.Time) (names []string, err error) {
	_, err = o.changeNodeList(ctx, nil, func(m *placement.Map) error {
		selected, err := selection.FindNodes(m)
		if err != nil {
			return err
		}
		names = nil
		for index := range m.Nodes {
			if node := &m.Nodes[index]; selected[node.ID] && !node.State.IsLost() {
				node.MaintenanceEnd, names = end.Truncate(time.Second).UTC(), append(names, node.Name)
			}
		}
		if len(names) == 0 {
			return errors.New("every selected node is dead or removed")
		}
		return m.ClusterVersion.Require(format.Version2, "maintenance mode")
	})
	return names, err
}

// UpdateNodes is UpdateMap, unless membership changes are paused.
func (o *Operator) UpdateNodes(ctx context.Context, change func(*placement.Map) error) (*placement.Map, error) {
	if err := o.checkMembershipIsResumed(ctx); err != nil {
		return nil, err
	}
	return o.UpdateMap(ctx, change)
}

func (o *Operator) checkMembershipIsResumed(ctx context.Context) error {
	settings, err := o.ReadSettings(ctx)
	if err == nil && settings.MembershipPaused {
		return control.ErrMembershipPaused
	}
	return err
}
