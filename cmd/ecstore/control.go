package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/member"
	"ecstore/internal/placement"
	"ecstore/internal/rpc"
)

func newControlCommand() *cobra.Command {
	var options member.Options
	command := new(process).newCommand("control", "Run a member of the control plane, or administer the control plane", func(ctx context.Context, p *process) error {
		options.Name, options.Directory, options.Address, options.Credentials = p.name, p.directory, p.listenAddress, p.credentials
		options.OpenLog = func(getMap func() *placement.Map) (*mirror.Log, func()) {
			client := rpc.NewClient(rpc.ClientConfig{ClusterID: getMap().ClusterID, Name: p.name, Credentials: p.credentials})
			return openCatalogLog(client, getMap, p.credentials), func() { client.Close() }
		}
		server, err := member.StartServer(ctx, options)
		if err != nil {
			return err
		}
		server.RegisterMetrics(p.metrics)
		return p.serveWithAdmin(ctx, func() uint64 { return server.GetStatus().MapVersion }, func(ctx context.Context, p *process) error {
			p.setAdminHandlers(func() error {
				if !server.GetStatus().HasQuorum {
					return errors.New("no quorum")
				}
				return nil
			}, func() any { return server.GetStatus() })
			return server.Run(ctx)
		})
	})
	flags := command.Flags()
	flags.StringVar(&options.PeerAddress, "peer-address", "", "IP:PORT on which other control members reach this one")
	flags.StringSliceVar(&options.Members, "members", nil, "NAME=PEER_ADDRESS of all 1, 3 or 5 members (default: this member alone)")
	flags.BoolVar(&options.Join, "join", false, "join a running control plane that has announced this member")
	markFlagsRequired(command, "peer-address")
	command.AddCommand(newBackupCommand(), newRestoreCommand(), newResumeCommand(), newMemberCommand())
	return command
}
