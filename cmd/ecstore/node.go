package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/control"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
)

var errNameOrNodesFile = errors.New("specify either NAME or --nodes-file")

func newNodeCommand() *cobra.Command {
	return newGroupCommand("node", "List, add, change and remove storage servers",
		newNodeListCommand(), newNodeTargetsCommand(), newNodeApplyCommand(), newNodeAddCommand(), newNodeUpdateCommand(), newNodeDrainCommand(), newCancelDrainCommand(), newNodeReplaceCommand(),
		newNodeWaitCommand(), newOKToStopCommand(), newSafeToDestroyCommand(), newMaintenanceCommand(), newDeadTimeoutCommand())
}

var completeNodeNames = completeNodeField(func(node placement.Node) string { return node.Name })

// completeNodeField completes the distinct, non-empty values of a field of the nodes that are not removed.
func completeNodeField(getValue func(placement.Node) string) cobra.CompletionFunc {
	return completeFromCluster(func(ctx context.Context, s *operatorSession) (values []string) {
		if m, err := s.ReadMap(ctx); err == nil {
			for _, node := range m.Nodes {
				if value := getValue(node); value != "" && node.State != placement.StateRemoved {
					values = append(values, value)
				}
			}
		}
		slices.Sort(values)
		return slices.Compact(values)
	})
}

// newNodeChangeCommand returns a command that applies a change and, with --wait, follows the moves.
func newNodeChangeCommand(use, short string, validateArguments cobra.PositionalArgs, getChanges func(names []string) (operator.NodeChanges, error)) *cobra.Command {
	var wait bool
	command := newMembershipCommand(use, short, validateArguments, func(ctx context.Context, s *operatorSession, names []string) error {
		changes, err := getChanges(names)
		if err != nil {
			return err
		}
		return s.changeNodes(ctx, changes, wait)
	})
	command.Flags().BoolVar(&wait, "wait", false, "wait until all slots have moved")
	return command
}

func (s *operatorSession) changeNodes(ctx context.Context, changes operator.NodeChanges, wait bool) error {
	m, err := s.ChangeNodes(ctx, changes)
	if err != nil {
		return err
	}
	s.recordAction(ctx, changes.ListNames()...)
	if wait {
		return waitForMembership(ctx, s, nil)
	}
	return s.printMessage(map[string]any{"map_version": m.Version}, "Recorded in map version %d. Follow the work with `ecstore node wait`.", m.Version)
}

func newNodeWaitCommand() *cobra.Command {
	return newOperatorCommand("wait", "Wait until no slot is left to move or to rebuild", cobra.NoArgs, waitForMembership)
}

func waitForMembership(ctx context.Context, s *operatorSession, _ []string) error {
	answer, err := s.waitWithProgress(ctx, "Moving slots", operator.HealthQuery{WithMembership: true}, func(answer *operator.HealthAnswer) int64 {
		return int64(answer.RemainingSlots)
	})
	if err != nil {
		return err
	}
	version := answer.Status.MapVersion
	return s.printMessage(map[string]any{"map_version": version}, "All slots are in place in map version %d.", version)
}

func newNodeAddCommand() *cobra.Command {
	var node placement.Node
	var nodesFile string
	command := newNodeChangeCommand("add (NAME --address A --admin-address A | --nodes-file FILE)", "Add storage servers and move slots to them",
		cobra.MaximumNArgs(1), func(names []string) (operator.NodeChanges, error) {
			if (len(names) == 0) == (nodesFile == "") {
				return operator.NodeChanges{}, errNameOrNodesFile
			}
			if nodesFile != "" {
				nodes, err := readNodesFile(nodesFile)
				return operator.NodeChanges{Add: nodes}, err
			}
			node.Name = names[0]
			return operator.NodeChanges{Add: []placement.Node{node}}, nil
		})
	addNodeFlags(command, &node)
	command.Flags().StringVar(&nodesFile, "nodes-file", "", "JSON array of nodes, as for init")
	for _, field := range operator.NodeFields {
		command.MarkFlagsMutuallyExclusive("nodes-file", field.Name)
	}
	return command
}

func addNodeFlags(command *cobra.Command, node *placement.Node) {
	flags := command.Flags()
	flags.StringVar(&node.Address, "address", "", "HOST:PORT of the server's --listen")
	flags.StringVar(&node.AdminAddress, "admin-address", "", "HOST:PORT of the server's --admin-address")
	flags.StringVar(&node.Zone, "zone", "", "zone of the server")
	flags.StringVar(&node.Rack, "rack", "", "rack of the server")
	flags.StringVar(&node.Host, "host", "", "host of the server")
	flags.Uint32Var(&node.Weight, "weight", placement.DefaultWeight, "relative capacity of the server")
	command.PreRunE = func(*cobra.Command, []string) error { return validateWeight(node.Weight) }
}

func newNodeDrainCommand() *cobra.Command {
	command := newNodeChangeCommand("drain NAME...", "Copy the slots of working servers to others, then remove the servers",
		cobra.MinimumNArgs(1), func(names []string) (operator.NodeChanges, error) { return operator.NodeChanges{Drain: names}, nil })
	command.ValidArgsFunction = completeNodeNames
	return command
}

func newCancelDrainCommand() *cobra.Command {
	command := newNodeChangeCommand("cancel-drain NAME...", "Make draining servers active again",
		cobra.MinimumNArgs(1), func(names []string) (operator.NodeChanges, error) {
			return operator.NodeChanges{CancelDrain: names}, nil
		})
	command.ValidArgsFunction = completeNodeNames
	return command
}

func newNodeReplaceCommand() *cobra.Command {
	var successor placement.Node
	command := newNodeChangeCommand("replace NAME... [--with NAME --address A --admin-address A]", "Remove failed servers now and rebuild their slots on others",
		cobra.MinimumNArgs(1), func(names []string) (operator.NodeChanges, error) {
			changes := operator.NodeChanges{Remove: names}
			if successor.Name != "" {
				changes.Add = []placement.Node{successor}
			}
			return changes, nil
		})
	command.Flags().StringVar(&successor.Name, "with", "", "name of a new server to add in the same change")
	addNodeFlags(command, &successor)
	command.MarkFlagsRequiredTogether("with", "address", "admin-address")
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, field := range operator.NodeFields {
			if successor.Name == "" && command.Flags().Changed(field.Name) {
				return fmt.Errorf("--%s describes the new server, so it needs --with", field.Name)
			}
		}
		return validateWeight(successor.Weight)
	}
	command.ValidArgsFunction = completeNodeNames
	return command
}

func newDeadTimeoutCommand() *cobra.Command {
	return newOperatorCommand("dead-timeout DURATION", "Set how long a server may be down before it is replaced; 0 turns replacement off",
		cobra.ExactArgs(1), func(ctx context.Context, s *operatorSession, arguments []string) error {
			timeout, err := time.ParseDuration(arguments[0])
			if err != nil || timeout < 0 {
				return fmt.Errorf("%q is not a duration such as 15m or 0", arguments[0])
			}
			settings, err := s.UpdateSettings(ctx, func(settings *control.Settings) { settings.DeadServerTimeout = timeout })
			if err != nil {
				return err
			}
			s.recordAction(ctx)
			if timeout == 0 {
				return s.printMessage(settings, "Automatic replacement is off.")
			}
			return s.printMessage(settings, "The dead-server timeout is %s.", timeout)
		})
}
