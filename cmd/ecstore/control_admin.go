package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/placement"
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
	var isRehearsal bool
	var nodesFile string
	command := newMembershipCommand("restore FILE", "Load a backup, or a proxy's control-cache.json, into an empty control plane", cobra.ExactArgs(1),
		func(ctx context.Context, s *operatorSession, arguments []string) error {
			if isRehearsal {
				return restoreRehearsal(ctx, s, arguments[0])
			}
			return restoreCluster(ctx, s, arguments[0], nodesFile)
		})
	command.Flags().BoolVar(&isRehearsal, "rehearsal", false, "load the file as another cluster, which needs no storage server and cannot affect the real one")
	command.Flags().StringVar(&nodesFile, "nodes-file", "", "JSON array of nodes, as for init, with the addresses of servers that have moved")
	command.MarkFlagsMutuallyExclusive("rehearsal", "nodes-file")
	command.MarkFlagsMutuallyExclusive("rehearsal", "majority-lost")
	command.ValidArgsFunction = nil
	return command
}

func restoreCluster(ctx context.Context, s *operatorSession, path, nodesFile string) (err error) {
	var movedNodes []placement.Node
	if nodesFile != "" {
		movedNodes, err = readNodesFile(nodesFile)
	}
	if err != nil {
		return err
	}
	if err := s.Restore(ctx, path, movedNodes...); err != nil {
		return err
	}
	s.recordAction(ctx)
	if err := replayCatalogLog(ctx, s, false); err != nil {
		fmt.Fprintln(s.errorOutput, "The buckets and keys are not up to date yet:", err)
	}
	if restored, err := s.ReadCatalog(ctx); err == nil && restored.Catalog.LogSequence == 0 {
		fmt.Fprintf(s.errorOutput, "%s is from cluster version 1, at which the servers keep no copy of new buckets and keys. If some may be newer than the file, "+
			"do not resume: copy the control-cache.json of a proxy, and restore that instead.\n", path)
	}
	return s.printMessage(map[string]any{"membership_paused": true}, "Restored. Run `ecstore control resume` once the storage servers have reconnected.")
}

func restoreRehearsal(ctx context.Context, s *operatorSession, path string) error {
	clusterID, err := s.RestoreRehearsal(ctx, path)
	if err != nil {
		return err
	}
	s.recordAction(ctx)
	return s.printMessage(map[string]any{"membership_paused": true, "cluster_id": clusterID},
		"Restored as the rehearsal cluster %s. Check it with `ecstore key list` and `ecstore node list`.", clusterID)
}

func replayCatalogLog(ctx context.Context, s *operatorSession, revokesUndecrypted bool) error {
	return s.useCatalogLog(ctx, func(log *mirror.Log) error { return s.ReplayCatalogLog(ctx, log, revokesUndecrypted) })
}

func newResumeCommand() *cobra.Command {
	var force bool
	command := newMembershipCommand("resume", "Allow membership changes again after a restore", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		force := force || s.ConfirmMajorityLoss != nil
		replayError := replayCatalogLog(ctx, s, force)
		// The replay needs cluster version 3, and the version rises only after the resume.
		if replayError != nil && !force && !errors.Is(replayError, format.ErrUpgradePending) {
			return replayError
		}
		if err := s.ResumeMembership(ctx, s.credentials, force); err != nil {
			return err
		}
		s.recordAction(ctx)
		if replayError != nil {
			fmt.Fprintln(s.errorOutput, "Changes of buckets and keys stay paused, because the catalog's log is not replayed yet:", replayError)
		}
		return s.printMessage(map[string]any{"membership_paused": false, "replay_pending": replayError != nil}, "Membership changes are allowed.")
	})
	command.Flags().BoolVar(&force, "force", false, "require only a majority of the servers to confirm the map; for servers that are lost. Also revokes the access keys that cannot be decrypted")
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
