package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/placement"
	"ecstore/internal/rpc"
)

func newBackupCommand() *cobra.Command {
	command := newOperatorCommand("backup FILE", "Save the map, settings, buckets and access keys (with their secrets)", cobra.ExactArgs(1),
		func(ctx context.Context, s *operatorSession, arguments []string) error {
			if err := s.Backup(ctx, arguments[0]); err != nil {
				return err
			}
			s.recordAction(ctx)
			return s.printMessage(map[string]any{"file": arguments[0]}, "Wrote %s.", arguments[0])
		})
	command.ValidArgsFunction = nil
	return command
}

func newRestoreCommand() *cobra.Command {
	command := newOperatorCommand("restore FILE", "Load a backup, or a proxy's control-cache.json, into an empty control plane", cobra.ExactArgs(1),
		func(ctx context.Context, s *operatorSession, arguments []string) error {
			if err := s.checkBackup(arguments[0]); err != nil {
				return err
			}
			if err := s.Restore(ctx, arguments[0]); err != nil {
				return err
			}
			s.recordAction(ctx)
			if err := replayCatalogLog(ctx, s, false); err != nil {
				fmt.Fprintln(s.errorOutput, "The buckets and keys will be brought up to date once the storage servers answer:", err)
			}
			return s.printMessage(map[string]any{"membership_paused": true}, "Restored. Run `ecstore control resume` once the storage servers have reconnected.")
		})
	command.ValidArgsFunction = nil
	return command
}

// checkBackup calls control.CheckBackup with the log on the storage servers of the file's map.
func (s *operatorSession) checkBackup(path string) error {
	closeClient := func() {}
	defer func() { closeClient() }()
	return control.CheckBackup(path, func(m *placement.Map) *mirror.Log {
		client := rpc.NewClient(rpc.ClientConfig{ClusterID: m.ClusterID, Name: "operator", Credentials: s.credentials})
		closeClient = func() { client.Close() }
		return openCatalogLog(client, func() *placement.Map { return m }, s.credentials)
	})
}

func replayCatalogLog(ctx context.Context, s *operatorSession, force bool) error {
	return s.useCatalogLog(ctx, func(log *mirror.Log) error { return s.ReplayCatalogLog(ctx, log, force) })
}

func newResumeCommand() *cobra.Command {
	var force bool
	command := newOperatorCommand("resume", "Allow membership changes again after a restore", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		err := replayCatalogLog(ctx, s, false)
		if err != nil && force {
			select {
			case <-ctx.Done():
			case <-time.After(control.ProxyReplayDelay):
				err = replayCatalogLog(ctx, s, true)
			}
		}
		// The replay needs cluster version 3, and the version rises only after the resume.
		if err != nil && !errors.Is(err, format.ErrUpgradePending) {
			return err
		}
		if err := s.ResumeMembership(ctx, s.credentials, force); err != nil {
			return err
		}
		s.recordAction(ctx)
		return s.printMessage(map[string]any{"membership_paused": false}, "Membership changes are allowed.")
	})
	command.Flags().BoolVar(&force, "force", false, "do not require every server to confirm the map; only for servers that are lost")
	return command
}

func newMemberCommand() *cobra.Command {
	removeCommand := newOperatorCommand("remove (NAME | PEER_ADDRESS)", "Remove a member", cobra.ExactArgs(1), removeMember)
	removeCommand.ValidArgsFunction = completeFromCluster(func(ctx context.Context, s *operatorSession) (names []string) {
		members, _ := s.ListMembers(ctx) // A failure leaves no candidates.
		for _, member := range members {
			names = append(names, cmp.Or(member.Name, member.PeerAddress))
		}
		return names
	})
	return newGroupCommand("member", "List and replace control members",
		newOperatorCommand("list", "List the members", cobra.NoArgs, listMembers),
		newOperatorCommand("add NAME PEER_ADDRESS", "Announce a new member and print the flags that start it", cobra.ExactArgs(2), addMember),
		removeCommand)
}

func listMembers(ctx context.Context, s *operatorSession, _ []string) error {
	members, err := s.ListMembers(ctx)
	if err != nil {
		return err
	}
	return s.printResult(members, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tADDRESS\tPEER ADDRESS\tREACHABLE\tLEADER")
		for _, member := range members {
			fmt.Fprintf(w, "%s\t%s\t%s\t%t\t%t\n", cmp.Or(member.Name, "-"), cmp.Or(member.Address, "-"), member.PeerAddress, member.Reachable, member.Leader)
		}
	})
}

func addMember(ctx context.Context, s *operatorSession, arguments []string) error {
	members, err := s.AddMember(ctx, arguments[0], arguments[1])
	if err != nil {
		return err
	}
	s.recordAction(ctx)
	return s.printMessage(map[string]any{"members": members},
		"Start the member on an empty --dir with:\n  --name %s --peer-address %s --join --members %s", arguments[0], arguments[1], strings.Join(members, ","))
}

func removeMember(ctx context.Context, s *operatorSession, arguments []string) error {
	if err := s.RemoveMember(ctx, arguments[0]); err != nil {
		return err
	}
	s.recordAction(ctx)
	return s.printMessage(map[string]any{"removed": arguments[0]}, "Removed %s.", arguments[0])
}
