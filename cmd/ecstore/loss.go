package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// unreadableObject is one line of `object list-unreadable`.
type unreadableObject struct {
	// Bucket is empty for a hidden record, whose Key is then the quoted store key.
	Bucket    string               `json:"bucket"`
	Key       string               `json:"key"`
	Partition protocol.PartitionID `json:"partition"`
	Fragments int                  `json:"fragments"`
	HasQuorum bool                 `json:"has_quorum"`
}

func newListUnreadableCommand() *cobra.Command {
	return newOperatorCommand("list-unreadable", "List the objects that the servers which are up cannot serve, one per line", cobra.NoArgs, listUnreadable)
}

func listUnreadable(ctx context.Context, s *operatorSession, _ []string) error {
	return s.useStore(ctx, func(store object.Store) error { return printUnreadable(ctx, s, store) })
}

// printUnreadable prints as it goes, because the list can have millions of lines.
func printUnreadable(ctx context.Context, s *operatorSession, store object.Store) error {
	count := 0
	for key, err := range s.ListUnreadable(ctx, s.credentials, store) {
		if err != nil {
			return fmt.Errorf("the list is incomplete: %w", err)
		}
		line := unreadableObject{Key: strconv.Quote(key.Key), Partition: key.Partition, Fragments: key.FragmentCount, HasQuorum: key.HasQuorum}
		if bucket, objectKey, isObject := catalog.ParseKey(key.Key); isObject {
			line.Bucket, line.Key = bucket, objectKey
		}
		if count++; s.useJSON {
			err = json.NewEncoder(s.output).Encode(line)
		} else {
			_, err = fmt.Fprintf(s.output, "bucket=%s key=%q partition=%d fragments=%d has_quorum=%t\n", line.Bucket, line.Key, line.Partition, line.Fragments, line.HasQuorum)
		}
		if err != nil {
			return err
		}
	}
	fmt.Fprintf(s.errorOutput, "%d objects are unreadable.\n", count)
	return nil
}

func newAcceptLossCommand() *cobra.Command {
	var isConfirmed bool
	command := newOperatorCommand("accept-loss", "Make partitions that have lost more than four disks writable again", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		var loss *control.Loss
		err := s.useStore(ctx, func(store object.Store) (err error) {
			loss, err = s.FindLoss(ctx, s.credentials, store)
			return err
		})
		if err != nil {
			return err
		}
		replaceHiddenRecords := func(store object.Store) error {
			return s.ReplaceHiddenRecords(ctx, store, mirror.NewLog(store, s.credentials), loss)
		}
		if len(loss.Partitions)+len(loss.HiddenKeys) == 0 {
			// An interrupted run may have left a gap in the catalog's log, which FindLoss does not see.
			if err := s.useStore(ctx, replaceHiddenRecords); err != nil {
				return err
			}
			return s.printMessage(loss, "No partition is blocked by lost disks.")
		}
		printDependentObjects(s, loss)
		if !isConfirmed {
			if err := confirmLoss(ctx, s, loss); err != nil {
				return err
			}
		}
		if err := s.AcceptLoss(ctx, s.credentials, loss); err != nil {
			return err
		}
		s.recordAction(ctx)
		if err := s.useStore(ctx, replaceHiddenRecords); err != nil {
			return fmt.Errorf("the partitions accept writes, but the command must be repeated for their hidden records: %w", err)
		}
		if loss.DependentObjects > 0 {
			return s.printMessage(loss, "The loss is accepted. Keep the removed servers running, and delete no object of `ecstore object list-unreadable`, until `ecstore node safe-to-destroy %s` succeeds.",
				strings.Join(loss.RequiredServers, " "))
		}
		return s.printMessage(loss, "The loss is accepted. Overwrite or delete the objects of `ecstore object list-unreadable`.")
	})
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	return command
}

func printDependentObjects(s *operatorSession, loss *control.Loss) {
	if loss.DependentObjects == 0 {
		return
	}
	fmt.Fprintf(s.errorOutput, "%d readable objects need the fragments of removed servers. Keep those running until `ecstore node safe-to-destroy %s` succeeds. The first %d objects:\n",
		loss.DependentObjects, strings.Join(loss.RequiredServers, " "), len(loss.DependentKeys))
	for _, key := range loss.DependentKeys {
		fmt.Fprintf(s.errorOutput, "  %q\n", key)
	}
}

func confirmLoss(ctx context.Context, s *operatorSession, loss *control.Loss) error {
	fmt.Fprintf(s.errorOutput, "%d partitions refuse writes, and %d of their objects are unreadable. %d lost records of the catalog and of multipart uploads will be replaced.\n"+
		"Writes that only those disks knew of will be lost. Removed servers that are down now must never run again on their old directories.\nType yes to continue: ",
		len(loss.Partitions), loss.UnreadableObjects, len(loss.HiddenKeys))
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		lines <- strings.TrimSpace(line)
	}()
	select {
	case line := <-lines:
		if line == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing was changed: type yes, or pass --yes")
}
