package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
)

// nodeFilter selects the nodes whose field has one of values.
type nodeFilter struct {
	// flagName is empty for the arguments of the command.
	flagName string
	getValue func(*health.Node) string
	// validValues is nil if the valid values are those of the nodes.
	validValues []string
	values      []string
}

func newNodeListCommand() *cobra.Command {
	var conditions []string
	for _, condition := range append(slices.Clone(health.Conditions), health.ConditionUnused) {
		conditions = append(conditions, string(condition))
	}
	states := []string{placement.StateActive.String(), placement.StateDraining.String(), placement.StateDead.String(), placement.StateRemoved.String()}
	filters := []nodeFilter{
		{getValue: func(n *health.Node) string { return n.Name }},
		{flagName: "zone", getValue: func(n *health.Node) string { return n.Zone }},
		{flagName: "rack", getValue: func(n *health.Node) string { return n.Rack }},
		{flagName: "host", getValue: func(n *health.Node) string { return n.GetHost() }},
		{flagName: "state", getValue: func(n *health.Node) string { return n.State.String() }, validValues: states},
		{flagName: "condition", getValue: func(n *health.Node) string { return string(n.Condition) }, validValues: conditions},
	}
	var selectsProblems bool
	command := newOperatorCommand("list [NAME...]", "List the storage servers that match every filter", cobra.ArbitraryArgs, func(ctx context.Context, s *operatorSession, names []string) error {
		answer, err := s.QueryHealth(ctx, s.credentials, operator.HealthQuery{WithProxies: true})
		if err != nil {
			return err
		}
		filters[0].values = names
		nodes, err := filterNodes(answer.Nodes, filters)
		if err != nil {
			return err
		}
		if selectsProblems {
			nodes = slices.DeleteFunc(nodes, func(n health.Node) bool {
				return n.Condition == health.ConditionUp || n.Condition == health.ConditionUnused
			})
		}
		return s.printResult(nodes, func(w io.Writer) { writeNodeTable(w, nodes) })
	})
	for index := 1; index < len(filters); index++ {
		command.Flags().StringArrayVar(&filters[index].values, filters[index].flagName, nil, "only the servers with this "+filters[index].flagName+"; repeatable")
	}
	command.Flags().BoolVar(&selectsProblems, "problems", false, "only the servers whose condition is neither up nor unused")
	command.ValidArgsFunction = completeNodeNames
	return command
}

// filterNodes refuses a value that nothing can match, because an empty list would look like good news.
func filterNodes(all []health.Node, filters []nodeFilter) ([]health.Node, error) {
	nodes := slices.Clone(all)
	for _, filter := range filters {
		for _, value := range filter.values {
			if filter.validValues != nil && !slices.Contains(filter.validValues, value) {
				return nil, fmt.Errorf("--%s %q is not one of %q", filter.flagName, value, filter.validValues)
			}
			if filter.validValues == nil && !slices.ContainsFunc(all, func(n health.Node) bool { return filter.getValue(&n) == value }) {
				return nil, fmt.Errorf("no node has the %s %q", cmp.Or(filter.flagName, "name"), value)
			}
		}
		if len(filter.values) > 0 {
			nodes = slices.DeleteFunc(nodes, func(n health.Node) bool { return !slices.Contains(filter.values, filter.getValue(&n)) })
		}
	}
	return nodes, nil
}

func writeNodeTable(w io.Writer, nodes []health.Node) {
	fmt.Fprintln(w, "NAME\tADDRESS\tZONE\tRACK\tHOST\tWEIGHT\tSTATE\tSLOTS\tUP\tVOTER\tUNSETTLED\tLIVE\tDISK\tCONDITION")
	for _, node := range nodes {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%d\t", node.Name, node.Address,
			cmp.Or(node.Zone, "-"), cmp.Or(node.Rack, "-"), cmp.Or(node.GetHost(), "-"), node.Weight, node.State, node.Slots)
		isUp := map[health.Condition]string{health.ConditionDown: "no", health.ConditionUnused: "-"}[node.Condition]
		figures := "-\t-\t-\t-"
		if status := node.Status; status != nil {
			figures = fmt.Sprintf("%d/%d\t%d\t%s\t%s", status.VoterPartitions, status.Partitions, status.UnsettledKeys,
				formatBytes(status.LiveBytes), formatBytes(status.DiskBytes))
		}
		fmt.Fprintf(w, "%s\t%s\t%s", cmp.Or(isUp, "yes"), figures, node.Condition)
		if node.Error != "" {
			fmt.Fprintf(w, ": %q", node.Error)
		}
		fmt.Fprintln(w)
	}
}

func newNodeTargetsCommand() *cobra.Command {
	return newOperatorCommand("targets", "Print the storage servers as a target file of Prometheus, with their failure domains as labels", cobra.NoArgs,
		func(ctx context.Context, s *operatorSession, _ []string) error {
			m, err := s.ReadMap(ctx)
			if err != nil {
				return err
			}
			var groups []map[string]any
			for _, node := range m.Nodes {
				if node.State != placement.StateRemoved {
					labels := map[string]string{"server": node.Name, "zone": node.Zone, "rack": node.Rack, "host": node.GetHost()}
					groups = append(groups, map[string]any{"targets": []string{node.AdminAddress}, "labels": labels})
				}
			}
			s.useJSON = true
			return s.printResult(groups, nil)
		})
}
