// Command bulkload fills the storage servers of a new cluster with millions of small objects, and
// verifies a sample through the S3 API. docs/development/benchmarking.md has the procedure.
//
//	go run ./internal/tools/devcluster/bulkload load --objects N --control ADDRESS --secret-file FILE --name NAME --dir DIRECTORY
//	go run ./internal/tools/devcluster/bulkload verify --objects N --endpoint URL
package main

import (
	"os"

	"github.com/spf13/cobra"
)

func main() {
	if newRootCommand().Execute() != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	var objectCount int
	root := &cobra.Command{Use: "bulkload", SilenceUsage: true}
	root.PersistentFlags().IntVar(&objectCount, "objects", 1_000_000, "number of objects in the cluster")
	root.AddCommand(newLoadCommand(&objectCount), newVerifyCommand(&objectCount))
	return root
}
