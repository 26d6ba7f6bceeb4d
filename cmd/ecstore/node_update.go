package main

import (
	"github.com/spf13/cobra"

	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
)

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
					for _, field := range operator.NodeFields {
						if nodesFile != "" || command.Flags().Changed(field.Name) {
							field.CopyValue(node, &source)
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
	for _, field := range operator.NodeFields {
		command.MarkFlagsMutuallyExclusive("nodes-file", field.Name)
		flagNames = append(flagNames, field.Name)
	}
	command.MarkFlagsOneRequired(flagNames...)
	command.ValidArgsFunction = completeNodeNames
	return command
}
