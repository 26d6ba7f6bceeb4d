package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/operator"
	"ecstore/internal/coordinator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/rpc"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/versionapi"
)

// unreadableObject is one line of `object list-unreadable`.
type unreadableObject struct {
	// Bucket is empty for a hidden record, whose Key is then the quoted store key.
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// VersionID is empty in an unversioned bucket, and for a current version from before versioning.
	VersionID string `json:"version_id,omitempty"`
	// ETag is for the If-Match of the request that replaces the object, which must not undo a later write. It is empty for a hidden record.
	ETag      string               `json:"etag,omitempty"`
	Partition protocol.PartitionID `json:"partition"`
	Fragments int                  `json:"fragments"`
	HasQuorum bool                 `json:"has_quorum"`
	// MayRecover is true only with --include-recoverable.
	MayRecover bool `json:"may_recover"`
}

// useRemainingServers is useStore with a store that sends nothing to silent, which is from operator.Operator.FindSilentServers.
// Each timeout or connection error of a read is then caused by a server whose disk does not count as lost.
func (s *operatorSession) useRemainingServers(ctx context.Context, silent []protocol.NodeID, use func(object.Store) error) error {
	mapCache, err := s.LoadMapCache(ctx)
	if err != nil {
		return err
	}
	config := rpc.ClientConfig{ClusterID: mapCache.GetMap().ClusterID, Name: "operator", Credentials: s.credentials}
	client, closedClient := rpc.NewClient(config), rpc.NewClient(config)
	defer client.Close()
	closedClient.Close()
	cluster := coordinator.NewCluster(coordinator.Config{Client: client, GetMap: mapCache.GetMap, Timing: protocol.DefaultTiming})
	for _, id := range silent {
		// Each call to a peer of closedClient fails synchronously with rpc.ErrClosed.
		node := cluster.GetNode(id)
		node.Peer = closedClient.GetPeer(uint32(id), node.Peer.Address())
	}
	store := proxy.New(proxy.Config{Cluster: cluster, Now: time.Now, Logger: slog.Default()})
	return use(verifyingStore{operatorStore{store, mapCache}, store, store})
}

// verifyingStore adds operator.RefusalVerifier and operator.EntryRepairer to an operatorStore.
type verifyingStore struct {
	operatorStore
	operator.RefusalVerifier
	operator.EntryRepairer
}

func newListUnreadableCommand() *cobra.Command {
	var includeRecoverable bool
	command := newOperatorCommand("list-unreadable", "List the lost objects, one per line, and fail if others are unreadable but may recover", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		silent, err := s.FindSilentServers(ctx, s.credentials)
		if err != nil {
			return err
		}
		return s.useRemainingServers(ctx, silent, func(store object.Store) error {
			return printUnreadable(s, s.ListUnreadable(ctx, s.credentials, store, silent), includeRecoverable)
		})
	})
	command.Flags().BoolVar(&includeRecoverable, "include-recoverable", false, "also list the objects that may become readable again, which must not be deleted")
	return command
}

// printUnreadable prints as it goes, because the list can have millions of lines.
// A pipeline deletes before it sees the exit status, so recoverable keys are omitted unless includeRecoverable is set.
func printUnreadable(s *operatorSession, keys iter.Seq2[operator.UnreadableKey, error], includeRecoverable bool) error {
	var count, omittedCount int
	var recoveryStep string
	abandonedServers := map[string]bool{}
	for key, err := range keys {
		if err != nil {
			return fmt.Errorf("the list is incomplete: %w", err)
		}
		line := unreadableObject{Key: strconv.Quote(key.Key), Partition: key.Partition, Fragments: key.FragmentCount, HasQuorum: key.HasQuorum, MayRecover: key.RecoveryStep != ""}
		if line.MayRecover && !includeRecoverable {
			omittedCount, recoveryStep = omittedCount+1, key.RecoveryStep
			continue
		}
		for _, name := range key.AbandonedServers {
			abandonedServers[name] = true
		}
		storeKey, optionalFields := key.Key, ""
		if headKey, id, isEntry := object.ParseEntryKey(key.Key); isEntry {
			storeKey, line.VersionID = headKey, versionapi.FormatID(id)
		} else if !key.HistoryID.IsZero() {
			line.VersionID = versionapi.FormatID(key.HistoryID)
		}
		if line.VersionID != "" {
			optionalFields = " version_id=" + line.VersionID
		}
		if bucket, objectKey, isObject := catalog.ParseKey(storeKey); isObject {
			line.Bucket, line.Key = bucket, objectKey
			if attributes, err := metadata.DecodeAttributes(key.Attributes); err == nil {
				line.ETag = attributes.FormatETag()
				optionalFields += " etag=" + line.ETag
			}
		}
		count++
		if s.useJSON {
			err = json.NewEncoder(s.output).Encode(line)
		} else {
			_, err = fmt.Fprintf(s.output, "bucket=%s key=%q partition=%d fragments=%d has_quorum=%t may_recover=%t%s\n",
				line.Bucket, line.Key, line.Partition, line.Fragments, line.HasQuorum, line.MayRecover, optionalFields)
		}
		if err != nil {
			return err
		}
	}
	if len(abandonedServers) > 0 {
		fmt.Fprintf(s.errorOutput, "The disks of these removed servers count as lost: %s.\n",
			strings.Join(slices.Sorted(maps.Keys(abandonedServers)), " "))
	}
	if omittedCount > 0 {
		return fmt.Errorf("the list omits %d unreadable objects that may recover, which --include-recoverable shows. For example, %s", omittedCount, recoveryStep)
	}
	fmt.Fprintf(s.errorOutput, "%d objects are unreadable.\n", count)
	return nil
}

