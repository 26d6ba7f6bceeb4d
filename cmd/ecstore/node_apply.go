package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"ecstore/internal/control/operator"
)

// nodeApplication holds the flags of `node apply`.
type nodeApplication struct {
	command                         *cobra.Command
	nodesFile                       string
	drainsUnlisted, isDryRun, waits bool
}

func newNodeApplyCommand() *cobra.Command {
	a := new(nodeApplication)
	a.command = newMembershipCommand("apply --nodes-file FILE", "Show the changes that make the cluster match a file of all servers, and make them", cobra.NoArgs, a.applyInventory)
	flags := a.command.Flags()
	flags.StringVar(&a.nodesFile, "nodes-file", "", "JSON array of all nodes, as for init")
	flags.BoolVar(&a.drainsUnlisted, "drain-unlisted", false, "drain and remove the servers that the file lacks")
	flags.BoolVar(&a.isDryRun, "dry-run", false, "only show the plan")
	flags.BoolVar(&a.waits, "wait", false, "wait until all slots have moved")
	a.command.Flag("yes").Usage = "confirm the plan, and --majority-lost, without a question"
	markFlagsRequired(a.command, "nodes-file")
	return a.command
}

func (a *nodeApplication) applyInventory(ctx context.Context, s *operatorSession, _ []string) error {
	inventory, err := readNodesFile(a.nodesFile)
	if err != nil {
		return err
	}
	m, err := s.ReadMap(ctx)
	if err != nil {
		return err
	}
	plan, err := operator.PlanInventory(m, inventory, a.drainsUnlisted)
	if err != nil {
		return err
	}
	if a.isDryRun {
		return s.printResult(plan, func(w io.Writer) { writePlan(w, plan) })
	}
	// The plan belongs to the question, and leaves the standard output to one result.
	writePlan(s.errorOutput, plan)
	if len(plan.Steps) > 0 {
		if a.command.Flag("yes").Value.String() != "true" {
			if err := s.askConfirmation(ctx); err != nil {
				return err
			}
		}
		return s.changeNodes(ctx, plan.Changes, a.waits)
	}
	if a.waits {
		return waitForMembership(ctx, s, nil)
	}
	return s.printMessage(map[string]any{"map_version": m.Version}, "Map version %d is unchanged.", m.Version)
}

func writePlan(w io.Writer, plan *operator.Plan) {
	for _, step := range plan.Steps {
		fmt.Fprintln(w, strings.TrimSuffix(fmt.Sprintf("%s %s: %s", step.Action, step.Name, strings.Join(step.Details, ", ")), ": "))
	}
	if len(plan.Unlisted) > 0 {
		fmt.Fprintf(w, "Not in the file, and kept without --drain-unlisted: %s\n", strings.Join(plan.Unlisted, ", "))
	}
	fmt.Fprintf(w, "Changes in the plan: %d\n", len(plan.Steps))
}
