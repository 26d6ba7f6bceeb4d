package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/operator"
	"ecstore/internal/tools/devcluster"
)

// operatorSession is the connection and the output of one operator command.
type operatorSession struct {
	*operator.Operator
	// credentials also authenticate RPC to storage servers.
	credentials *security.Credentials
	output      io.Writer
	errorOutput io.Writer
	useJSON     bool
	commandLine string
}

// operatorFunc is the body of an operator command.
type operatorFunc func(ctx context.Context, s *operatorSession, arguments []string) error

// newOperatorCommand returns a command with --json and the flags that locate a cluster.
func newOperatorCommand(use, short string, validateArguments cobra.PositionalArgs, run operatorFunc) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: validateArguments, ValidArgsFunction: cobra.NoFileCompletions}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		session, err := openOperatorSession(command)
		if err != nil {
			return err
		}
		defer session.Close()
		return session.runAudited(command.Context(), run, arguments)
	}
	flags := command.Flags()
	flags.String("dir", "", "directory of a dev cluster, in place of --control and --secret-file")
	flags.String("control", os.Getenv("ECSTORE_CONTROL"), "HOST:PORT of each control member, comma-separated ($ECSTORE_CONTROL)")
	flags.String("secret-file", os.Getenv("ECSTORE_SECRET_FILE"), "file that holds the cluster secret ($ECSTORE_SECRET_FILE)")
	flags.Bool("json", false, "print JSON")
	command.MarkFlagsMutuallyExclusive("dir", "control")
	command.MarkFlagsMutuallyExclusive("dir", "secret-file")
	cobra.CheckErr(command.MarkFlagDirname("dir"))
	return command
}

func openOperatorSession(command *cobra.Command) (*operatorSession, error) {
	getFlag := func(name string) string { return command.Flag(name).Value.String() }
	session, err := connectOperator(getFlag("dir"), getFlag("control"), getFlag("secret-file"))
	if err == nil {
		session.output, session.errorOutput, session.useJSON = command.OutOrStdout(), command.ErrOrStderr(), getFlag("json") == "true"
		session.commandLine = formatCommand(command)
	}
	return session, err
}

// connectOperator returns a session without output. The directory of a dev cluster replaces the other arguments.
func connectOperator(directory, controlList, secretFile string) (*operatorSession, error) {
	endpoints := strings.Split(controlList, ",")
	if directory != "" {
		config, err := devcluster.ReadConfig(directory)
		if err != nil {
			return nil, err
		}
		endpoints, secretFile = config.GetControlEndpoints(), config.GetSecretFile()
	} else if endpoints[0] == "" || secretFile == "" {
		return nil, errors.New("specify the cluster with --dir, or with --control and --secret-file")
	}
	credentials, err := security.LoadCredentials(secretFile)
	if err != nil {
		return nil, err
	}
	operator, err := operator.New(control.Access{Endpoints: endpoints, TLS: credentials.NewClientTLSConfig(), Credentials: credentials})
	if err != nil {
		return nil, err
	}
	return &operatorSession{Operator: operator, credentials: credentials}, nil
}

// printResult prints value with --json, and otherwise what writeText writes, with tabs aligned.
func (s *operatorSession) printResult(value any, writeText func(w io.Writer)) error {
	if s.useJSON {
		encoder := json.NewEncoder(s.output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	table := tabwriter.NewWriter(s.output, 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}

// printMessage prints value with --json, and otherwise one formatted line.
func (s *operatorSession) printMessage(value any, format string, arguments ...any) error {
	return s.printResult(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", arguments...) })
}

// newGroupCommand returns a command that only holds subcommands, and refuses an unknown one.
func newGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	command.AddCommand(subcommands...)
	return command
}

// completeFromCluster returns a shell completion that takes its candidates from the cluster.
func completeFromCluster(list func(context.Context, *operatorSession) []string) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
		session, err := openOperatorSession(command)
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		defer session.Close()
		return list(command.Context(), session), cobra.ShellCompDirectiveNoFileComp
	}
}
