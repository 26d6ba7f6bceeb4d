package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/coordinator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/rpc"
)

func newKeyCommand() *cobra.Command {
	return newGroupCommand("key", "Manage S3 access keys", newKeyCreateCommand(), newKeyListCommand(), newKeyRevokeCommand())
}

func newKeyCreateCommand() *cobra.Command {
	key := control.GenerateAccessKey("")
	var command *cobra.Command
	command = newOperatorCommand("create", "Create an access key and print its secret", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		// An empty list would grant every bucket, for example from an unset shell variable.
		if command.Flags().Changed("bucket") && (len(key.Buckets) == 0 || slices.Contains(key.Buckets, "")) {
			return errors.New("--bucket has an empty name")
		}
		if err := s.CreateAccessKey(ctx, key); err != nil {
			return err
		}
		return s.printMessage(key, "Access key:\t%s\nSecret key:\t%s", key.ID, key.Secret)
	})
	command.Flags().StringVar(&key.Description, "description", "", "what the key is for")
	command.Flags().BoolVar(&key.ReadOnly, "read-only", false, "allow only reads")
	command.Flags().StringSliceVar(&key.Buckets, "bucket", nil, "allow only this bucket; repeatable")
	return command
}

// listedKey hides the secret of an access key, by shadowing its field.
type listedKey struct {
	*catalog.AccessKey
	Secret string `json:"secret,omitempty"`
}

func newKeyListCommand() *cobra.Command {
	return newOperatorCommand("list", "List the access keys, without their secrets", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) error {
		keys, err := s.ListAccessKeys(ctx)
		if err != nil {
			return err
		}
		listed := make([]listedKey, len(keys))
		for index, key := range keys {
			listed[index].AccessKey = key
		}
		return s.printResult(listed, func(w io.Writer) {
			fmt.Fprintln(w, "ID\tCREATED\tREAD-ONLY\tBUCKETS\tDESCRIPTION")
			for _, key := range keys {
				fmt.Fprintf(w, "%s\t%s\t%t\t%s\t%q\n", key.ID, key.Created.Format(time.RFC3339), key.ReadOnly, cmp.Or(strings.Join(key.Buckets, ","), "*"), key.Description)
			}
		})
	})
}

func newKeyRevokeCommand() *cobra.Command {
	command := newOperatorCommand("revoke ID", "Delete an access key", cobra.ExactArgs(1), func(ctx context.Context, s *operatorSession, arguments []string) error {
		if err := errors.Join(s.RevokeAccessKey(ctx, arguments[0]), mirrorRevocation(ctx, s, arguments[0])); err != nil {
			return err
		}
		return s.printMessage(map[string]any{"revoked": arguments[0]}, "Revoked %s.", arguments[0])
	})
	command.ValidArgsFunction = completeFromCluster(func(ctx context.Context, s *operatorSession) (ids []string) {
		keys, _ := s.ListAccessKeys(ctx)
		for _, key := range keys {
			ids = append(ids, key.ID)
		}
		return ids
	})
	return command
}

// mirrorRevocation runs for an unknown key too, so that the command can be repeated after it has failed here.
func mirrorRevocation(ctx context.Context, s *operatorSession, id string) error {
	clusterMap, err := s.ReadMap(ctx)
	if err == nil {
		client := rpc.NewClient(rpc.ClientConfig{ClusterID: clusterMap.ClusterID, Name: "operator", Credentials: s.credentials})
		defer client.Close()
		cluster := coordinator.NewCluster(coordinator.Config{Client: client, GetMap: func() *placement.Map { return clusterMap }, Timing: protocol.DefaultTiming})
		err = mirror.StoreRevocation(proxy.New(proxy.Config{Cluster: cluster, Now: time.Now, Logger: slog.Default()}), id)
	}
	if err != nil {
		return fmt.Errorf("a proxy that is cut off from the control plane still accepts key %q until this command is repeated: %w", id, err)
	}
	return nil
}
