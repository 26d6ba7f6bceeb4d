package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

const minSecretLength, maxCredentialLength = 8, 128

func newKeyExportCommand() *cobra.Command {
	return newOperatorCommand("export [ID...]", "Print access keys with their secrets, for `ecstore key import`", cobra.ArbitraryArgs, func(ctx context.Context, s *operatorSession, ids []string) error {
		keys, err := s.ListAccessKeys(ctx)
		if err != nil {
			return err
		}
		exported, exportedIDs := []*catalog.AccessKey{}, []string{}
		for _, key := range keys {
			if len(ids) == 0 || slices.Contains(ids, key.ID) {
				exported, exportedIDs = append(exported, key), append(exportedIDs, key.ID)
			}
		}
		for _, id := range ids {
			if !slices.Contains(exportedIDs, id) {
				return fmt.Errorf("%w: %q", catalog.ErrNoSuchAccessKey, id)
			}
		}
		if err := s.RecordAction(ctx, s.describeAction(exportedIDs...)); err != nil {
			return fmt.Errorf("no secret was printed, because the export cannot be recorded: %w", err)
		}
		encoder := json.NewEncoder(s.output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(exported)
	})
}

func newKeyImportCommand() *cobra.Command {
	command := newOperatorCommand("import FILE", "Create or update the access keys in a file from `ecstore key export`", cobra.ExactArgs(1), func(ctx context.Context, s *operatorSession, arguments []string) error {
		keys, err := readKeysFile(arguments[0])
		if err != nil {
			return err
		}
		var changedIDs []string
		err = s.useCatalogLog(ctx, func(log *mirror.Log) (err error) {
			changedIDs, err = s.ImportAccessKeys(ctx, log, keys)
			return err
		})
		if len(changedIDs) > 0 {
			s.recordAction(ctx, changedIDs...)
		}
		if err != nil {
			return fmt.Errorf("%d keys were imported, and the command can be repeated: %w", len(changedIDs), err)
		}
		return s.printMessage(map[string]any{"imported": changedIDs}, "Imported %d keys. %d were already equal.", len(changedIDs), len(keys)-len(changedIDs))
	})
	command.Long = command.Short + `.

FILE is a JSON array. A key from another store needs only "id" and "secret". Keys that FILE lacks stay as they are.`
	return command
}

// readKeysFile checks every key, so that a malformed file changes nothing.
func readKeysFile(path string) ([]catalog.AccessKey, error) {
	isListed := map[string]bool{}
	return readArrayFile(path, "key", catalog.AccessKey{}, func(key *catalog.AccessKey) (err error) {
		// A signature separates the ID from its other fields by slashes, commas and spaces.
		isValidID := key.ID != "" && len(key.ID) <= maxCredentialLength && !strings.ContainsFunc(key.ID, func(c rune) bool {
			return c > unicode.MaxASCII || !unicode.IsLetter(c) && !unicode.IsDigit(c) && !strings.ContainsRune("-_.@", c)
		})
		switch {
		case !isValidID:
			return fmt.Errorf("id %.64q is not 1 to %d letters, digits, hyphens, underscores, dots or at signs", key.ID, maxCredentialLength)
		case catalog.IsSessionKeyID(key.ID):
			return fmt.Errorf("id %q has the prefix of temporary credentials", key.ID)
		case isListed[key.ID]:
			return fmt.Errorf("id %q is repeated", key.ID)
		case len(key.Secret) < minSecretLength || len(key.Secret) > maxCredentialLength || strings.ContainsFunc(key.Secret, unicode.IsSpace):
			return fmt.Errorf("the secret is missing, as in the output of `ecstore key list`, or is not %d to %d bytes without white space", minSecretLength, maxCredentialLength)
		case key.Buckets != nil && len(key.Buckets) == 0:
			return errors.New("buckets is empty; omit it for a key without a scope")
		case key.Buckets != nil:
			key.Buckets, err = parseScopes(key.Buckets)
		}
		isListed[key.ID] = true
		return err
	})
}