func newAcceptLossCommand() *cobra.Command {
	var isConfirmed bool
	command := newOperatorCommand("accept-loss", "Make partitions that have lost more than four disks writable again", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		silent, err := s.FindSilentServers(ctx, s.credentials)
		if err != nil {
			return err
		}
		var loss *operator.Loss
		err = s.useRemainingServers(ctx, silent, func(store object.Store) (err error) {
			loss, err = s.FindLoss(ctx, s.credentials, store, silent)
			if err != nil {
				return err
			}
			return s.FindCatalogLoss(ctx, mirror.NewLog(store, s.credentials), loss)
		})
		if err != nil {
			return err
		}
		replaceHiddenRecords := func(store object.Store) error { return s.replaceHiddenRecords(ctx, store, loss) }
		if loss.IsEmpty() {
			// An interrupted run may have left a gap in the catalog's log, which FindLoss does not see.
			if err := s.useRemainingServers(ctx, silent, replaceHiddenRecords); err != nil {
				return err
			}
			return s.printMessage(loss, "No partition is blocked by lost disks.")
		}
		printDependentObjects(s, loss)
		if len(loss.SilentServers) > 0 {
			fmt.Fprintf(s.errorOutput, "These removed servers do not respond, and their disks will count as lost: %s. %d unreadable objects may need them.\n",
				strings.Join(loss.SilentServers, " "), loss.SilentServerObjects)
		}
		printCatalogLoss(s, loss.Catalog)
		if !isConfirmed {
			if err := confirmLoss(ctx, s, loss); err != nil {
				return err
			}
		}
		if err := s.AcceptLoss(ctx, s.credentials, loss); err != nil {
			return err
		}
		s.recordAction(ctx)
		var errSkipped error
		if len(loss.SkippedPartitions) > 0 {
			errSkipped = fmt.Errorf("%d skipped partitions still refuse writes", len(loss.SkippedPartitions))
		}
		if err := s.useRemainingServers(ctx, silent, replaceHiddenRecords); err != nil {
			return errors.Join(errSkipped, fmt.Errorf("the loss is accepted, but the command must be repeated for their hidden records: %w", err))
		}
		return errors.Join(s.printMessage(loss, "%s", formatAcceptedLoss(loss)), errSkipped)
	})
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	return command
}

// formatAcceptedLoss names the next steps. A lost object keeps the former holders of its partition in use,
// so its deletion has to precede `node safe-to-destroy`.
func formatAcceptedLoss(loss *operator.Loss) string {
	message := "The loss is accepted. Overwrite or delete the objects of `ecstore object list-unreadable`."
	if len(loss.SkippedPartitions) > 0 {
		message = fmt.Sprintf("The loss is accepted, except in %d skipped partitions. For example, %s. Then repeat this command.", len(loss.SkippedPartitions), loss.SkipReason)
	}
	if loss.DependentObjects > 0 {
		message += fmt.Sprintf(" Keep the removed servers running meanwhile, and afterwards until `ecstore node safe-to-destroy %s` succeeds.", strings.Join(loss.RequiredServers, " "))
	}
	return message
}

func printDependentObjects(s *operatorSession, loss *operator.Loss) {
	if loss.DependentObjects == 0 {
		return
	}
	fmt.Fprintf(s.errorOutput, "%d readable objects need the fragments of removed servers. Keep those running until `ecstore node safe-to-destroy %s` succeeds. The first %d objects:\n",
		loss.DependentObjects, strings.Join(loss.RequiredServers, " "), len(loss.DependentKeys))
	for _, key := range loss.DependentKeys {
		fmt.Fprintf(s.errorOutput, "  %q\n", key)
	}
}

func confirmLoss(ctx context.Context, s *operatorSession, loss *operator.Loss) error {
	fmt.Fprintf(s.errorOutput, "%d partitions refuse writes, and %d of their objects are unreadable. %d lost records of the catalog, of multipart uploads and of change feeds will be replaced.\n"+
		"Writes that only those disks knew of will be lost. If such a disk can still be read, start its server first: afterwards it must never run on its old directory.\n",
		len(loss.Partitions), loss.UnreadableObjects, len(loss.HiddenKeys))
	if count := len(loss.UnconfirmedPartitions); count > 0 {
		fmt.Fprintf(s.errorOutput, "%d other partitions have unreadable objects whose last write was interrupted by the loss. Those writes will count as finished.\n", count)
	}
	if err := s.askConfirmation(ctx); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	return nil
}
