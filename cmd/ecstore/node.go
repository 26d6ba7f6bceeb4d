package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/control"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func newNodeCommand() *cobra.Command {
	return newGroupCommand("node", "List, add and remove storage servers",
		newNodeListCommand(), newNodeAddCommand(), newNodeDrainCommand(), newNodeReplaceCommand(),
		newNodeWaitCommand(), newOKToStopCommand(), newDeadTimeoutCommand())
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

func newNodeListCommand() *cobra.Command {
	return newOperatorCommand("list", "List the storage servers", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		health, err := s.ReadHealth(ctx)
		if err != nil {
			return err
		}
		return s.printResult(health.Nodes, func(w io.Writer) { writeNodeTable(w, health.Nodes) })
	})
}

func writeNodeTable(w io.Writer, nodes []control.NodeHealth) {
	fmt.Fprintln(w, "NAME\tADDRESS\tZONE\tRACK\tHOST\tWEIGHT\tSTATE\tSLOTS\tUP\tVOTER\tUNSETTLED\tLIVE\tDISK")
	for _, node := range nodes {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%d\t", node.Name, node.Address,
			cmp.Or(node.Zone, "-"), cmp.Or(node.Rack, "-"), cmp.Or(node.Host, "-"), node.Weight, node.State, node.Slots)
		switch status := node.Status; {
		case status != nil:
			fmt.Fprintf(w, "yes\t%d/%d\t%d\t%s\t%s\n", status.VoterPartitions, status.Partitions, status.UnsettledKeys,
				formatBytes(status.LiveBytes), formatBytes(status.DiskBytes))
		case node.Error != "":
			fmt.Fprintln(w, "no\t-\t-\t-\t-")
		default:
			fmt.Fprintln(w, "-\t-\t-\t-\t-")
		}
	}
}

// newNodeChangeCommand returns a command that applies a change and, with --wait, follows the moves.
func newNodeChangeCommand(use, short string, validateArguments cobra.PositionalArgs, getChanges func(names []string) (control.NodeChanges, error)) *cobra.Command {
	var wait bool
	command := newOperatorCommand(use, short, validateArguments, func(ctx context.Context, s *operatorSession, names []string) error {
		changes, err := getChanges(names)
		if err != nil {
			return err
		}
		m, err := s.ChangeNodes(ctx, changes)
		if err != nil {
			return err
		}
		if wait {
			return waitForMembership(ctx, s, nil)
		}
		return s.printMessage(map[string]any{"map_version": m.Version}, "Recorded in map version %d. Follow the work with `ecstore node wait`.", m.Version)
	})
	command.Flags().BoolVar(&wait, "wait", false, "wait until all slots have moved")
	return command
}

func newNodeWaitCommand() *cobra.Command {
	return newOperatorCommand("wait", "Wait until no slot is left to move or to rebuild", cobra.NoArgs, waitForMembership)
}

func waitForMembership(ctx context.Context, s *operatorSession, _ []string) error {
	var m *placement.Map
	err := s.waitWithProgress(ctx, "Moving slots", func() (_ int64, err error) {
		if m, err = s.ReadMap(ctx); err != nil {
			return 0, err
		}
		return int64(m.EstimateRemainingSlots()), nil
	})
	if err != nil {
		return err
	}
	return s.printMessage(map[string]any{"map_version": m.Version}, "All slots are in place in map version %d.", m.Version)
}

func newNodeAddCommand() *cobra.Command {
	var node placement.Node
	var nodesFile string
	command := newNodeChangeCommand("add (NAME --address A --admin-address A | --nodes-file FILE)", "Add storage servers and move slots to them",
		cobra.MaximumNArgs(1), func(names []string) (control.NodeChanges, error) {
			if (len(names) == 0) == (nodesFile == "") {
				return control.NodeChanges{}, errors.New("specify either NAME or --nodes-file")
			}
			if nodesFile != "" {
				nodes, err := readNodesFile(nodesFile)
				return control.NodeChanges{Add: nodes}, err
			}
			node.Name = names[0]
			return control.NodeChanges{Add: []placement.Node{node}}, nil
		})
	addNodeFlags(command, &node)
	command.Flags().StringVar(&nodesFile, "nodes-file", "", "JSON array of nodes, as for init")
	return command
}

