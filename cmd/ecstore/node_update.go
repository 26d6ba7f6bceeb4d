package main

import (
	"github.com/spf13/cobra"

	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
)

// updatableFields holds, for each flag of addNodeFlags, the function that copies its field.
var updatableFields = []struct {
	flagName  string
	copyField func(node, source *placement.Node)
}{
	{"address", func(node, source *placement.Node) { node.Address = source.Address }},
	{"admin-address", func(node, source *placement.Node) { node.AdminAddress = source.AdminAddress }},
	{"zone", func(node, source *placement.Node) { node.Zone = source.Zone }},
	{"rack", func(node, source *placement.Node) { node.Rack = source.Rack }},
	{"host", func(node, source *placement.Node) { node.Host = source.Host }},
	{"weight", func(node, source *placement.Node) { node.Weight = source.Weight }},
}

func newNodeUpdateCommand() *cobra.Command {
	var flagValues placement.Node
	var nodesFile string
	var command *cobra.Command
	command = newNodeChangeCommand("update (NAME [--address A] [--weight W] ... | --nodes-file FILE)", "Change the addresses, failure domains or weights of servers, which keep their data",
		cobra.MaximumNArgs(1), func(names []string) (changes operator.NodeChanges, err error) {
			sources := []placement.Node{flagValues}
			switch {
			case (len(names) == 0) == (nodesFile == ""):
				return changes, errNameOrNodesFile
			case nodesFile != "":
				sources, err = readNodesFile(nodesFile)
			default:
				sources[0].Name = names[0]
			}
			for _, source := range sources {
				changes.Update = append(changes.Update, operator.NodeUpdate{Name: source.Name, Apply: func(node *placement.Node) {
					for _, field := range updatableFields {
						if nodesFile != "" || command.Flags().Changed(field.flagName) {
							field.copyField(node, &source)
						}
					}
				}})
			}
			return changes, err
		})
	addNodeFlags(command, &flagValues)
	// An omitted flag keeps the present value, so the help shows no default.
	command.Flag("weight").DefValue = "0"
	command.Flags().StringVar(&nodesFile, "nodes-file", "", "JSON array of complete nodes, as for init, to change at once")
	flagNames := []string{"nodes-file"}
	for _, field := range updatableFields {
		command.MarkFlagsMutuallyExclusive("nodes-file", field.flagName)
		flagNames = append(flagNames, field.flagName)
	}
	command.MarkFlagsOneRequired(flagNames...)
	command.ValidArgsFunction = completeNodeNames
	return command
}
