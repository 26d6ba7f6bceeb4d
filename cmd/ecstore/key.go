package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/operator"
	"ecstore/internal/coordinator"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/rpc"
)

func newKeyCommand() *cobra.Command {
	return newGroupCommand("key", "Manage S3 access keys", newKeyCreateCommand(), newKeyListCommand(), newKeyRevokeCommand(), newKeyExportCommand(), newKeyImportCommand())
}

func newKeyCreateCommand() *cobra.Command {
	key := operator.GenerateAccessKey("")
	var expiry string
	var command *cobra.Command
	command = newOperatorCommand("create", "Create an access key and print its secret", cobra.NoArgs, func(ctx context.Context, s *operatorSession, _ []string) (err error) {
		// An empty value, for example from an unset shell variable, must not mean that there is no restriction.
		if command.Flags().Changed("bucket") {
			if key.Buckets, err = parseScopes(key.Buckets); err != nil {
				return err
			}
		}
		if command.Flags().Changed("expires") {
			if key.Expires, err = parseExpiry(expiry, time.Now()); err != nil {
				return err
			}
		}
		if err := s.useCatalogLog(ctx, func(log *mirror.Log) error { return s.CreateAccessKey(ctx, log, key) }); err != nil {
			return err
		}
		s.recordAction(ctx, key.ID)
		return s.printMessage(key, "Access key:\t%s\nSecret key:\t%s", key.ID, key.Secret)
	})
	command.Flags().StringVar(&key.Description, "description", "", "what the key is for")
	command.Flags().BoolVar(&key.ReadOnly, "read-only", false, "allow only reads")
	command.Flags().BoolVar(&key.NoDeleteVersions, "no-delete-versions", false, "deny the deletion of versions, and changes of versioning and lifecycle rules")
	command.Flags().BoolVar(&key.NoDelete, "no-delete", false, "deny every deletion, and what --no-delete-versions denies")
	command.Flags().StringArrayVar(&key.Buckets, "bucket", nil, "allow only the objects in `BUCKET[/PREFIX/]`; repeatable")
	command.Flags().StringVar(&expiry, "expires", "", "end of the key's validity: a duration such as 720h, or an RFC 3339 time")
	return command
}

// parseScopes ends each prefix with a slash, so that tiles/a does not include tiles/ab.
func parseScopes(values []string) (scopes []string, _ error) {
	if len(values) == 0 || slices.Contains(values, "") {
		return nil, errors.New("--bucket has an empty name")
	}
	for _, value := range values {
		scope, prefix, hasPrefix := strings.Cut(value, "/")
		if !catalog.IsValidBucketName(scope) || hasPrefix && prefix == "" || strings.Contains(prefix, "*") || !utf8.ValidString(prefix) {
			return nil, fmt.Errorf("--bucket %q is not BUCKET or BUCKET/PREFIX/, with a valid bucket name and without wildcards", value)
		}
		if hasPrefix {
			scope += "/" + strings.TrimSuffix(prefix, "/") + "/"
		}
		scopes = append(scopes, scope)
	}
	return scopes, nil
}

// formatScopes quotes a scope that would otherwise look like several, or break the table.
func formatScopes(scopes []string) string {
	scopes = slices.Clone(scopes)
	for index, scope := range scopes {
		if strings.Contains(scope, ",") || strings.ContainsFunc(scope, unicode.IsControl) {
			scopes[index] = strconv.Quote(scope)
		}
	}
	return cmp.Or(strings.Join(scopes, ","), "*")
}

func formatExpiry(key *catalog.AccessKey) string {
	if key.Expires.IsZero() {
		return "never"
	}
	return key.Expires.Format(time.RFC3339)
}

// formatDeletions says what key may delete.
func formatDeletions(key *catalog.AccessKey) string {
	switch {
	case key.ReadOnly || key.NoDelete:
		return "nothing"
	case key.NoDeleteVersions:
		return "undoable"
	}
	return "all"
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
			fmt.Fprintln(w, "ID\tCREATED\tREAD-ONLY\tBUCKETS\tDESCRIPTION\tEXPIRES\tDELETES")
			for _, key := range keys {
				fmt.Fprintf(w, "%s\t%s\t%t\t%s\t%q\t%s\t%s\n", key.ID, key.Created.Format(time.RFC3339), key.ReadOnly, formatScopes(key.Buckets),
					key.Description, formatExpiry(key), formatDeletions(key))
			}
		})
	})
}

func newKeyRevokeCommand() *cobra.Command {
	command := newOperatorCommand("revoke ID", "Delete an access key", cobra.ExactArgs(1), func(ctx context.Context, s *operatorSession, arguments []string) error {
		// The deletion takes effect long before the command ends, so its own transaction records it. Nothing else
		// may, because an argument that is no ID may be a secret.
		s.ReportChange = nil
		action := operator.PutAction(s.describeAction())
		if err := s.useCatalogLog(ctx, func(log *mirror.Log) error { return s.RevokeAccessKey(ctx, log, arguments[0], action) }); err != nil {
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

// useCatalogLog calls use with the catalog's log, for which it connects to the storage servers.
func (s *operatorSession) useCatalogLog(ctx context.Context, use func(*mirror.Log) error) error {
	return s.useStore(ctx, func(store object.Store) error { return use(mirror.NewLog(store, s.credentials)) })
}

// useStore calls use with a store without a cache, for which it connects to the storage servers.
func (s *operatorSession) useStore(ctx context.Context, use func(object.Store) error) error {
	mapCache, err := s.LoadMapCache(ctx)
	if err != nil {
		return err
	}
	client := rpc.NewClient(rpc.ClientConfig{ClusterID: mapCache.GetMap().ClusterID, Name: "operator", Credentials: s.credentials})
	defer client.Close()
	return use(operatorStore{openStore(client, mapCache.GetMap), mapCache})
}

// operatorStore is a store whose map a long scan can refresh.
type operatorStore struct {
	object.Store
	operator.MapRefresher
}

// openCatalogLog returns the catalog's log for a process that is not a proxy.
func openCatalogLog(client *rpc.Client, getMap func() *placement.Map, credentials *security.Credentials) *mirror.Log {
	return mirror.NewLog(openStore(client, getMap), credentials)
}

func openStore(client *rpc.Client, getMap func() *placement.Map) *proxy.Proxy {
	cluster := coordinator.NewCluster(coordinator.Config{Client: client, GetMap: getMap, Timing: protocol.DefaultTiming})
	return proxy.New(proxy.Config{Cluster: cluster, Now: time.Now, Logger: slog.Default()})
}