func addNodeFlags(command *cobra.Command, node *placement.Node) {
	flags := command.Flags()
	flags.StringVar(&node.Address, "address", "", "HOST:PORT of the new server's --listen")
	flags.StringVar(&node.AdminAddress, "admin-address", "", "HOST:PORT of the new server's --admin-address")
	flags.StringVar(&node.Zone, "zone", "", "zone of the new server")
	flags.StringVar(&node.Rack, "rack", "", "rack of the new server")
	flags.StringVar(&node.Host, "host", "", "host of the new server")
	flags.Uint32Var(&node.Weight, "weight", placement.DefaultWeight, "relative capacity of the new server")
	command.PreRunE = func(*cobra.Command, []string) error { return validateWeight(node.Weight) }
}

func newNodeDrainCommand() *cobra.Command {
	command := newNodeChangeCommand("drain NAME...", "Copy the slots of working servers to others, then remove the servers",
		cobra.MinimumNArgs(1), func(names []string) (control.NodeChanges, error) { return control.NodeChanges{Drain: names}, nil })
	command.ValidArgsFunction = completeNodeNames
	return command
}

func newNodeReplaceCommand() *cobra.Command {
	var successor placement.Node
	command := newNodeChangeCommand("replace NAME... [--with NAME --address A --admin-address A]", "Remove failed servers now and rebuild their slots on others",
		cobra.MinimumNArgs(1), func(names []string) (control.NodeChanges, error) {
			changes := control.NodeChanges{Remove: names}
			if successor.Name != "" {
				changes.Add = []placement.Node{successor}
			}
			return changes, nil
		})
	command.Flags().StringVar(&successor.Name, "with", "", "name of a new server to add in the same change")
	addNodeFlags(command, &successor)
	command.MarkFlagsRequiredTogether("with", "address", "admin-address")
	command.ValidArgsFunction = completeNodeNames
	return command
}

func newOKToStopCommand() *cobra.Command {
	var rack, host string
	var maxUnavailable int
	command := newOperatorCommand("ok-to-stop [NAME...]", "Exit with 0 if the servers can stop now without making an object unavailable",
		cobra.ArbitraryArgs, func(ctx context.Context, s *operatorSession, names []string) error {
			health, err := s.ReadHealth(ctx)
			if err != nil {
				return err
			}
			stopping, err := selectNodes(health.Map, names, rack, host)
			if err != nil {
				return err
			}
			if err := health.CheckStop(stopping, maxUnavailable); err != nil {
				return errors.Join(s.printMessage(map[string]any{"ok": false, "reason": err.Error()}, "Not safe to stop."), err)
			}
			return s.printMessage(map[string]any{"ok": true}, "Safe to stop %d of %d servers.", len(stopping), health.Summarize().Nodes)
		})
	command.Flags().StringVar(&rack, "rack", "", "also select every server in this rack")
	command.Flags().StringVar(&host, "host", "", "also select every server on this host")
	command.Flags().IntVar(&maxUnavailable, "max-unavailable", protocol.ToleratedLossCount, "unavailable servers to allow per partition; 3 or 4 also require that repair is idle")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("rack", completeNodeField(func(node placement.Node) string { return node.Rack })))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("host", completeNodeField(func(node placement.Node) string { return node.Host })))
	command.ValidArgsFunction = completeNodeNames
	return command
}

// selectNodes fails on a name, rack or host that matches nothing, so that a typo is not approved.
func selectNodes(m *placement.Map, names []string, rack, host string) (map[protocol.NodeID]bool, error) {
	selected := make(map[protocol.NodeID]bool)
	var err error
	selectMatches := func(kind, value string, getValue func(placement.Node) string) {
		matches := slices.DeleteFunc(slices.Clone(m.Nodes), func(node placement.Node) bool { return getValue(node) != value })
		if len(matches) == 0 {
			err = errors.Join(err, fmt.Errorf("no node has the %s %q", kind, value))
		}
		for _, node := range matches {
			selected[node.ID] = true
		}
	}
	for _, name := range names {
		selectMatches("name", name, func(node placement.Node) string { return node.Name })
	}
	if rack != "" {
		selectMatches("rack", rack, func(node placement.Node) string { return node.Rack })
	}
	if host != "" {
		selectMatches("host", host, func(node placement.Node) string { return node.Host })
	}
	return selected, err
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
			if timeout == 0 {
				return s.printMessage(settings, "Automatic replacement is off.")
			}
			return s.printMessage(settings, "The dead-server timeout is %s.", timeout)
		})
}
